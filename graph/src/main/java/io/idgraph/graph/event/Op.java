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
    EXPIRE(0);

    private final int fewestIdentifiers;
    private final String text = name().toLowerCase(Locale.ROOT);

    Op(int fewestIdentifiers) {
        this.fewestIdentifiers = fewestIdentifiers;
    }

    public int fewestIdentifiers() {
        return fewestIdentifiers;
    }

    /** Whether a second copy is a duplicate. A link or an expiry does no harm by coming again. */
    public boolean isRemembered() {
        return this != LINK && this != EXPIRE;
    }

    /** Whether it may take links away. */
    public boolean cuts() {
        return this == UNLINK || this == BLOCK || this == PART || this == EXPIRE;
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
