package io.idgraph.testkit.traffic;

/** One cookie's run of events, and the positions at which the cluster is known to have saved them. */
public final class Visit {
    /** A position or a count that is never reached. */
    public static final long NEVER = Long.MAX_VALUE;

    /** What a lookup of the cookie could ever show. */
    public enum Kind {
        /** No event names it. */
        UNKNOWN,
        ANONYMOUS,
        SIGNS_IN
    }

    private final Visitor visitor;
    private final Kind kind;
    private int eventsBeforeSignIn;
    private volatile long savedAt = NEVER;
    private volatile long linkedAt = NEVER;

    Visit(Visitor visitor, Kind kind, int eventsBeforeSignIn) {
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

    /** From this position on, the cookie has a profile. */
    public long savedAt() {
        return savedAt;
    }

    /** From this position on, the cookie is with its login. */
    public long linkedAt() {
        return linkedAt;
    }

    /** Only one thread may call this. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    public void acknowledged(long position, boolean signedIn) {
        savedAt = Math.min(savedAt, position);
        if (signedIn) {
            linkedAt = Math.min(linkedAt, position);
        }
    }

    /** Moves on to the visit's next event, and tells whether that has the login. */
    boolean nextIsSignedIn() {
        return kind == Kind.SIGNS_IN && eventsBeforeSignIn-- <= 0;
    }
}
