package io.idgraph.graph.draft;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Absorption;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current event's identifiers, and the profiles they are in. */
public final class Workspace {
    private final Home home;
    private final Slice slice;
    private final ProfileStore store;
    private final ProfileReader reader;
    private final LongArrayList candidates;
    private final End[] ends;
    /** The first {@link #draftCount} are in use. */
    private final List<ProfileDraft> drafts;

    private final Pins pins;

    private int endCount;
    private int draftCount;

    public Workspace(Home home, Slice slice, ProfileStore store, DraftBuffers buffers) {
        reader = buffers.reader;
        candidates = buffers.candidates;
        ends = buffers.ends;
        drafts = buffers.drafts;
        this.home = home;
        this.slice = slice;
        this.store = store;
        pins = new Pins(slice.objects());
    }

    /** Looks up each of the event's identifiers that has no bit in {@code leftOut}, and puts them in order of strength. */
    public void load(EventCursor event, long[] keys, int leftOut) {
        release();
        endCount = event.identifierCount() - Integer.bitCount(leftOut);
        for (int i = 0, rest = ~leftOut; i < endCount; i++, rest &= rest - 1) {
            int at = Integer.numberOfTrailingZeros(rest);
            ends[i].pointAt(
                    event.array(), event.identifierOffset(at), event.identifierLength(at), keys[at], home.edition());
            ends[i].place = at;
            locate(ends[i]);
            for (int place = i; place > 0 && ends[place].kind.compareTo(ends[place - 1].kind) < 0; place--) {
                ObjectArrays.swap(ends, place, place - 1);
            }
        }
    }

    /** Drops an end that does not exist. */
    public void leaveOut(int end) {
        endCount--;
        for (int i = end; i < endCount; i++) {
            ObjectArrays.swap(ends, i, i + 1);
        }
    }

    /** Looks up one identifier, in place of an event's. */
    public End load(Identifier identifier) {
        release();
        endCount = 1;
        ends[0].pointAt(identifier, home);
        locate(ends[0]);
        return ends[0];
    }

    /** Lets the profiles leave the heap again. Must follow the last {@link #load}, once they are saved. */
    public void release() {
        draftCount = 0;
        pins.clear();
    }

    /** False if the heap cannot keep its profiles beside those of other events that have paused. */
    public boolean mayPause() {
        return pins.allowPause();
    }

    /** {@link Slice#NO_HANDLE} unless all the identifiers are in one profile. */
    public long handleOfAllEnds() {
        boolean together = draftCount == 1;
        for (int i = 0; together && i < endCount; i++) {
            together = ends[i].exists();
        }
        return together ? drafts.getFirst().handle : Slice.NO_HANDLE;
    }

    /** A twin that must be separated before the event, which could cut it or pour it into a larger profile. */
    public @Nullable ProfileDraft twinInTheWay(boolean eventCuts) {
        for (int i = 0; i < draftCount; i++) {
            ProfileDraft draft = drafts.get(i);
            Profile twin = draft.profile.twin();
            if (twin != null
                    && (eventCuts || mayMeetLarger(draft.handle, Math.min(draft.profile.size(), twin.size())))) {
                return draft;
            }
        }
        return null;
    }

    public int endCount() {
        return endCount;
    }

    public End end(int i) {
        return ends[i];
    }

    public int draftCount() {
        return draftCount;
    }

    public ProfileDraft draft(int i) {
        return drafts.get(i);
    }

    /** Brings an identifier into being, alone in a profile that is not stored yet. */
    public void create(End end, long age) {
        ProfileDraft draft = takeDraft();
        draft.openEmpty();
        long history = home.edition().isAtLeast(Edition.FOURTH) ? History.BLANK : History.NONE;
        history |= home.limits().isOfAliasType(end.array, end.offset) ? History.ALIAS : 0;
        end.placeIn(draft, draft.profile.add(end.array, end.offset, end.length, age, history));
    }

    /** Moves all of one draft's members into another, and drops the emptied one. */
    public void pour(ProfileDraft guest, ProfileDraft host) {
        boolean renumbered = host.profile.makeRoomFor(guest.profile);
        int base = host.profile.members().slots();
        host.profile.absorb(guest.profile);
        moveEnds(guest, host, base, renumbered);
    }

    /** The same as steps, for a guest that is not the host's twin. */
    void pourInSteps(ProfileDraft guest, ProfileDraft host, Steps steps, Work work) {
        boolean renumbered = host.profile.makeRoomFor(guest.profile);
        int base = host.profile.members().slots();
        var absorption = new Absorption(host.profile, guest.profile);
        steps.until(() -> {
            work.addMembersMoved(Steps.ITEMS_PER_STEP);
            return absorption.advance(Steps.ITEMS_PER_STEP);
        });
        steps.once(() -> moveEnds(guest, host, base, renumbered));
    }

    private void moveEnds(ProfileDraft guest, ProfileDraft host, int base, boolean renumbered) {
        boolean inOrder = guest.profile.members().slots() == guest.profile.size();
        for (int i = 0; i < endCount; i++) {
            End end = ends[i];
            if (inOrder && guest.equals(end.draft)) {
                end.placeIn(host, base + end.member);
            } else if (guest.equals(end.draft) || (renumbered && host.equals(end.draft))) {
                placeIfMember(end, host);
            }
        }
        Collections.swap(drafts, drafts.indexOf(guest), --draftCount);
    }

    private void locate(End end) {
        for (int i = 0, count = slice.candidates(end.key, candidates); i < count && !end.exists(); i++) {
            long handle = candidates.getLong(i);
            int open = indexOfDraft(handle);
            if (open >= 0) {
                placeIfMember(end, drafts.get(open));
            } else if (reader.fetch(store.sliceOf(handle), handle)) {
                ProfileDraft draft = takeDraft();
                Profile profile = reader.unpack(draft.spare);
                draft.openStored(handle, profile);
                if (draft.isLive()) {
                    pins.add(store.sliceOf(handle), handle);
                    store.countUnpacking(reader);
                }
                placeIfMember(end, draft);
                draftCount -= end.exists() ? 0 : 1;
            }
        }
        if (end.exists() && end.profile().twin() != null) {
            placeInItsTwin(end);
        }
    }

    private void placeInItsTwin(End end) {
        Profile holder = end.profile().holderOf(end.member);
        int open = 0;
        while (open < draftCount && !drafts.get(open).profile.equals(holder)) {
            open++;
        }
        if (open == draftCount) {
            takeDraft().openStored(end.draft().handle, holder);
        }
        end.placeIn(drafts.get(open), end.member);
    }

    /** New identifiers alone never take in a stored profile, but may swell one that does. */
    private boolean mayMeetLarger(long handle, int size) {
        int others = 0;
        for (int i = 0; i < draftCount; i++) {
            others += drafts.get(i).handle == handle ? 0 : drafts.get(i).profile.size();
        }
        return others > 0 && others + endCount >= size;
    }

    private static void placeIfMember(End end, ProfileDraft draft) {
        int member = draft.profile.members().indexOf(end.array, end.offset, end.length);
        if (member != IdentifierList.ABSENT) {
            end.placeIn(draft, member);
        }
    }

    private int indexOfDraft(long handle) {
        int i = draftCount - 1;
        while (i >= 0 && drafts.get(i).handle != handle) {
            i--;
        }
        return i;
    }

    private ProfileDraft takeDraft() {
        if (draftCount == drafts.size()) {
            drafts.add(new ProfileDraft(home));
        }
        return drafts.get(draftCount++).in(home);
    }
}
