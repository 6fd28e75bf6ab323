package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One event's net effect on one group of profiles. It travels and is stored in the form that {@link Changes} gives it.
 *
 * @param from the profile IDs before the event
 * @param to the profile IDs after it
 * @param moved each identifier that is new or has another ID now, with that ID
 * @param removed the identifiers that have expired or been erased, or the hashes whose addresses have become known and are under {@code moved}
 * @param redirects where each ID leads that a split or removal has led elsewhere, or null if it has ended
 */
public record Change(
        long position,
        Kind kind,
        List<String> from,
        List<String> to,
        Map<Identifier, String> moved,
        List<Identifier> removed,
        Map<String, @Nullable String> redirects) {
    /** How many profiles became how many. */
    public enum Kind {
        CREATED,
        GROWN,
        MERGED,
        SPLIT,
        /** Members were removed, and just the same ID is left. */
        SHRUNK,
        /** All members were removed. */
        ENDED;

        private final String text = name().toLowerCase(Locale.ROOT);

        public boolean takesMembers() {
            return this == SPLIT || this == SHRUNK || this == ENDED;
        }

        /** The name that users see. */
        public String text() {
            return text;
        }
    }
}
