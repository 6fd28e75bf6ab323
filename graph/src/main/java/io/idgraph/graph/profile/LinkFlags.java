package io.idgraph.graph.profile;

/** The bits that qualify a linked pair. They are stored, and a packed record has room for no more. */
public final class LinkFlags {
    public static final int NONE = 0;
    public static final int CONFIRMED = 1;
    public static final int DOUBTED = 2;
    /** It was linked on the strength of an introduction. */
    public static final int PROVISIONAL = 4;
    /** The pair table still has its last retraction, so that older events change nothing. */
    public static final int ONCE_RETRACTED = 8;

    public static final int ALL = CONFIRMED | DOUBTED | PROVISIONAL | ONCE_RETRACTED;

    private LinkFlags() {}

    /** The flags of a pair with this mark after another link. */
    public static int afterLink(int flags, long mark, long ts, Proof proof) {
        if (proof == Proof.SENDERS_WORD) {
            return (flags | CONFIRMED) & ~DOUBTED;
        }
        return proof == Proof.LATER_DAY && Marks.isLaterDay(ts, mark) ? flags | CONFIRMED : flags;
    }

    /**
     * Whether a repeat may do more to a pair than {@link #afterLink} says. Once false, it stays so while other repeats
     * raise the mark.
     *
     * @param watched whether an end may be one that {@link Profile#isWatched}, or the rules must see the link anyway
     */
    public static boolean needRules(int flags, long mark, long ts, boolean vouched, boolean watched) {
        boolean unconfirmed = (flags & CONFIRMED) == 0;
        if (vouched && (flags & ONCE_RETRACTED) != 0 && (unconfirmed || (flags & DOUBTED) != 0)) {
            return true;
        }
        return watched
                && unconfirmed
                && (vouched || Marks.isLaterDay(ts, mark) || (Marks.isDate(ts) && !Marks.isDate(mark)));
    }
}
