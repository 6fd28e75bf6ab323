package io.idgraph.graph.event;

/** The bits that qualify an event. They are stored. */
public final class Flags {
    public static final int NONE = 0;

    /** A link's sender vouches that its emails are this person's own. */
    public static final int CONFIRMED = 1;

    /** An erasure leaves its held pairs to later entries. Only a leader sets it, from the seventh edition. */
    public static final int LEAVES_HELD_PAIRS = CONFIRMED;

    /** The event came without a time, so its {@code ts} is when it was received. */
    public static final int RECEIVED = 2;

    /** A link's {@code ts} may be from a fast clock, so it raises the mark of a retracted pair without linking it. */
    public static final int UNSURE = 4;

    /** A salvage of release 0.4.0 stated a hold or a block as it was. No write may now, so a batch's check does not know this one. */
    public static final int STATED = 8;

    /** An erasure spares the other members of its identifiers' profiles. */
    public static final int ONLY_NAMED = 16;

    /** An expiry says that a sweep to its time has been finished. Since the sixth edition. Only erasures use the bit too. */
    public static final int ENDS_SWEEP = ONLY_NAMED;

    /** One of a link's fingerprints is a login's or an email's. Only a leader sets it, from the seventh edition. */
    public static final int OF_ERASED_PERSON = ONLY_NAMED;

    /** An erasure keeps its identifiers, and the erased logins and emails, out of later links too. */
    public static final int SUPPRESS = 32;

    /** A link asks for its stamp, which only the seventh edition gives. Only erasures use the bit too. */
    public static final int ASKS_FOR_STAMP = SUPPRESS;

    /** An erasure of whole profiles does nothing if one of them may be several people. */
    public static final int IF_ONE_PERSON = 128;

    /** A link with fingerprints has {@link EventCursor#sentHash} in place of an ignored time. */
    static final int HAS_SENT_HASH = IF_ONE_PERSON;

    static final int KNOWN = CONFIRMED | RECEIVED | UNSURE | ONLY_NAMED | SUPPRESS;

    private Flags() {}

    /** Those that its sender gave an event. */
    public static int asSent(Op op, int flags) {
        return flags & ~(op == Op.LINK ? OF_ERASED_PERSON | HAS_SENT_HASH : op == Op.ERASE ? LEAVES_HELD_PAIRS : NONE);
    }
}
