package io.idgraph.cluster.epoch;

/** How long a tenant's epochs have lately taken, from one of their stages to a later one. */
final class StageTime {
    /** One epoch that waits out an election says little about the next. */
    private static final int EPOCHS_AVERAGED = 4;

    private long meanMillis;
    private long deviationMillis;

    void took(long millis) {
        deviationMillis += (Math.abs(millis - meanMillis) - deviationMillis) / EPOCHS_AVERAGED;
        meanMillis += (millis - meanMillis) / EPOCHS_AVERAGED;
    }

    long meanMillis() {
        return meanMillis;
    }

    /** With room for a slower epoch, and for the answer's way back. */
    long millisNeeded() {
        return meanMillis + meanMillis / 4 + deviationMillis;
    }
}
