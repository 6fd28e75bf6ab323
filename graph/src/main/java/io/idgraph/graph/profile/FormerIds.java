package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The IDs that redirect to each member, so that their records can be freed when it is removed. Most members have none. */
public final class FormerIds {
    /** A member that is cut off and joined again and again must not swell its profile. Further IDs keep their records. */
    private static final int PER_MEMBER_MAX = 32;

    final LongsByMember lists = new LongsByMember();

    FormerIds() {}

    public long[] of(int member) {
        return lists.of(member);
    }

    /** Twins share one table, so this takes the profile whose members are meant. */
    public LongList ofAll(Profile profile) {
        return ofRange(profile, 0, lists.slots());
    }

    LongList ofRange(Profile profile, int firstMember, int endMember) {
        var ids = new LongArrayList(0);
        for (int member = firstMember; member < Math.min(endMember, lists.slots()); member++) {
            if (of(member).length > 0 && profile.has(member)) {
                ids.addElements(ids.size(), of(member));
            }
        }
        return ids;
    }

    public void add(int member, long id) {
        long[] before = of(member);
        if (before.length < PER_MEMBER_MAX) {
            long[] ids = Arrays.copyOf(before, before.length + 1);
            ids[before.length] = id;
            lists.put(member, ids);
        }
    }

    /** Takes the rest of a record: for each ID, its member's number and its distance from the profile's own ID. */
    void restore(ByteReader in, int profileSize, long profileId) {
        while (in.hasMore()) {
            // One array for each member, since a profile is unpacked for every event that changes it.
            int member = ProfileRecord.readMember(in, profileSize);
            int first = of(member).length;
            long[] ids = Arrays.copyOf(of(member), first + countOf(member, in.fork()));
            ids[first] = profileId + in.zigzag();
            for (int i = first + 1; i < ids.length; i++) {
                in.varint();
                ids[i] = profileId + in.zigzag();
            }
            lists.put(member, ids.length > PER_MEMBER_MAX ? Arrays.copyOf(ids, PER_MEMBER_MAX) : ids);
        }
    }

    /** How many of the member's IDs come in a row, from the one that the reader is at. */
    private static int countOf(int member, ByteReader ahead) {
        int count = 0;
        do {
            ahead.zigzag();
            count++;
        } while (ahead.hasMore() && ahead.varint() == member);
        return count;
    }

    void writeTo(ByteWriter out, int from, int to, IntUnaryOperator numberOf, long profileId) {
        for (int member = from; member < Math.min(to, lists.slots()); member++) {
            for (long id : of(member)) {
                out.varint(numberOf.applyAsInt(member)).zigzag(id - profileId);
            }
        }
    }
}
