package io.idgraph.platform.system;

import io.idgraph.platform.Parcel;

/** What travels between nodes: a four-byte length, a one-byte kind, and the body. */
record Frame(int kind, byte[] body) {
    static final int HEADER_BYTES = 5;

    static final int HELLO = 0;
    static final int PROOF = 1;

    /** Tells a sender that its bytes arrive, when there is nothing else to say. */
    static final int RECEIPT = 2;

    /** The sender will write nothing more on this connection, and nothing is wrong. */
    static final int GOODBYE = 3;

    /** The last step of the handshake. On an open connection it names a rival against which the receiver keeps its ID. */
    static final int VERDICT = 4;

    /** Asks for a {@link #PONG} with the same body. */
    static final int PING = 5;

    static final int PONG = 6;

    /** Names a node, to ask where it is. The answer adds the address. */
    static final int ADDRESS = 7;

    /** A message's kind is this plus its lane. */
    static final int FIRST_LANE = 8;

    static Frame signal(int kind) {
        return new Frame(kind, new byte[0]);
    }

    OutgoingFrame outgoing() {
        return new OutgoingFrame(kind, Parcel.of(body));
    }
}
