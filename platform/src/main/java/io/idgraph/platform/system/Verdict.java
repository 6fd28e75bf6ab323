package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What one end of a connection decides, and tells the other, once it knows who that is.
 *
 * @param problem why the other is refused
 */
record Verdict(Kind kind, Problem problem) {
    static final Verdict WELCOME = new Verdict(Kind.WELCOME, new Problem("", ""));
    static final Verdict LATER = new Verdict(Kind.LATER, new Problem("", ""));

    enum Kind {
        WELCOME,
        /** Nothing is known to be wrong, but something must be found out first. */
        LATER,
        /** The screen objects. */
        UNWANTED,
        /** Another process has the refused one's node ID, and keeps it. */
        DUPLICATE_NODE
    }

    static Verdict read(byte[] body) {
        var in = new ByteReader(body);
        return new Verdict(in.constant(Kind.values()), Problem.read(in));
    }

    Frame toFrame() {
        return new Frame(
                Frame.VERDICT,
                new ByteWriter().constant(kind).add(problem::writeTo).toBytes());
    }

    boolean isWelcome() {
        return kind == Kind.WELCOME;
    }
}
