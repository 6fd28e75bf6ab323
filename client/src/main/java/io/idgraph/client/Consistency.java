package io.idgraph.client;

/** How fresh a lookup must be. */
public enum Consistency {
    /** Reflects everything that any client had been told before the lookup began. Waits out an election. */
    LATEST,

    /**
     * Reflects everything that this client has written or read, and is under 10 seconds behind other clients. Sends
     * {@code at_least}, so any replica may answer, also during an election.
     */
    SESSION
}
