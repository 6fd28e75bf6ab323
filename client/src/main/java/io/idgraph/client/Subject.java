package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a tenant keeps about one profile.
 *
 * @param held its members' held pairs, whose other ends may be other people's
 * @param blocked those of its members that are blocked
 * @param truncated whether it has too many links or held pairs for all to be listed
 */
public record Subject(
        String profileId,
        long version,
        long asOf,
        List<String> identifiers,
        List<Pair> links,
        List<Pair> held,
        List<String> blocked,
        boolean truncated) {
    /**
     * Two identifiers that were seen together.
     *
     * @param ts when that last was, if it is known
     * @param reason why the pair is held, if it is
     */
    public record Pair(
            List<String> pair, @Nullable Long ts, @Nullable String reason) {}
}
