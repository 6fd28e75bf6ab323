package io.idgraph.server.intake;

import io.idgraph.cluster.api.ShardWrite;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request's events of many tenants.
 *
 * @param parsed all but the unparsed ones, in the request's order
 * @param partOfParsed for each of those, its place in {@code parts}, or {@link #NO_PART} if it names no usable tenant
 * @param pileOfEvent for each event, 0 if it is parsed, or else 1 more than its tenant's place in {@code unparsed}. Skipped
 *     ones come after all those
 * @param skipped null if no event was
 */
public record MultiTenantSubmission(
        Submission parsed,
        IntList partOfParsed,
        SortedParts parts,
        List<Unparsed> unparsed,
        IntList pileOfEvent,
        @Nullable Skipped skipped) {
    public static final int NO_PART = -1;

    private static final int BYTES_PER_EVENT = 4 * Integer.BYTES;

    /** The events after a part's first link, which are unread since the part is to be handed back. */
    public record Skipped(int part, int eventCount) {}

    /** A JSON array of events that cannot be normalised until their tenant has been found. */
    public record Unparsed(String name, byte[] json, int eventCount) {
        private static final int OVERHEAD_BYTES = 512;

        public long bytes() {
            return (long) OVERHEAD_BYTES + json.length;
        }
    }

    /** About how much memory this holds while it waits to be saved. */
    public long bytes() {
        long bytes = parsed.bytes() + (long) BYTES_PER_EVENT * pileOfEvent.size();
        for (ShardWrite write : parts.writes()) {
            bytes += write.bytes();
        }
        for (Unparsed events : unparsed) {
            bytes += events.bytes();
        }
        return bytes;
    }
}
