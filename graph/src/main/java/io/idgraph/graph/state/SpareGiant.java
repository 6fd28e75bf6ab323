package io.idgraph.graph.state;

import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.ObjectCache;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of the giant that was last merged away, for the next piece of about its size. A profile that is cut and
 * joined again and again then needs no new memory.
 */
public final class SpareGiant extends ObjectCache.Entry {
    private final Keys keys;
    private final ObjectCache cache;
    private @Nullable Profile spare;

    SpareGiant(Keys keys, ObjectCache cache) {
        this.keys = keys;
        this.cache = cache;
    }

    /** Nothing else may refer to the profile once the current event has ended. */
    public void offer(Profile mergedAway) {
        if (mergedAway.isGiant()) {
            drop();
            spare = cache.offer(this, mergedAway.bytes()) ? mergedAway : null;
        }
    }

    /** An empty profile for this many members. */
    public Profile take(int members) {
        Profile taken = spare;
        drop();
        if (taken == null || taken.members().slots() > 2 * members) {
            return new Profile(keys);
        }
        taken.clear();
        return taken;
    }

    void drop() {
        cache.remove(this);
        spare = null;
    }

    @Override
    protected void evict() {
        spare = null;
    }
}
