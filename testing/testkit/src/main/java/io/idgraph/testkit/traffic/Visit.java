package io.idgraph.testkit.traffic;

/** One cookie's run of events, and the positions at which the cluster is known to have saved them. */
public final class Visit {
    /** A position or a count that is never reached. */
    public static final long NEVER = Long.MAX_VALUE;

    private static final int LINKS_BEFORE_CHANGE = 3;

    /** What a lookup of the cookie could ever show. */
    public enum Kind {
        /** No event names it. */
        UNKNOWN,
        ANONYMOUS,
        SIGNS_IN,
        GIVES_EMAIL,
        GIVES_PHONE,
        /** Somebody else signs in on the same browser. */
        HAS_GUEST,
        /** It ends with an unlink of its cookie and login. */
        RETRACTED
    }

    /** What one event says of the visit's cookie. */
    public enum Step {
        ANONYMOUS,
        LOGIN,
        LOGIN_AND_EMAIL,
        LOGIN_AND_PHONE,
        /** This and the next are spelt in the person's own way. */
        TYPED_EMAIL,
        TYPED_EMAIL_AND_PHONE,
        GUEST,
        UNLINK
    }

    private final Visitor visitor;
    private final Kind kind;
    private final boolean types;
    private boolean isNewcomers;
    private int eventsBeforeSignIn;
    private long eventsLeft;
    private long lastSentTs;
    private long lastSavedTs;
    private volatile long savedAt = NEVER;
    private volatile long linkedAt = NEVER;
    private volatile long unlinkedAt = NEVER;
    private volatile boolean isRetracted;

    Visit(Visitor visitor, Kind kind, int eventsBeforeSignIn) {
        this(visitor, kind, eventsBeforeSignIn, NEVER, false);
    }

    /** @param types whether the person's email and phone come as typed into a form */
    Visit(Visitor visitor, Kind kind, int eventsBeforeSignIn, long events, boolean types) {
        this.types = types;
        this.eventsLeft = events;
        this.visitor = visitor;
        this.kind = kind;
        this.eventsBeforeSignIn = eventsBeforeSignIn;
    }

    public Visitor visitor() {
        return visitor;
    }

    public Kind kind() {
        return kind;
    }

    /** Whether its person is not of the backfill, and has no other visit. */
    public boolean isNewcomers() {
        return isNewcomers;
    }

    Visit ofNewcomer(boolean is) {
        isNewcomers = is;
        return this;
    }

    /** From this position on, the cookie has a profile. */
    public long savedAt() {
        return savedAt;
    }

    /** From this position on, the cookie is with its login. */
    public long linkedAt() {
        return isRetracted ? NEVER : linkedAt;
    }

    /** From this position on, the cookie is alone again. */
    public long unlinkedAt() {
        return unlinkedAt;
    }

    /** The least that the mark of its cookie and login can be, or 0. For when the writes have ended. */
    public long lastSavedTs() {
        return lastSavedTs;
    }

    /** The most that it can be. */
    public long lastSentTs() {
        return lastSentTs;
    }

    /** Requests overtake each other, so a guest may come first and a link after its unlink. Two people may draw one phone. */
    public boolean allows(String status) {
        return switch (status) {
            case "applied" -> true;
            case "held" -> kind == Kind.HAS_GUEST || kind == Kind.GIVES_PHONE;
            case "stale", "duplicate" -> kind == Kind.RETRACTED;
            default -> false;
        };
    }

    /** Only one thread may call this. */
    public void applied(long position, Step step, long ts) {
        if (step == Step.UNLINK) {
            unlinkedAt = position;
            return;
        }
        // Nine events in ten change nothing, and each volatile write would stall the driver on a cache miss.
        if (position < savedAt) {
            savedAt = position;
        }
        if (step != Step.ANONYMOUS && kind != Kind.HAS_GUEST) {
            lastSavedTs = Math.max(lastSavedTs, ts);
            if (position < linkedAt) {
                linkedAt = position;
            }
        }
    }

    void sent(Step step, long ts) {
        lastSentTs = step == Step.ANONYMOUS ? lastSentTs : ts;
    }

    boolean isOver() {
        return isRetracted || eventsLeft == 0;
    }

    Step nextStep() {
        eventsLeft--;
        int linksSoFar = -eventsBeforeSignIn--;
        if (linksSoFar < 0) {
            return Step.ANONYMOUS;
        }
        if (kind == Kind.RETRACTED && linksSoFar == LINKS_BEFORE_CHANGE) {
            isRetracted = true;
        }
        return switch (kind) {
            case UNKNOWN, ANONYMOUS -> Step.ANONYMOUS;
            case SIGNS_IN -> Step.LOGIN;
            case GIVES_EMAIL -> types ? Step.TYPED_EMAIL : Step.LOGIN_AND_EMAIL;
            case GIVES_PHONE -> types ? Step.TYPED_EMAIL_AND_PHONE : Step.LOGIN_AND_PHONE;
            case HAS_GUEST -> linksSoFar < LINKS_BEFORE_CHANGE ? Step.LOGIN : Step.GUEST;
            case RETRACTED -> isRetracted ? Step.UNLINK : Step.LOGIN;
        };
    }
}
