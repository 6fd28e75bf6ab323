package io.idgraph.simulated;

/**
 * How the network treats each message. Messages on one link keep their order, except stragglers and duplicates.
 *
 * @param straggle the chance that a message is held for up to {@code straggleMillisMax} while later ones pass it
 */
public record NetworkConditions(
        int delayMicrosMin,
        int delayMicrosMax,
        double loss,
        double duplication,
        double straggle,
        int straggleMillisMax) {

    public static final NetworkConditions HEALTHY = new NetworkConditions(200, 1_000, 0, 0, 0, 0);
    public static final NetworkConditions FLAKY = new NetworkConditions(200, 10_000, 0.02, 0.02, 0.02, 500);
}
