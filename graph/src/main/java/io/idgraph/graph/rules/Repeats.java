package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteWriter;

/**
 * Recognises a link whose pairs are all linked already. Nine live events in ten are such repeats; they can only raise
 * marks and seen times and confirm pairs, and are handled here without unpacking the profile or allocating.
 */
public final class Repeats {
    private final ProfileReader reader = new ProfileReader();
    private final int[] members = new int[Event.IDENTIFIERS_MAX];
    private long packedMembers;
    private boolean marksRise;

    /** An unsure link is none, since it raises marks and seen times to different heights. Nor is one with a time to remember. */
    public static boolean mayBeOne(EventCursor event) {
        return event.op() == Op.LINK && !event.is(Flags.UNSURE) && event.ignoredTs() == Event.NONE_IGNORED;
    }

    /**
     * Whether the link is a repeat within this profile. Changes nothing, and the slice must not change between calls.
     *
     * @param marks if it is, gets the members whose marks rise, which may be none, from {@link Marks#writeMembers}
     */
    public boolean check(Slice slice, long handle, EventCursor link, ByteWriter marks) {
        boolean repeat = reader.look(slice, handle) && isRepeat(link, Edition.CURRENT);
        if (repeat) {
            Marks.writeMembers(members, marksRise ? link.identifierCount() : 0, link.is(Flags.CONFIRMED), marks);
        }
        return repeat;
    }

    /** Applies the link if it is a repeat within this profile, and returns whether it was. */
    boolean apply(Slice slice, long handle, EventCursor link, Edition edition) {
        if (!reader.fetch(slice, handle) || reader.isBigAsBytes() || !isRepeat(link, edition)) {
            return false;
        }
        if (marksRise) {
            Profile live = reader.live();
            if (live == null) {
                writeMarks(slice, slice.keys().profile(handle));
            } else {
                slice.beforeMarksChange(handle);
                Marks.raise(live, members, link.identifierCount(), link.ts(), link.is(Flags.CONFIRMED));
            }
        }
        return true;
    }

    /** The same for the profile with this key, but only if it is packed. */
    boolean applyIfPacked(Slice slice, long profileKey, EventCursor link, Edition edition) {
        if (!reader.peek(slice, profileKey)
                || reader.live() != null
                || reader.isBigAsBytes()
                || !isRepeat(link, edition)) {
            return false;
        }
        if (marksRise) {
            writeMarks(slice, profileKey);
        }
        return true;
    }

    private void writeMarks(Slice slice, long profileKey) {
        slice.patchProfileAt(profileKey, reader.packed(), PackedProfile.headLength(reader.packed(), 0));
    }

    private boolean isRepeat(EventCursor link, Edition edition) {
        if (!PackedProfile.holdsMark(link.ts())) {
            return false;
        }
        boolean confirms = edition.isAtLeast(Edition.FOURTH);
        if (confirms ? !reader.hasHistories() : edition != Edition.FIRST && !reader.hasSeen()) {
            return false; // The record has yet to be given room for them.
        }
        int count = link.identifierCount();
        packedMembers = 0;
        // Weakest first, because that is the one most likely to be new.
        for (int i = count - 1; i >= 0; i--) {
            members[i] = reader.indexOfKnown(link.array(), link.identifierOffset(i), link.identifierLength(i));
            if (members[i] == IdentifierList.ABSENT) {
                return false;
            }
            packedMembers |= 1L << members[i];
        }

        Profile live = reader.live();
        boolean vouched = confirms && link.is(Flags.CONFIRMED);
        return live == null
                ? allLinkedInRecord(count, link.ts(), confirms, vouched)
                : allLinked(live, count, link.ts(), confirms, vouched);
    }

    private boolean allLinkedInRecord(int count, long ts, boolean confirms, boolean vouched) {
        byte[] record = reader.packed();
        if (confirms && PackedProfile.needsRules(record, 0, packedMembers, ts, vouched)) {
            return false;
        }
        // The record is a copy, so this changes nothing until it is written back.
        marksRise = PackedProfile.raiseMarks(record, 0, packedMembers, ts, vouched);
        return PackedProfile.countEdges(record, 0, packedMembers) == count * (count - 1) / 2;
    }

    private boolean allLinked(Profile live, int count, long ts, boolean confirms, boolean vouched) {
        Edges edges = live.edges();
        marksRise = false;
        for (int i = 0; i < count; i++) {
            marksRise |= live.hasSeen() && live.seen(members[i]) < ts;
            for (int j = i + 1; j < count; j++) {
                int edge = edges.find(members[i], members[j]);
                if (edge == Edges.ABSENT) {
                    return false;
                }
                int flags = edges.flags(edge);
                // Whether an end is watched can take a walk of its links, so it is asked last.
                if (confirms
                        && LinkFlags.needRules(flags, edges.mark(edge), ts, vouched, true)
                        && LinkFlags.needRules(
                                flags,
                                edges.mark(edge),
                                ts,
                                vouched,
                                live.isWatched(members[i]) || live.isWatched(members[j]))) {
                    return false;
                }
                marksRise |= edges.mark(edge) < ts
                        || (vouched && LinkFlags.afterLink(flags, edges.mark(edge), ts, true) != flags);
            }
        }
        return true;
    }
}
