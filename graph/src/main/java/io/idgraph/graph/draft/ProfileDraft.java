package io.idgraph.graph.draft;

import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.state.Home;

/** A profile that the current event is working on. Reused from one event, and tenant, to the next. */
public final class ProfileDraft {
    /** The handle of a profile that is not stored yet. */
    static final long UNBORN = 0;

    /** Takes a small profile's content. */
    final Profile spare;

    /** The spare, or the very object that a slice holds. */
    public Profile profile;

    public IdLineage lineage = new IdLineage();
    long handle;
    boolean changed;

    private Limits limits;

    public ProfileDraft(Home home) {
        limits = home.limits();
        spare = new Profile(home.keys());
        profile = spare;
    }

    /** Must come before it is opened, unless it was last used for this tenant. */
    public ProfileDraft in(Home home) {
        limits = home.limits();
        spare.members().useKeys(home.keys());
        return this;
    }

    public void close() {
        profile = spare;
    }

    public void openStored(long storedHandle, Profile stored) {
        handle = storedHandle;
        profile = stored;
        changed = false;
        lineage.startFrom(stored, limits);
    }

    public void openEmpty() {
        spare.clear();
        handle = UNBORN;
        profile = spare;
        changed = true;
        lineage.startNew();
    }

    public boolean isUnborn() {
        return handle == UNBORN;
    }

    public boolean isTwinOf(ProfileDraft other) {
        return profile.equals(other.profile.twin());
    }

    public boolean isLive() {
        return !profile.equals(spare);
    }
}
