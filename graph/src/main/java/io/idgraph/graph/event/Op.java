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
    PART(1);

    private final int fewestIdentifiers;
    private final String text = name().toLowerCase(Locale.ROOT);

    Op(int fewestIdentifiers) {
        this.fewestIdentifiers = fewestIdentifiers;
    }

    public int fewestIdentifiers() {
        return fewestIdentifiers;
    }

    /** The name that users write. */
    public String text() {
        return text;
    }
}
