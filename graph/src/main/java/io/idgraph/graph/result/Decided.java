package io.idgraph.graph.result;

/**
 * What one call of {@code Rules.decide} did.
 *
 * @param work in units of about one repeated link
 * @param changes for {@link Changes#decode}; empty if no profile's members changed. Several may be joined end to end
 * @param effects rows of {@link Effects}
 * @param lastChangeAt the position of the last of the changes, if there are any
 * @param lastEffectAt the same for the effects
 */
public record Decided(
        long firstPosition,
        int eventCount,
        long work,
        Outcomes outcomes,
        byte[] changes,
        long lastChangeAt,
        byte[] effects,
        long lastEffectAt) {}
