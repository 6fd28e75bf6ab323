package io.idgraph.node;

import io.idgraph.platform.Network;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Message;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** A message on the simulated network, read as a call between nodes. */
record SentCall(Message sent) {
    private static final byte ERROR = 2;
    private static final byte REQUEST_IN_DOUBT = 4;
    static final int HEADER_BYTES = 26;

    boolean isCall() {
        return sent.lane() == Network.Lane.CALLS;
    }

    boolean isRequest() {
        return isCall() && (sent.bytes()[0] == 0 || sent.bytes()[0] == REQUEST_IN_DOUBT);
    }

    boolean isRequestFor(Method wanted) {
        return isRequest() && method() == wanted;
    }

    boolean isReplyWithBody() {
        return isCall() && sent.bytes()[0] == 1 && sent.bytes().length > HEADER_BYTES;
    }

    long id() {
        return new ByteReader(sent.bytes(), 1, Long.BYTES).i64();
    }

    Method method() {
        return Method.values()[sent.bytes()[HEADER_BYTES - 1]];
    }

    ByteWriter body() {
        return new ByteWriter().raw(sent.bytes(), HEADER_BYTES, sent.bytes().length - HEADER_BYTES);
    }

    /** Makes a reply with a body into a failure without a message. */
    void turnInto(Failure failure) {
        sent.bytes()[0] = ERROR;
        sent.bytes()[HEADER_BYTES - 1] = (byte) failure.ordinal();
        sent.bytes()[HEADER_BYTES] = 0;
    }
}
