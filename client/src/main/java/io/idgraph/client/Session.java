package io.idgraph.client;

import org.jspecify.annotations.Nullable;

/** The positions that a client has seen of one tenant. Thread-safe. */
final class Session {
    static final String POSITION_AHEAD = "position_ahead";

    private final Consistency consistency;
    private long position;
    private long highestRead;
    /** After a position is dropped, only a default read is sure to show this client's own writes. */
    private boolean needsDefaultRead;

    Session(Consistency consistency) {
        this.consistency = consistency;
    }

    synchronized long position() {
        return position;
    }

    synchronized void observe(long seen) {
        position = Math.max(position, seen);
    }

    /** The {@code at_least} for a read, or null for a default one. */
    synchronized @Nullable Long atLeast(LookupOptions options) {
        Long own = options.atLeast();
        if (own == null && (consistency == Consistency.LATEST || needsDefaultRead)) {
            return null;
        }
        return Math.max(position, own == null ? 0 : own);
    }

    /** Takes an answer's {@code as_of}, and says whether no answer before it was newer. */
    synchronized boolean admitRead(long asOf, @Nullable Long atLeastSent) {
        observe(asOf);
        needsDefaultRead &= atLeastSent != null;
        highestRead = Math.max(highestRead, asOf);
        return asOf == highestRead;
    }

    /** Forgets a position that the tenant does not have, unless the call named it itself. Says whether it did. */
    synchronized boolean dropIfAhead(IdgraphException failure, @Nullable Long atLeastSent, LookupOptions options) {
        if (!failure.code().equals(POSITION_AHEAD) || atLeastSent == null) {
            return false;
        }
        boolean isOwn = atLeastSent.equals(options.atLeast());
        if (position >= atLeastSent) {
            position = 0;
            highestRead = 0;
            needsDefaultRead = true;
        }
        return !isOwn;
    }
}
