package io.idgraph.platform.system;

/**
 * How long a peer connection may wait for things, in ticks. Counting ticks instead of reading the clock means that a
 * node which was itself paused does not blame its peers.
 *
 * @param silenceTicks how long sent bytes may go without any sign of life
 * @param claimAgainTicks how long a process that was turned away as a duplicate first waits, at least
 */
record PeerTimeouts(
        int tickMillis, int connectTicks, int handshakeTicks, int silenceTicks, int idleTicks, int claimAgainTicks) {
    static final PeerTimeouts DEFAULT = new PeerTimeouts(500, 3, 20, 8, 240, 10);

    /** After a change of credentials, each connection's successor is dialed within this time. */
    static final int RENEWAL_TICKS = 4;

    /** How long a connection can outlast the credentials that it was made with. */
    int outdatedTicks() {
        return RENEWAL_TICKS + silenceTicks;
    }
}
