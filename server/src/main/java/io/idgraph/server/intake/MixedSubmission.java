package io.idgraph.server.intake;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request's events of many tenants, parsed and sorted by tenant.
 *
 * @param parts in the order in which the tenants first appear
 * @param partOfEvent for each event, its place in {@code parts}
 */
public record MixedSubmission<T>(List<Part<T>> parts, int[] partOfEvent) {
    private static final int PART_OVERHEAD_BYTES = 512;

    /** What the parser needs to know of the tenants that events name. */
    public interface Tenants<T> {
        /** Whether the name is well formed, and the request's key may write to it. */
        boolean mayWriteTo(String name);

        /** Null if finding it would take a call to another node. */
        @Nullable
        T known(String name);

        Recipient recipientOf(String name, T tenant);
    }

    /** One tenant's events. */
    public sealed interface Part<T> {
        default long bytes() {
            return PART_OVERHEAD_BYTES
                    + switch (this) {
                        case Parsed<T> parsed -> parsed.submission.bytes();
                        case Unparsed<T> unparsed -> unparsed.json.length;
                        case Strays<T> strays -> strays.submission.bytes();
                    };
        }
    }

    public record Parsed<T>(T tenant, Submission submission) implements Part<T> {}

    /** A JSON array of events that cannot be normalised until their tenant has been found. */
    public record Unparsed<T>(String name, byte[] json, int eventCount) implements Part<T> {}

    /** Events that are all refused: they name no tenant that the key may write to, or are too much for theirs. */
    public record Strays<T>(Submission submission) implements Part<T> {}

    /** About how much memory this holds while it waits to be saved. */
    public long bytes() {
        long bytes = (long) Integer.BYTES * partOfEvent.length;
        for (Part<T> part : parts) {
            bytes += part.bytes();
        }
        return bytes;
    }
}
