package io.idgraph.graph.state;

import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of the giant that was last merged away, for the next piece of about its size. A profile that is cut and
 * joined again and again then needs no new memory.
 */
public final class SpareGiant {
    private final Keys keys;
    private @Nullable Profile spare;

    SpareGiant(Keys keys) {
        this.keys = keys;
    }

    /** Nothing else may refer to the profile once the current event has ended. */
    public void offer(Profile mergedAway) {
        if (mergedAway.isGiant()) {
            spare = mergedAway;
        }
    }

    /** An empty profile for this many members. */
    public Profile take(int members) {
        Profile taken = spare;
        spare = null;
        if (taken == null || taken.members().slots() > 2 * members) {
            return new Profile(keys);
        }
        taken.clear();
        return taken;
    }

    long bytes() {
        return spare == null ? 0 : spare.bytes();
    }
}
