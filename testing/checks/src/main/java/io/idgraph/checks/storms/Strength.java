package io.idgraph.checks.storms;

import java.time.Duration;

/**
 * How large the storms are.
 *
 * @param flood the identifiers thrown at one hub
 * @param people the shoppers of a tenant that has hubs, or is overloaded
 * @param members the size of a profile that is cut
 * @param calm how long the neighbours are timed before a storm; they warm the nodes up for twice as long
 * @param overload how long a tenant offers too much
 * @param sendersMax the most requests in flight
 * @param logMebibytes what another tenant writes during batches of cuts, to bring on checkpoints
 */
public record Strength(
        int flood,
        int people,
        int merges,
        int members,
        int cuts,
        Duration calm,
        Duration overload,
        int sendersMax,
        int logMebibytes) {
    public static final Strength FULL = new Strength(
            5_000_000, 100_000, 1_000_000, 50_000, 150, Duration.ofSeconds(5), Duration.ofSeconds(12), 400, 600);

    /** Still past the cap, the hubs' thresholds and the size at which a profile stays at its home. */
    public static final Strength SMALL =
            new Strength(4_000, 1_000, 2_000, 2_400, 3, Duration.ofMillis(100), Duration.ofMillis(500), 8, 8);

    public Strength with(int newFlood, int newMembers) {
        return new Strength(newFlood, people, merges, newMembers, cuts, calm, overload, sendersMax, logMebibytes);
    }
}
