package io.idgraph.graph.query;

import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Sightings;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** One page of a walk over all profiles, for the members that were last seen before their type's time. */
public final class DueMembers {
    private static final int PROFILES_PER_PAGE = 2048;
    private static final int PROFILES_PER_STEP = 256;
    private static final int NAMED_PER_PAGE = 512;
    private static final int NAMED_PER_PROFILE = 2048;

    /**
     * Where a walk goes on. A profile that is too large for one page is taken youngest first, so that the hub which
     * holds it together goes last.
     *
     * @param belowAge the members of the profile with this key that are this old or younger have been looked at
     */
    public record Place(long key, long belowAge) {
        public static final Place START = at(0);

        public static Place at(long key) {
            return new Place(key, Long.MAX_VALUE);
        }

        static Place read(ByteReader in) {
            return new Place(in.varint(), in.varint());
        }

        ByteWriter writeTo(ByteWriter out) {
            return out.varint(key).varint(belowAge);
        }
    }

    private final List<List<HeldPartners>> byProfile = new ArrayList<>();
    private Place next;

    /** Walks the giants, or else the slices. The page is filled once they have answered. */
    public DueMembers(Rounds rounds, boolean giants, Place from, Horizons times, long seenBeforeUpgrade) {
        next = from;
        int shard = giants ? Placement.HOME : rounds.placement.shardOfKey(from.key);
        ByteWriter question = rounds.ask(shard, ReadOp.DUE_MEMBERS, (in, _) -> {
            while (in.bool()) {
                byProfile.add(in.list(HeldPartners::read));
            }
            next = Place.read(in);
        });
        from.writeTo(question).varint(giants ? Keys.END : rounds.endOfRange(from.key));
        times.writeTo(question.zigzag(seenBeforeUpgrade));
    }

    public List<List<HeldPartners>> byProfile() {
        return byProfile;
    }

    /** Its key is {@link Keys#END} after the last page. */
    public Place next() {
        return next;
    }

    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        Place from = Place.read(in);
        long end = Math.min(in.varint(), Keys.END);
        Place next = new Walk(slice, in.zigzag(), Horizons.read(in), out).run(from, end);
        next.writeTo(out.bool(false));
    }

    /** The side of the slice. */
    private static final class Walk {
        private final Slice slice;
        private final long seenBeforeUpgrade;
        private final Horizons times;
        private final ByteWriter out;
        private final ProfileReader reader = new ProfileReader();
        private final Profile spare;
        private int room = NAMED_PER_PAGE;
        private long membersLeft = 8L * PROFILES_PER_PAGE;

        Walk(Slice slice, long seenBeforeUpgrade, Horizons times, ByteWriter out) {
            this.slice = slice;
            this.seenBeforeUpgrade = seenBeforeUpgrade;
            this.times = times;
            this.out = out;
            spare = new Profile(slice.keys());
        }

        Place run(Place from, long end) {
            LongArrayList keys = new LongArrayList();
            long cursor = from.key;
            for (int seen = 0; cursor < end && seen < PROFILES_PER_PAGE; seen += PROFILES_PER_STEP) {
                keys.clear();
                cursor = slice.walk(Table.PROFILES, cursor, PROFILES_PER_STEP, keys::add);
                for (int i = 0; i < keys.size() && keys.getLong(i) < end; i++) {
                    long key = keys.getLong(i);
                    if (room <= 0 || membersLeft <= 0) {
                        return Place.at(key);
                    }
                    reader.peek(slice, key);
                    long stoppedAt = write(reader.unpack(spare), key == from.key ? from.belowAge : Long.MAX_VALUE);
                    if (stoppedAt > 0) {
                        return new Place(key, stoppedAt);
                    }
                }
            }
            return Place.at(Math.min(cursor, end));
        }

        /** Takes a twin's members too. Returns the age of the last one written if others are left, and else 0. */
        private long write(Profile profile, long belowAge) {
            IntArrayList due = new IntArrayList(0);
            for (int member = 0; member < profile.members().slots(); member++) {
                if (!profile.members().isHole(member) && profile.age(member) < belowAge && isDue(profile, member)) {
                    due.add(member);
                }
            }
            membersLeft -= profile.members().size();
            if (due.isEmpty()) {
                return 0;
            }
            due.unstableSort((int a, int b) -> Long.compare(profile.age(b), profile.age(a)));
            // A piece that splits off may land behind the walk, so a profile is not cut short for want of room alone.
            int named = 0;
            int taken = 0;
            while (taken < due.size() && named < NAMED_PER_PROFILE) {
                named += 1 + profile.holds().of(due.getInt(taken++)).listed().size();
            }
            room -= named;
            out.bool(true).list(due.subList(0, taken), (member, to) -> HeldPartners.write(profile, member, to));
            return taken < due.size() ? profile.age(due.getInt(taken - 1)) : 0;
        }

        private boolean isDue(Profile profile, int member) {
            long time = times.of(profile.members().array(), profile.members().offset(member));
            return profile.hasSeen() ? Sightings.isLastSeenBefore(profile, member, time) : seenBeforeUpgrade < time;
        }
    }
}
