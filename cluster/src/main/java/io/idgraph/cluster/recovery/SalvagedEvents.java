package io.idgraph.cluster.recovery;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Trust;
import io.idgraph.graph.rules.Statement;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Blocklist;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** One page of the events that would make a tenant's records again. */
final class SalvagedEvents {
    static final int EVENTS_PER_PAGE = 500;
    private static final int KEYS_PER_STEP = 64;
    /** A page of a table that yields nothing must still end soon. */
    private static final int STEPS_PER_PAGE = 64;

    /** The ordinal is sent. */
    enum Part {
        BLOCKS,
        RETRACTIONS,
        PROFILES,
        GIANTS,
        HOLDS,
        /** The held pairs as their ends' profiles list them, for those whose own records are lost. */
        HELD_PARTNERS
    }

    /** A page may end within a profile, and even among the pairs of one member. */
    record Cursor(long key, int member, int pair) {
        static final Cursor START = at(0);

        static Cursor at(long key) {
            return new Cursor(key, 0, 0);
        }

        static Cursor read(ByteReader in) {
            return new Cursor(in.varint(), in.smallVarint(), in.smallVarint());
        }

        boolean isEnd() {
            return key >= Keys.END;
        }

        ByteWriter writeTo(ByteWriter out) {
            return out.varint(key).varint(member).varint(pair);
        }
    }

    private final List<Event> events = new ArrayList<>();
    private Cursor cursor;

    SalvagedEvents(Cursor from) {
        cursor = from;
    }

    List<Event> events() {
        return events;
    }

    Cursor next() {
        return cursor;
    }

    void addNothingMore() {
        cursor = Cursor.at(Keys.END);
    }

    /** They are dated now, so that no unblock which is sent again lifts one. A rejoin needs those that were lifted too. */
    void addBlocks(Blocklist list, long now) {
        Set<Identifier> suspects = Set.copyOf(list.suspects(list.size()));
        int number = cursor.member();
        for (; number < list.size() && !isFull(); number++) {
            Identifier listed = list.get(number);
            if (list.isBlocked(listed) || (!list.maySuspect(listed) && !suspects.contains(listed))) {
                events.add(new Statement.OfBlock(list.lastBlockOf(listed), list.mayBeACustomers(listed))
                        .about(listed, now));
                if (!list.isBlocked(listed)) {
                    addOperation(Op.UNBLOCK, now, List.of(listed));
                }
            }
        }
        cursor = new Cursor(number < list.size() ? 0 : Keys.END, number, 0);
    }

    void addPairs(Slice slice, Part part) {
        for (int step = 0; step < STEPS_PER_PAGE && !isFull() && !cursor.isEnd(); step++) {
            cursor = Cursor.at(slice.walkPairs(cursor.key(), KEYS_PER_STEP, (_, name, value) -> {
                var ends = new ByteReader(name);
                addPair(List.of(Identifier.read(ends), Identifier.read(ends)), PairRecord.of(value), part);
            }));
        }
    }

    void addProfiles(Slice slice) {
        walkProfiles(slice, this::addRestOf);
    }

    void addHeldPartners(Slice slice) {
        walkProfiles(slice, this::addRestOfLists);
    }

    private void walkProfiles(Slice slice, Predicate<Profile> addRest) {
        var reader = new ProfileReader();
        var spare = new Profile(slice.keys());
        for (int step = 0; step < STEPS_PER_PAGE && !isFull() && !cursor.isEnd(); step++) {
            List<Long> keys = new ArrayList<>();
            long end = slice.walk(Table.PROFILES, cursor.key(), KEYS_PER_STEP, keys::add);
            for (long key : keys) {
                cursor = key == cursor.key() ? cursor : Cursor.at(key);
                reader.peek(slice, key);
                if (!addRest.test(reader.unpack(spare))) {
                    return;
                }
            }
            cursor = Cursor.at(end);
        }
    }

    /** Returns false if the page is full first. Each member ends with an event of its own, in case its pairs are left out. */
    private boolean addRestOf(Profile profile) {
        IdentifierList members = profile.members();
        Neighbours neighbours = profile.edges().neighbours();
        int pair = cursor.pair();
        for (int member = cursor.member(); member < members.slots(); member++, pair = 0) {
            for (; !members.isHole(member) && pair <= neighbours.degree(member); pair++) {
                if (isFull()) {
                    cursor = new Cursor(cursor.key(), member, pair);
                    return false;
                }
                if (pair == neighbours.degree(member)) {
                    addLink(profile.hasSeen() ? profile.seen(member) : Marks.NONE, List.of(members.get(member)));
                } else if (neighbours.neighbour(member, pair) > member) {
                    addLink(
                            profile.edges().mark(neighbours.edge(member, pair)),
                            List.of(members.get(member), members.get(neighbours.neighbour(member, pair))));
                }
            }
        }
        return true;
    }

    private boolean addRestOfLists(Profile profile) {
        IdentifierList members = profile.members();
        for (int member = cursor.member(); profile.hasSeen() && member < members.slots(); member++) {
            if (isFull()) {
                cursor = new Cursor(cursor.key(), member, 0);
                return false;
            }
            UnlinkedPairs unlinked =
                    members.isHole(member) ? null : profile.holds().of(member);
            if (unlinked != null) {
                addList(members.get(member), profile.seen(member), profile.version(), unlinked);
            }
        }
        return true;
    }

    /**
     * A list has no marks, reasons or blocks. No link that named its member is newer than the time at which that was last
     * seen. A profile's version is the position of the block that cut it, unless it has changed since.
     */
    private void addList(Identifier member, long seen, long version, UnlinkedPairs list) {
        List<Identifier> cut = Objects.requireNonNullElse(list.cutPartners(), List.of());
        List<Identifier> reserved = Objects.requireNonNullElse(list.reservedPartners(), List.of());
        for (Identifier partner : Objects.requireNonNullElse(list.heldPartners(), List.<Identifier>of())) {
            PairRecord record = cut.contains(partner)
                    ? PairRecord.cut(seen, version, true)
                    : PairRecord.NEVER_SEEN.heldAgain(
                            HoldReason.SHARED, seen, Trust.PLAIN, 0, reserved.contains(partner));
            events.add(new Statement.OfHold(record).about(List.of(member, partner)));
        }
    }

    private void addPair(List<Identifier> ends, PairRecord pair, Part part) {
        if (part == Part.HOLDS && pair.isHeld()) {
            events.add(new Statement.OfHold(pair).about(ends));
        } else if (part == Part.RETRACTIONS && !pair.isHeld()) {
            addOperation(Op.UNLINK, pair.mark(), ends);
        }
    }

    private void addLink(long mark, List<Identifier> identifiers) {
        events.add(link(mark, identifiers));
    }

    /** A pair that was released before releases had times has no mark, and only a time above that links it. */
    static Event link(long mark, List<Identifier> identifiers) {
        return new Event(Op.LINK, null, Math.max(mark, Marks.NONE + 1), identifiers);
    }

    private void addOperation(Op op, long ts, List<Identifier> identifiers) {
        events.add(operation(op, ts, identifiers));
    }

    /** Two slices may give one pair different marks, and the second must not pass for a duplicate. */
    static Event operation(Op op, long ts, List<Identifier> identifiers) {
        return new Event(op, "salvage:" + ts, ts, identifiers);
    }

    /** Retracts a pair that is meant to be held, and would not be. Its ID tells it from a true retraction. */
    static Event inPlaceOfHold(long mark, List<Identifier> pair) {
        return new Event(Op.UNLINK, "salvage-held:" + mark, mark, pair);
    }

    private boolean isFull() {
        return events.size() >= EVENTS_PER_PAGE;
    }
}
