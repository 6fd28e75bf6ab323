package io.idgraph.control.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The cluster levels that a release can run at. journal/cluster-level.md has the steps for adding one. */
public record Levels(int oldest, int newest) {
    /** That of release 0.5.0, and of the data of all earlier ones. Nothing is served or sent at it any more. */
    public static final int FIRST = 1;

    /** That of release 0.5.1. */
    public static final int SECOND = 2;

    /** That of release 0.6.0. */
    public static final int THIRD = 3;

    /** That of release 0.6.1. {@link Feature} has what each level adds. */
    public static final int FOURTH = 4;

    public static final Levels OF_THIS_RELEASE = new Levels(SECOND, FOURTH);

    public static Levels read(ByteReader in) {
        return new Levels(in.smallVarint(), in.smallVarint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(oldest).varint(newest);
    }

    public boolean contains(int level) {
        return oldest <= level && level <= newest;
    }

    /** Whether a release can take such data. It raises that of the first level before it serves any. */
    public boolean opens(int level) {
        return contains(level) || (level == FIRST && oldest == SECOND);
    }

    /** Why a release with these levels cannot run what is at that level, and what to do about it. */
    public String whyNot(String what, int level) {
        return "%s is at level %d, and the node's release runs only at level %s. %s"
                .formatted(
                        what,
                        level,
                        oldest == newest ? "" + newest : oldest + (oldest + 1 == newest ? " or " : " to ") + newest,
                        level > newest
                                ? "A finalized upgrade cannot be undone, so start the node with the newer release"
                                : "Upgrade one release at a time, and run idgraph upgrade finalize after each");
    }
}
