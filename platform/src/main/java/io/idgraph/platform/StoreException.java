package io.idgraph.platform;

import java.io.IOException;

/** Why a call of an {@link ObjectStore} failed, in words fit for users. */
public final class StoreException extends IOException {
    private static final long serialVersionUID = 1;

    private final Kind kind;

    public StoreException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    /** What went wrong. */
    public enum Kind {
        /** The store did not answer, or refused the caller. */
        UNREACHABLE,
        FULL,
        MISSING,
        DAMAGED,
        /** The object is there, but in a storage class that cannot be read. */
        COLD
    }
}
