package io.idgraph.platform;

import java.util.function.Consumer;

/**
 * Messages between authenticated nodes, named by node ID. A message may be lost, late, repeated or out of order, but
 * never altered, and never taken by two processes. Used from the {@link Loop} only.
 */
public interface Network {
    int MESSAGE_BYTES_MAX = 64 << 20;

    String localNode();

    /** Never blocks or fails, and delivers later even to this node. The caller must not change the bytes afterwards. */
    void send(String node, Lane lane, byte[] message);

    /** The same. It arrives in one piece. */
    default void send(String node, Lane lane, Parcel message) {
        send(node, lane, message.toBytes());
    }

    /** Like {@link #send}, for what a reader is waiting for. A small message passes whatever is queued for the node. */
    default void sendExpress(String node, Lane lane, byte[] message) {
        send(node, lane, message);
    }

    void listen(Lane lane, Receiver receiver);

    /** Records where a node can be reached, as {@code host:port}. If that fails, the address it replaced is tried, and peers are asked. */
    void learn(String node, String address);

    /** Calls back when a connection to a node breaks or is refused: a hint, for retrying sooner than a timeout. */
    void onUnreachable(Consumer<String> listener);

    /** Has the screen judge every peer from now on. */
    void consult(PeerScreen screen);

    /** Ends all connections and drops what waits for them, since this node is no longer what its peers let in. */
    void disconnectAll();

    /** Ends any connections with one peer, so that it has to pass the screen again. */
    void disconnect(String node);

    /** Rises with each message from another machine. */
    long messagesReceived();

    /** Which layer a message is for. */
    enum Lane {
        REPLICATION,
        CALLS,
        RESTORE
    }

    /** Takes messages on the loop. A {@code MalformedException} drops the message and nothing else. */
    interface Receiver {
        void receive(String fromNode, byte[] message);
    }
}
