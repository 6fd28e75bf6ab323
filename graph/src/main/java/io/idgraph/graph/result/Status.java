package io.idgraph.graph.result;

import java.util.Locale;

/** What became of a saved event. The ordinals are stored. */
public enum Status {
    APPLIED,
    HELD,
    STALE,
    DUPLICATE,
    /** All of its identifiers were below their horizons. */
    EXPIRED,
    /** It named an erased login or email, or nothing but what is erased or expired. */
    ERASED,
    /** An erasure that was meant for one person met what may be several, and did nothing. */
    SEVERAL_PEOPLE,
    /** An erasure did not meet the profile that its sender saw, and did nothing. */
    PROFILE_CHANGED,
    /** A link or release named nothing but aliases, and did nothing. */
    ALIASES_ALONE;

    private final String text = name().toLowerCase(Locale.ROOT);

    /** The name that users see. */
    public String text() {
        return text;
    }
}
