package io.idgraph.graph.event;

/** The bits that qualify an event. They are stored. */
public final class Flags {
    public static final int NONE = 0;

    /** A link's sender vouches that its emails are this person's own. */
    public static final int CONFIRMED = 1;

    /** The event came without a time, so its {@code ts} is when it was received. */
    public static final int RECEIVED = 2;

    /** An erasure removes only the identifiers that it names, and not their whole profiles. */
    public static final int ONLY_NAMED = 4;
    /** An erasure also keeps its people out from now on. */
    public static final int SUPPRESS = 8;

    static final int KNOWN = CONFIRMED | RECEIVED | ONLY_NAMED | SUPPRESS;

    private Flags() {}
}
