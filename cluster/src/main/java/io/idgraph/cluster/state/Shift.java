package io.idgraph.cluster.state;

/**
 * How far a leap has moved a home's counters, for commands that were proposed without that leap and run after it.
 *
 * @param lastEpoch the home's when it leapt
 * @param lastPosition likewise. The position leaps only with the next entry
 */
record Shift(long lastEpoch, long epochs, long lastPosition, long positions) {
    static final Shift NONE = new Shift(0, 0, 0, 0);

    long epoch(long proposed) {
        return proposed >= lastEpoch ? proposed + epochs : proposed;
    }

    long position(long proposed) {
        return proposed > lastPosition ? proposed + positions : proposed;
    }

    EpochHeader header(EpochHeader proposed) {
        return new EpochHeader(
                epoch(proposed.afterEpoch()),
                position(proposed.afterPosition()),
                proposed.losing(),
                proposed.gaining());
    }

    /** Whether a plan that had this epoch's records has profile IDs and positions that the leap has replaced. */
    boolean hasReplaced(long proposedEpoch) {
        return epochs != 0 && proposedEpoch > lastEpoch;
    }

    /** Every plan that is not void has missed the empty epoch of the leap. */
    int addedEpochs() {
        return epochs == 0 ? 0 : 1;
    }
}
