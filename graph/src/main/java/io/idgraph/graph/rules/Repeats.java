package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Proof;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.RecordView;
import io.idgraph.graph.table.RepeatCache;
import io.idgraph.wire.ByteWriter;
import java.util.Objects;

/**
 * Recognises a link whose pairs are all linked already. Nine live events in ten are such repeats; they can only raise
 * marks and seen times and confirm pairs, and are handled here without unpacking the profile or allocating.
 */
public final class Repeats {
    private final ProfileReader reader = new ProfileReader();
    private final int[] members = new int[Event.IDENTIFIERS_MAX];

    /** Of a repeat within a packed profile: its members as a set, and its edges. */
    private final RepeatCache.Entry packed = new RepeatCache.Entry();

    private final RecordView record = packed.record;

    /** Of a repeat within a live profile. */
    private boolean marksRise;

    /** An unsure link is none, since it raises marks and seen times to different heights. Nor is one with a time to remember. */
    public static boolean mayBeOne(EventCursor event) {
        return event.op() == Op.LINK && !event.is(Flags.UNSURE) && event.ignoredTs() == Event.NONE_IGNORED;
    }

    /** Whether an epoch may settle the link without its profile, which a stamp needs. */
    public static boolean mayBeSettled(EventCursor event) {
        return mayBeOne(event) && !event.asksForStamp();
    }

    /**
     * Whether the link is a repeat within this profile. Changes nothing, and the slice must not change between calls.
     * A slice does not know its tenant's edition, but what is a repeat under the newest is one under all.
     *
     * @param marks if it is, gets the members whose marks rise, which may be none, from {@link Marks#writeMembers}
     */
    public boolean check(Slice slice, long handle, EventCursor link, ByteWriter marks) {
        if (viewIfPacked(slice, slice.keys().profile(handle))) {
            if (!isRepeatInRecord(link, Edition.CURRENT)) {
                return false;
            }
            if (PackedProfile.isSeenBefore(record, members[0], link.ts())) {
                Marks.writeMembers(members, link.identifierCount(), link.is(Flags.CONFIRMED), marks);
                return true;
            }
        }
        boolean repeat = reader.look(slice, handle) && isRepeat(link, Edition.CURRENT);
        if (repeat) {
            boolean anyRises =
                    reader.live() == null ? raiseInRecord(link, Edition.CURRENT) : marksRise; // The record is a copy.
            Marks.writeMembers(members, anyRises ? link.identifierCount() : 0, link.is(Flags.CONFIRMED), marks);
        }
        return repeat;
    }

    /** Applies the link if it is a repeat within this profile, and returns whether it was. */
    boolean apply(Slice slice, long handle, EventCursor link, Edition edition) {
        long profileKey = slice.keys().profile(handle);
        if (viewIfPacked(slice, profileKey)) {
            return applyInView(slice, profileKey, link, edition);
        }
        if (!reader.fetch(slice, handle) || !isRepeat(link, edition)) {
            return false;
        }
        Profile live = reader.live();
        if (live == null && raiseInRecord(link, edition)) {
            slice.patchProfileAt(profileKey, reader.packed(), PackedProfile.headLength(reader.packed(), 0));
        } else if (live != null && marksRise) {
            if (!slice.prepareForChange(handle)) {
                return false; // The full path can pause, and comes back here.
            }
            slice.beforeMarksChange(handle);
            Marks.raise(live, members, link.identifierCount(), link.ts(), proofOf(link, edition));
        }
        return true;
    }

    /** Of the profiles that {@link #apply} has made live since the last call. */
    long takeUnpackedBytes() {
        return reader.takeUnpackedBytes();
    }

    /** Like {@link #apply}, if the slice's cache knows where the link's marks are. */
    boolean applyIfKnown(Slice slice, Scouted link, Edition edition) {
        if (!slice.findRepeat(link.firstHash, link.secondHash, packed) || !onlyRaisesMarks(link.event, edition)) {
            return false;
        }
        slice.beforeMarksChangeInView(packed.key);
        raiseInRecord(link.event, edition);
        return true;
    }

    /** Tells that cache of the link, if all its pairs are linked within this profile, which is packed and lies in a cell. */
    void remember(Slice slice, long handle, Scouted link) {
        packed.key = slice.keys().profile(handle);
        if (viewIfPacked(slice, packed.key) && isLinkedInRecord(link.event)) {
            rememberViewed(slice, link);
        }
    }

    /** The same for a link whose pairs are known to be linked, among this set of members. */
    void remember(Slice slice, long handle, Scouted link, long linkedMembers) {
        packed.key = slice.keys().profile(handle);
        if (viewIfPacked(slice, packed.key)) {
            packed.members = linkedMembers;
            packed.edges = PackedProfile.findEdges(record, linkedMembers);
            rememberViewed(slice, link);
        }
    }

    private void rememberViewed(Slice slice, Scouted link) {
        int headBytes = PackedProfile.headLength(PackedProfile.form(record));
        slice.rememberRepeat(link.firstHash, link.secondHash, headBytes, packed);
    }

    private boolean viewIfPacked(Slice slice, long profileKey) {
        return slice.viewProfileAt(profileKey, record) && PackedProfile.isPacked(PackedProfile.form(record));
    }

    private boolean applyInView(Slice slice, long profileKey, EventCursor link, Edition edition) {
        if (!isRepeatInRecord(link, edition)) {
            return false;
        }
        slice.beforeMarksChangeInView(profileKey);
        raiseInRecord(link, edition);
        return true;
    }

    /** Returns whether anything rose. */
    private boolean raiseInRecord(EventCursor link, Edition edition) {
        return PackedProfile.raiseMarks(record, packed.members, packed.edges, link.ts(), proofOf(link, edition));
    }

    /** Within the profile that the reader fetched last. */
    private boolean isRepeat(EventCursor link, Edition edition) {
        Profile live = reader.live();
        if (live == null) {
            reader.view(record);
            return isRepeatInRecord(link, edition);
        }
        if (!takesMarks(link, edition, live.hasSeen(), live.hasHistories())) {
            return false;
        }
        for (int i = link.identifierCount() - 1; i >= 0; i--) {
            members[i] = reader.indexOfKnown(link.array(), link.identifierOffset(i), link.identifierLength(i));
            if (members[i] == IdentifierList.ABSENT) {
                return false;
            }
        }
        return allLinked(Objects.requireNonNull(reader.live()), link, edition);
    }

    private boolean isRepeatInRecord(EventCursor link, Edition edition) {
        return isLinkedInRecord(link) && onlyRaisesMarks(link, edition);
    }

    private boolean isLinkedInRecord(EventCursor link) {
        int count = link.identifierCount();
        long found = 0;
        // Weakest first, because that is the one most likely to be new.
        for (int i = count - 1; i >= 0; i--) {
            members[i] = indexInRecord(link.array(), link.identifierOffset(i), link.identifierLength(i));
            if (members[i] == IdentifierList.ABSENT) {
                return false;
            }
            found |= 1L << members[i];
        }
        packed.members = found;
        packed.edges = count == 1 ? 0 : PackedProfile.findEdges(record, found);
        return PackedProfile.countOf(packed.edges) == count * (count - 1) / 2;
    }

    /** For a link whose pairs are all linked in the record. */
    private boolean onlyRaisesMarks(EventCursor link, Edition edition) {
        int form = PackedProfile.form(record);
        return takesMarks(link, edition, PackedProfile.hasSeen(form), PackedProfile.hasHistories(form))
                && !(confirms(edition)
                        && PackedProfile.needsRules(
                                record,
                                packed.members,
                                link.ts(),
                                link.is(Flags.CONFIRMED),
                                isLoggedIfItConfirms(link, edition)));
    }

    /** A hash stands for its address, but an address is absent while the profile knows only its hash. */
    private int indexInRecord(byte[] array, int offset, int length) {
        int member = PackedProfile.indexOfSpelling(record, array, offset, length);
        return member == IdentifierList.ABSENT && HashedEmails.isHash(array, offset)
                ? PackedProfile.indexOf(record.toBytes(), 0, array, offset, offset + length)
                : member;
    }

    /** A record of an earlier edition has yet to be given room for seen times or histories. */
    private static boolean takesMarks(EventCursor link, Edition edition, boolean hasSeen, boolean hasHistories) {
        return PackedProfile.holdsMark(link.ts())
                && (confirms(edition) ? hasHistories : edition == Edition.FIRST || hasSeen);
    }

    private static boolean confirms(Edition edition) {
        return edition.isAtLeast(Edition.FOURTH);
    }

    private static boolean isVouched(EventCursor link, Edition edition) {
        return link.is(Flags.CONFIRMED) && confirms(edition);
    }

    private static Proof proofOf(EventCursor link, Edition edition) {
        return edition.proofOf(isVouched(link, edition));
    }

    /** A revert can take back only what the effective log shows. */
    private static boolean isLoggedIfItConfirms(EventCursor link, Edition edition) {
        return link.is(Flags.CONFIRMED) && edition.isAtLeast(Edition.SIXTH);
    }

    private boolean allLinked(Profile live, EventCursor link, Edition edition) {
        int count = link.identifierCount();
        long ts = link.ts();
        boolean vouched = isVouched(link, edition);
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
                if (confirms(edition)
                        && LinkFlags.needRules(flags, edges.mark(edge), ts, vouched, true)
                        && LinkFlags.needRules(
                                flags,
                                edges.mark(edge),
                                ts,
                                vouched,
                                isLoggedIfItConfirms(link, edition)
                                        || live.isWatched(members[i])
                                        || live.isWatched(members[j]))) {
                    return false;
                }
                marksRise |= edges.mark(edge) < ts
                        || (vouched && LinkFlags.afterLink(flags, edges.mark(edge), ts, Proof.SENDERS_WORD) != flags);
            }
        }
        return true;
    }
}
