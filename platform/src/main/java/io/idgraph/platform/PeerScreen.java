package io.idgraph.platform;

import io.idgraph.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/** A higher layer's say in which nodes this one talks to. It is asked on the loop. */
public interface PeerScreen {
    /** What a peer's screen needs to know of this node, in a few bytes. Null while this node meets nobody. */
    byte @Nullable [] describeSelf();

    /**
     * Asked at each handshake. Null if the peer may come in.
     *
     * @param wasDialed whether this node opened the connection
     */
    @Nullable
    Objection objectionTo(String peer, ByteReader description, boolean wasDialed);

    /** The screen of a peer that this one would have let in has an objection of this kind. */
    default void refusedBy(String peer, String kind) {}

    /** Whether messages of this lane may be exchanged with the peers that were let in. */
    boolean passes(Network.Lane lane);

    /**
     * Why a peer is kept out. It may call again.
     *
     * @param kind that of the problem which both ends list
     * @param reason completes a sentence that begins with the peer's name
     */
    record Objection(String kind, String reason) {
        /** Nothing is known to be wrong, so no problem is listed. */
        public static final Objection LATER = new Objection("", "");
    }
}
