package io.idgraph.graph.policy;

import java.util.Locale;

/** When a weak pair may join two profiles that both have something stronger. The ordinals are stored. */
public enum WeakJoins {
    NONE,
    /** Only to introduce a login to its first email. */
    FIRST,
    /** Unless both have a login, or both an email. */
    ANY;

    private final String text = name().toLowerCase(Locale.ROOT);

    /** The name that users write. */
    public String text() {
        return text;
    }
}
