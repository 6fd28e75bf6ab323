package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Locale;

/** What one end of a connection decides, and tells the other, once it knows who that is. */
record Verdict(Kind kind, String reason) {
    static final Verdict WELCOME = new Verdict(Kind.WELCOME, "");
    static final Verdict LATER = new Verdict(Kind.LATER, "");

    enum Kind {
        WELCOME,
        /** Nothing is known to be wrong, but something must be found out first. */
        LATER,
        OTHER_CLUSTER,
        /** Another process has the refused one's node ID, and keeps it. */
        DUPLICATE_NODE,
        /** The refused one's data is from a history that the cluster has left. */
        LOST_HISTORY
    }

    static Verdict read(byte[] body) {
        var in = new ByteReader(body);
        return new Verdict(in.constant(Kind.values()), in.string());
    }

    Frame toFrame() {
        return new Frame(
                Frame.VERDICT, new ByteWriter().constant(kind).string(reason).toBytes());
    }

    /** Only a doubt about the peer's history gives a reason for putting it off. */
    String problemKind() {
        return (kind == Kind.LATER ? Kind.LOST_HISTORY : kind).name().toLowerCase(Locale.ROOT);
    }

    boolean isWelcome() {
        return kind == Kind.WELCOME;
    }
}
