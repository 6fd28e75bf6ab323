package io.idgraph.cluster.home;

/** Where a {@link Sequencer} stands. Each method gives the state after one kind of news. */
enum SequencerState {
    /** It is new, or something has failed. It must learn what was committed before it orders anything. */
    BEHIND,

    /** Writes may flow. */
    OPEN,

    /** A step has the tenant to itself. */
    IN_STEP,

    /** The same, and it will be {@link #BEHIND} afterwards. */
    BEHIND_IN_STEP,

    CLOSED,

    /** It has closed itself after an internal error, and a new one must take over. */
    FAILED;

    boolean isCaughtUp() {
        return this == OPEN || this == IN_STEP;
    }

    SequencerState stepBegan() {
        return switch (this) {
            case OPEN -> IN_STEP;
            case BEHIND -> BEHIND_IN_STEP;
            default -> this;
        };
    }

    SequencerState stepEnded() {
        return switch (this) {
            case IN_STEP -> OPEN;
            case BEHIND_IN_STEP -> BEHIND;
            default -> this;
        };
    }

    SequencerState fellBehind() {
        return switch (this) {
            case OPEN -> BEHIND;
            case IN_STEP -> BEHIND_IN_STEP;
            default -> this;
        };
    }

    /** Only a step catches up. */
    SequencerState caughtUp() {
        return this == BEHIND_IN_STEP ? IN_STEP : this;
    }

    SequencerState closed() {
        return this == FAILED ? FAILED : CLOSED;
    }
}
