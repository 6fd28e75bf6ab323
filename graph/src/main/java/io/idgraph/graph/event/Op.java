package io.idgraph.graph.event;

import java.util.Locale;

/** What an event does. The ordinals are stored. */
public enum Op {
    LINK(1),
    UNLINK(2),
    RELEASE(2),
    RETRY(2),
    BLOCK(1),
    UNBLOCK(1),
    /** Only repair sends it. */
    PART(1),
    /** Only a sweep sends it. Its ID is the type whose horizon it raises. */
    EXPIRE(0),
    ERASE(1),
    UNSUPPRESS(1),
    /** Only the system sends it. It takes the text out of the retracted pair of two fingerprints. */
    CONCEAL(2),
    /** Only the system sends it. It drops one of the held pairs of an erasure that has too many for one epoch. */
    DETACH(2),
    /** Holds linked pairs until they are tried again, so that a revert can have them judged anew. */
    HOLD(2);

    private final int fewestIdentifiers;
    private final String text = name().toLowerCase(Locale.ROOT);

    Op(int fewestIdentifiers) {
        this.fewestIdentifiers = fewestIdentifiers;
    }

    public int fewestIdentifiers() {
        return fewestIdentifiers;
    }

    /** Whether a second copy is a duplicate. The others do no harm by coming again. */
    public boolean isRemembered() {
        return this != LINK && this != EXPIRE && this != CONCEAL && this != DETACH;
    }

    /** Whether it may take links away. */
    public boolean cuts() {
        return this == UNLINK
                || this == BLOCK
                || this == PART
                || this == EXPIRE
                || this == ERASE
                || this == DETACH
                || this == HOLD;
    }

    public boolean changesProfiles() {
        return this != UNBLOCK && this != UNSUPPRESS && this != CONCEAL;
    }

    /** Whether it counts as a sighting of its identifiers, and creates those that are new. */
    public boolean sees() {
        return this == LINK || this == RELEASE;
    }

    /** The name that users write. */
    public String text() {
        return text;
    }
}
