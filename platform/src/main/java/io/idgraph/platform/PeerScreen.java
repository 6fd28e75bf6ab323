package io.idgraph.platform;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A higher layer's say in which nodes of its cluster this one talks to. It is asked on the loop, at each handshake. */
public interface PeerScreen {
    /** What a peer's screen needs to know of this node, in a few bytes. */
    void describeSelf(ByteWriter out);

    /** Null if the peer may come in. */
    @Nullable
    Objection objectionTo(String peer, ByteReader description);

    /** A peer that meets a final one must stop. Otherwise it may call again. */
    record Objection(String reason, boolean isFinal) {}
}
