package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Work;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.PackedEditor;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Counters;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.TopList;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Applies the new links to which no rule can object, without unpacking a profile. Such a <i>plain</i> link makes a profile,
 * or gives the profile of its first identifier new browsers, a first email or a first phone. One of its browsers may have
 * been alone until now. Nobody in it has met a second login, email or phone, or has been held, cut, blocked or erased.
 *
 * <p>It writes the very bytes that {@link Linker} would, and changes nothing unless the link is plain. A new rule must
 * therefore make the links that it affects not plain. {@code PlainLinksTest} compares the two. See journal/plain-links.md.
 */
final class PlainLinks {
    private static final int NONE = -1;
    private static final int PAIRS_MAX = Event.IDENTIFIERS_MAX * (Event.IDENTIFIERS_MAX - 1) / 2;

    private final Changes.Writer changes;
    private final Effects.Writer effects;
    private final PackedEditor profile = new PackedEditor();
    private final PackedEditor loner = new PackedEditor();
    private final ByteWriter stored = new ByteWriter(256);
    private final ByteWriter lonersRecord = new ByteWriter();
    private final ByteWriter written = new ByteWriter(256);
    private final LongArrayList candidates = new LongArrayList();
    private final LongArrayList formerIds = new LongArrayList();

    // By the identifiers' places in the link.
    private final Kind[] kinds = new Kind[Event.IDENTIFIERS_MAX];
    private final long[] handles = new long[Event.IDENTIFIERS_MAX];
    private final int[] members = new int[Event.IDENTIFIERS_MAX];

    /** For each new pair a byte each: its ends' places, and how many partners they have with it. */
    private final int[] newPairs = new int[PAIRS_MAX];

    private int newPairCount;

    /** Of the profile that takes in the others, or {@link Slice#NO_HANDLE} until it is made. */
    private long handle;

    /** The place of the browser that was alone in another profile than the first identifier, or {@link #NONE}. */
    private int lone;

    private int sizeBefore;
    private int born;

    PlainLinks(Changes.Writer changes, Effects.Writer effects) {
        this.changes = changes;
        this.effects = effects;
    }

    /** Returns the handle of the link's profile, or {@link Slice#NO_HANDLE} if it is not plain. Nothing may be left out of it. */
    long apply(Home home, Slice slice, EventCursor link, long[] keys, Work work) {
        boolean isPlain = home.edition().isAtLeast(Edition.SIXTH)
                && Repeats.mayBeOne(link)
                && PackedProfile.holdsMark(link.ts())
                && findEnds(home, slice, link, keys)
                && openProfiles(slice, link)
                && gatherMembers(home, link)
                && linkPairs(home, slice, link, keys)
                && isWithinLimits(home);
        if (!isPlain) {
            return Slice.NO_HANDLE;
        }
        int changeBytes = changes.byteSize();
        notePairs(home, link);
        save(home, slice, link, keys);
        effects.add(home.position(), link);
        work.addBytes(changes.byteSize() - changeBytes);
        return handle;
    }

    /** For the link that was applied last: the members that it names, as a set. */
    long membersOf(EventCursor link) {
        long set = 0;
        for (int i = 0; i < link.identifierCount(); i++) {
            set |= 1L << members[i];
        }
        return set;
    }

    private boolean findEnds(Home home, Slice slice, EventCursor link, long[] keys) {
        byte[] array = link.array();
        lone = NONE;
        for (int i = 0; i < link.identifierCount(); i++) {
            int offset = link.identifierOffset(i);
            kinds[i] = PackedIdentifier.kind(array, offset);
            int found = slice.candidates(keys[i], candidates);
            handles[i] = found == 0 ? Slice.NO_HANDLE : candidates.getLong(0);
            if (kinds[i] == Kind.OTHER
                    || found > 1
                    || home.blocklist().lists(keys[i], array, offset, link.identifierLength(i))
                    || (home.mayRemove() && mayHaveBeenRemoved(home, keys[i], array, offset))) {
                return false;
            }
            if (found == 1 && handles[i] != handles[0]) {
                if (lone != NONE || kinds[i].isPersonal() || !kinds[0].isPersonal()) {
                    return false;
                }
                lone = i;
            }
        }
        return true;
    }

    private static boolean mayHaveBeenRemoved(Home home, long key, byte[] array, int offset) {
        return new UsedBeforeExpiry(home).mayInclude(key) || home.erasures().floorOf(array, offset) != null;
    }

    /** A lone browser's profile takes in a link's new identifiers, and is itself taken in by any other. */
    private boolean openProfiles(Slice slice, EventCursor link) {
        boolean growsLoner = lone != NONE && handles[0] == Slice.NO_HANDLE;
        handle = handles[growsLoner ? lone : 0];
        if (handle == Slice.NO_HANDLE) {
            profile.openEmpty();
        } else if (!open(slice, handle, stored, profile)) {
            return false;
        }
        sizeBefore = profile.size();
        return lone == NONE
                || (growsLoner
                        ? isAlone(profile, link)
                        : open(slice, handles[lone], lonersRecord, loner) && isAlone(loner, link));
    }

    /** A giant is not in the slice. */
    private static boolean open(Slice slice, long handle, ByteWriter copy, PackedEditor editor) {
        long key = slice.keys().profile(handle);
        return slice.liveProfileAt(key) == null
                && slice.readProfileAt(key, copy)
                && editor.open(copy.array(), copy.size());
    }

    private boolean isAlone(PackedEditor browser, EventCursor link) {
        return browser.size() == 1
                && browser.history(0) == History.BLANK
                && !browser.hasFormerIds()
                && browser.indexOf(link.array(), link.identifierOffset(lone), link.identifierLength(lone)) == 0;
    }

    /** Finds or adds each identifier, and raises the marks among those that it finds. */
    private boolean gatherMembers(Home home, EventCursor link) {
        int count = link.identifierCount();
        long history = 0;
        for (int member = 0; member < sizeBefore; member++) {
            history |= profile.history(member);
        }
        int bytes = link.identifierOffset(count) - link.identifierOffset(0);
        if (History.hasFlags(history) || !profile.hasRoomFor(count, count * (count - 1) / 2, bytes)) {
            return false;
        }
        born = 0;
        long found = 0;
        for (int i = 0; i < count; i++) {
            if (handles[i] == handle && sizeBefore > 0) {
                members[i] = profile.indexOf(link.array(), link.identifierOffset(i), link.identifierLength(i));
                if (members[i] == IdentifierList.ABSENT) {
                    return false;
                }
                found |= 1L << members[i];
            } else if (kinds[i].isPersonal()
                    && (profile.count(kinds[i]) > 0 || History.everPaired(history, kinds[i]) > 0)) {
                return false;
            } else {
                members[i] = add(home, link, i);
            }
        }
        return found == 0 || raiseMarks(home, link, found);
    }

    private int add(Home home, EventCursor link, int place) {
        int offset = link.identifierOffset(place);
        int length = link.identifierLength(place);
        if (place != lone) {
            return profile.add(link.array(), offset, length, home.counters().identifiers + born++, link.ts());
        }
        int member = profile.add(link.array(), offset, length, loner.age(0), Math.max(loner.seen(0), link.ts()));
        profile.addFormerId(loner.id());
        return member;
    }

    private boolean raiseMarks(Home home, EventCursor link, long found) {
        boolean vouched = link.is(Flags.CONFIRMED);
        if (profile.needsRules(found, link.ts(), vouched)) {
            return false;
        }
        profile.raiseMarks(found, link.ts(), home.edition().proofOf(vouched));
        return true;
    }

    private boolean linkPairs(Home home, Slice slice, EventCursor link, long[] keys) {
        int flags = link.is(Flags.CONFIRMED) ? LinkFlags.CONFIRMED : LinkFlags.NONE;
        boolean mayBeRetracted = home.mayRemove() || !home.earlyRetractions().isEmpty();
        newPairCount = 0;
        for (int i = 0; i < link.identifierCount(); i++) {
            for (int j = i + 1; j < link.identifierCount(); j++) {
                if (profile.areLinked(members[i], members[j])) {
                    continue;
                }
                if ((i == 0 && !mayJoin(home.limits(), link, j))
                        || (mayBeRetracted
                                && slice.contains(Table.PAIRS, slice.keys().pair(keys[i], keys[j])))
                        || !countPartners(i, j)) {
                    return false;
                }
                profile.link(members[i], members[j], link.ts(), flags);
                int degrees = profile.degree(members[i]) << Byte.SIZE | profile.degree(members[j]);
                newPairs[newPairCount++] = (i << Byte.SIZE | j) << Short.SIZE | degrees;
            }
        }
        return newPairCount > 0 || profile.size() > sizeBefore;
    }

    /** The first identifier must bring this one in, and be at least as strong. Else the pair may be doubted or shared. */
    private boolean mayJoin(Limits limits, EventCursor link, int place) {
        return (members[place] >= sizeBefore || place == lone)
                && !limits.levelOf(link.array(), link.identifierOffset(place))
                        .isAbove(limits.levelOf(link.array(), link.identifierOffset(0)));
    }

    /** Returns false if either end has now met two of a kind. */
    private boolean countPartners(int i, int j) {
        long first = historyAfterMeeting(i, j);
        long second = historyAfterMeeting(j, i);
        if (kinds[i] == Kind.LOGIN && kinds[j].isContact()) {
            first = kinds[j] == Kind.EMAIL ? History.withMatch(first, profile.age(members[j])) : first;
            second = History.withMatch(second, profile.age(members[i]));
        }
        profile.setHistory(members[i], first);
        profile.setHistory(members[j], second);
        return !History.hasMetTwoOfAKind(first | second);
    }

    private long historyAfterMeeting(int own, int other) {
        long history = profile.history(members[own]);
        return kinds[other].isPersonal() ? History.withPartners(history, kinds[other], 1) : history;
    }

    private boolean isWithinLimits(Home home) {
        return profile.count(Kind.LOGIN) <= 1
                && profile.size() <= home.giantLine().size()
                && home.limits().ranking().isUsualFor(profile.count(Kind.OTHER) > 0)
                && home.limits().allow(profile);
    }

    private void notePairs(Home home, EventCursor link) {
        for (int pair = 0; pair < newPairCount; pair++) {
            int packed = newPairs[pair];
            int i = packed >>> (Short.SIZE + Byte.SIZE);
            int j = packed >>> Short.SIZE & 0xFF;
            listAsHub(home.busiestHubs(), link, i, packed >>> Byte.SIZE & 0xFF);
            listAsHub(home.busiestHubs(), link, j, packed & 0xFF);
            effects.note(Effects.Kind.LINKED, i, j);
            if (i > 0) {
                effects.note(Effects.Kind.WITHIN, i, j);
            } else if (kinds[i] == Kind.PHONE || kinds[j] == Kind.PHONE) {
                home.sharedRates().note(Kind.PHONE.type(), false);
            }
        }
    }

    private void listAsHub(TopList hubs, EventCursor link, int place, int partners) {
        if (hubs.admits(partners)) {
            hubs.put(profile.age(members[place]), partners, link.array(), link.identifierOffset(place));
        }
    }

    private void save(Home home, Slice slice, EventCursor link, long[] keys) {
        Counters counters = home.counters();
        boolean isNew = handle == Slice.NO_HANDLE;
        boolean mergesLoner = lone != NONE && handles[lone] != handle;
        if (mergesLoner) {
            slice.deleteProfile(handles[lone]);
            slice.moveInIndex(keys[lone], handles[lone], handle);
        }
        counters.identifiers += born;
        counters.profiles += (isNew ? 1 : 0) - (mergesLoner ? 1 : 0);
        handle = isNew ? counters.newHandle(false) : handle;
        long id = isNew ? counters.newId() : profile.id();
        if (members[0] >= sizeBefore) {
            slice.putId(id, keys[0], profile.age(members[0]));
        }
        int gained = profile.size() - sizeBefore;
        written.resize(0);
        profile.writeTo(written, id, gained > 0 ? home.position() : profile.version());
        slice.putProfile(handle, written.array(), 0, written.size());
        home.giantLine().noteSent(profile.size());
        if (gained > 0) {
            listAsLarge(home.largestProfiles(), link, id);
            noteChange(home.position(), id, gained, mergesLoner);
        }
        for (int i = 0; i < link.identifierCount(); i++) {
            if (handles[i] == Slice.NO_HANDLE) {
                slice.addToIndex(keys[i], handle);
            }
        }
    }

    private void listAsLarge(TopList largest, EventCursor link, long id) {
        largest.remove(id, sizeBefore);
        if (!largest.admits(profile.size())) {
            return;
        }
        if (members[0] >= sizeBefore) {
            largest.put(id, profile.size(), link.array(), link.identifierOffset(0));
        } else {
            largest.put(id, profile.size(), stored.array(), profile.offset(profile.owner()));
        }
    }

    private void noteChange(long position, long id, int gained, boolean mergesLoner) {
        if (sizeBefore == 0) {
            changes.created(position, id, gained, profile.addedIdentifiers());
            return;
        }
        formerIds.clear();
        formerIds.add(id);
        if (mergesLoner) {
            formerIds.add(loner.id());
        }
        changes.grownOrMerged(position, formerIds, id, gained, profile.addedIdentifiers(), List.of());
    }
}
