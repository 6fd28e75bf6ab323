package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.slice.Owner;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Lapses;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.state.Sweep;
import io.idgraph.graph.state.Tidying.Chore;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Asks a slice, or the home's giants, what a sweep finds in the next few records of a range.
 *
 * @param end the end of the range of keys that the slice holds
 * @param due for each type, the time below which a seen time is due
 * @param seenAtUpgrade the seen time of members that have none
 */
public record SweepQuestion(Sweep sweep, long end, Horizons due, Horizons horizons, long seenAtUpgrade) {
    private static final int PROFILES_PER_QUESTION = 2048;
    /** Each of these may be a chore, and a tidying step cannot pause. */
    private static final int ENTRIES_PER_QUESTION = 512;

    private static final int MEMBERS_PER_QUESTION = 32_768;
    private static final int DUE_PER_GIANT = 2048;

    /**
     * What was found.
     *
     * @param held the pairs that may have lost an end
     */
    public record Findings(long nextKey, int records, List<Identifier> due, List<Chore> chores, List<Hold> held) {
        static Findings read(ByteReader in) {
            return new Findings(
                    in.varint(),
                    in.smallVarint(),
                    in.list(Identifier::read),
                    in.list(Chore::read),
                    in.list(Hold::read));
        }

        void writeTo(ByteWriter out) {
            out.varint(nextKey)
                    .varint(records)
                    .list(due, Identifier::writeTo)
                    .list(chores, Chore::writeTo)
                    .list(held, Hold::writeTo);
        }
    }

    public void ask(Rounds rounds, int shard, Consumer<Findings> taker) {
        ByteWriter out = rounds.ask(shard, ReadOp.SWEEP, (in, _) -> taker.accept(Findings.read(in)));
        sweep.writeTo(out);
        horizons.writeTo(due.writeTo(out.varint(end))).zigzag(seenAtUpgrade);
    }

    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        new SweepQuestion(Sweep.read(in), in.varint(), Horizons.read(in), Horizons.read(in), in.zigzag())
                .search(slice)
                .writeTo(out);
    }

    private Findings search(Slice slice) {
        Table table = sweep.stage().table();
        LongList keys = new LongArrayList();
        long next = Math.min(
                end,
                slice.walk(
                        table,
                        sweep.nextKey(),
                        table == Table.PROFILES ? PROFILES_PER_QUESTION : ENTRIES_PER_QUESTION,
                        keys::add));
        keys.removeIf((long key) -> key >= end);
        Findings found = new Findings(next, keys.size(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        if (table == Table.PROFILES) {
            return findDue(slice, keys, found);
        }
        keys.forEach((long key) -> {
            if (table == Table.IDS) {
                Owner owner = Objects.requireNonNull(slice.owner(slice.keys().idCounterOf(key)));
                found.chores.add(new Chore(
                        table, key, new ByteWriter().add(owner::writeTo).toBytes()));
            } else {
                slice.forEachEntry(table, key, (name, value) -> judge(new Chore(table, key, name), value, found));
            }
        });
        return found;
    }

    /** A giant with too many to list sends the stage back to its start, since it may fall into new giants. */
    private Findings findDue(Slice slice, LongList keys, Findings found) {
        ProfileReader reader = new ProfileReader();
        Profile spare = new Profile(slice.keys());
        long[] ahead = new long[Slice.TOUCH_KEYS];
        int members = 0;
        for (int i = 0; i < keys.size(); i++) {
            if (members > MEMBERS_PER_QUESTION || found.due.size() >= DUE_PER_GIANT) {
                return new Findings(keys.getLong(i), PROFILES_PER_QUESTION, found.due, found.chores, found.held);
            }
            if (i % ahead.length == 0) {
                int count = Math.min(ahead.length, keys.size() - i);
                keys.getElements(i, ahead, 0, count);
                slice.touch(Table.PROFILES, ahead, count);
            }
            reader.peek(slice, keys.getLong(i));
            if (reader.live() == null && PackedProfile.wereAllSeenFrom(reader.packed(), due.highest())) {
                continue;
            }
            Profile profile = reader.unpack(spare);
            members += profile.members().slots();
            if (!addDue(profile, found.due)) {
                return new Findings(0, PROFILES_PER_QUESTION, found.due, found.chores, found.held);
            }
        }
        return found;
    }

    /** Returns whether it has added all. The newest come first, so that a giant need not keep finding a new owner. */
    private boolean addDue(Profile profile, List<Identifier> found) {
        IdentifierList members = profile.members();
        int most = found.size() + DUE_PER_GIANT;
        for (int member = members.slots() - 1; member >= 0; member--) {
            long seen = profile.hasSeen() ? profile.seen(member) : seenAtUpgrade;
            if (!members.isHole(member) && due.areAbove(seen, members.array(), members.offset(member))) {
                if (found.size() == most) {
                    return false;
                }
                found.add(members.get(member));
            }
        }
        return true;
    }

    private void judge(Chore entry, byte[] value, Findings found) {
        byte[] name = entry.nameBytes();
        boolean isSpeltPair = entry.table() == Table.PAIRS && !Fingerprint.isAt(name, 0);
        Hold hold = isSpeltPair ? PairRecord.hold(name, value) : null;
        if (Lapses.hasLapsed(entry.table(), name, value, horizons) || (isSpeltPair && hold == null)) {
            found.chores.add(entry);
        } else if (hold != null && sweep.owed().deadPairs()) {
            found.held.add(hold);
        }
    }
}
