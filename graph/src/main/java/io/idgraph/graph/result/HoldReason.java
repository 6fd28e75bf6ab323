package io.idgraph.graph.result;

import java.util.Locale;

/** Why a pair was not linked, in the order in which the reasons are checked. The ordinals are stored. */
public enum HoldReason {
    BLOCKED,
    PROFILE_SIZE,
    EDGE_LIMIT,
    TYPE_LIMIT,
    SHARED,
    UNCONFIRMED,
    /** An alias is linked in another profile. Only {@link #BLOCKED} is checked before it. */
    ALIAS_TAKEN;

    private final String text = name().toLowerCase(Locale.ROOT);

    /** The name that users see. */
    public String text() {
        return text;
    }
}
