package io.idgraph.replication.node;

import java.util.HashMap;
import java.util.Map;

/** This node's coming and going, and so whether it should be given groups to lead. */
public final class Availability {
    private final Map<String, Integer> bequests = new HashMap<>();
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

    /** How many groups it has offered to this peer since it began to retire. */
    public int bequestsTo(String peer) {
        return bequests.getOrDefault(peer, 0);
    }

    public void handsOverTo(String peer) {
        if (isRetiring) {
            bequests.merge(peer, 1, Integer::sum);
        }
    }
}
