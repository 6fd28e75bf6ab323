package io.idgraph.testkit.model;

/** What an event asks for. */
public enum Op {
    LINK,
    UNLINK,
    RELEASE,
    RETRY,
    BLOCK,
    UNBLOCK,
    /** Only automatic repair sends it. */
    PART,
    /** Only a sweep sends it. The event's ID is the type whose horizon rises. */
    EXPIRE,
    ERASE,
    UNSUPPRESS,
    /** Only the system sends it. It changes no answer. */
    CONCEAL,
    /** Only the system sends it. It drops a held pair. */
    DETACH,
    /** Holds linked pairs until they are tried again. */
    HOLD
}
