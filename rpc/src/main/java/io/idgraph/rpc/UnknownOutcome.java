package io.idgraph.rpc;

/** Remembers whether some attempt of a request may have run without saying so. */
public final class UnknownOutcome {
    private boolean mayHaveRun;

    public UnknownOutcome() {}

    public UnknownOutcome(boolean mayHaveRun) {
        this.mayHaveRun = mayHaveRun;
    }

    public boolean mayHaveRun() {
        return mayHaveRun;
    }

    /** Notes an attempt's failure, and says whether it leaves the request open. */
    public boolean mustTryAgainAfter(Failure failure) {
        mayHaveRun |= failure == Failure.UNAVAILABLE;
        // "Overloaded" promises that nothing was saved. After an unanswered attempt, only getting through can tell.
        return failure == Failure.UNAVAILABLE
                || failure == Failure.TRY_OTHER_NODE
                || (mayHaveRun && failure.isRefusal());
    }
}
