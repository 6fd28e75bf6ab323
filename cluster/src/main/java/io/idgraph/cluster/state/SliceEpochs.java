package io.idgraph.cluster.state;

/**
 * For which views a slice can answer.
 *
 * @param leapFrom the epochs between this and {@code leapTo} were leapt over after a loss, so they belong to another history
 */
public record SliceEpochs(long last, long leapFrom, long leapTo, long lostRange) {
    public boolean has(long epoch) {
        return epoch <= last && !leaptOver(epoch);
    }

    /** False if a range has left or expiry has begun since then, when a missing record would prove nothing. */
    public boolean holdsAllItHadAt(long viewEpoch) {
        return lostRange <= viewEpoch;
    }

    /** Whether only ordinary epochs have come since. */
    public boolean continues(SliceEpochs earlier) {
        return last >= earlier.last && leapTo == earlier.leapTo && lostRange == earlier.lostRange;
    }

    boolean leaptOver(long epoch) {
        return leapFrom < epoch && epoch < leapTo;
    }
}
