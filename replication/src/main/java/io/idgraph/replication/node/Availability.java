package io.idgraph.replication.node;

/** Whether this node should be given groups to lead. */
public final class Availability {
    private boolean isLoading = true;
    private boolean isRetiring;

    public boolean isLoading() {
        return isLoading;
    }

    public void finishedLoading() {
        isLoading = false;
    }

    public boolean isRetiring() {
        return isRetiring;
    }

    public void retire() {
        isRetiring = true;
    }
}
