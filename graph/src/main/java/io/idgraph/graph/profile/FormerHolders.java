package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * For each member, the earlier owners of its profile, and until when each held it. They tell whether a late link is from
 * before the member passed to another person. Most members have none. Only the seventh edition keeps them.
 *
 * <p>A member that has any is stored as its number, a zero byte, their count, and for each the holder's age and the time.
 */
public final class FormerHolders {
    /** Beyond these, the earliest give way to one that counts as gone for good. */
    public static final int PER_MEMBER_MAX = 4;

    /** No member has this age. */
    private static final long GONE = -1;

    /** Where one of the {@link FormerIds} has its distance, which is never 0. */
    private static final int MARKER = 0;

    /** An age and a time for each holder, the latest last. */
    final LongsByMember lists = new LongsByMember();

    FormerHolders() {}

    public boolean hasAny(int member) {
        return lists.of(member).length > 0;
    }

    /** Whether the member was held at this time, or later, by somebody who is not in its profile now. */
    public boolean hasLeftOneSince(Profile profile, int member, long ts) {
        long[] list = lists.of(member);
        for (int at = 0; at < list.length; at += 2) {
            if (ts <= list[at + 1]) {
                int holder = profile.memberAged(list[at]);
                if (holder == IdentifierList.ABSENT || !profile.has(holder)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** For all the profile's members that can pass on, which a login and an alias cannot. */
    public void addToAll(Profile profile, long holderAge, long ts) {
        long[] last = {};
        for (int member = profile.nextMember(0);
                member < profile.members().slots();
                member = profile.nextMember(member + 1)) {
            if (profile.age(member) != holderAge && !profile.isAlias(member) && !isLogin(profile, member)) {
                long[] list = with(profile, member, holderAge, ts);
                // The members of a large profile mostly get the same.
                last = Arrays.equals(list, last) ? last : list;
                lists.put(member, last);
            }
        }
    }

    public void add(Profile profile, int member, long holderAge, long ts) {
        lists.put(member, with(profile, member, holderAge, ts));
    }

    /** Takes those that come next in a record. */
    void restore(ByteReader in, int profileSize) {
        while (isAtOne(in)) {
            int member = ProfileRecord.readMember(in, profileSize);
            in.skip(1);
            int count = in.u8();
            if (count > PER_MEMBER_MAX) {
                throw new MalformedException("a profile record has too many former holders");
            }
            long[] list = new long[2 * count];
            Arrays.setAll(list, _ -> in.zigzag());
            lists.put(member, list);
        }
    }

    void writeTo(ByteWriter out, int from, int to, IntUnaryOperator numberOf) {
        for (int member = from; member < Math.min(to, lists.slots()); member++) {
            long[] list = lists.of(member);
            if (list.length > 0) {
                out.varint(numberOf.applyAsInt(member)).u8(MARKER).u8(list.length / 2);
                for (long number : list) {
                    out.zigzag(number);
                }
            }
        }
    }

    /** The time covers every link that has named the member, so that a resent one is known whatever the clocks said. */
    private long[] with(Profile profile, int member, long holderAge, long ts) {
        long[] before = lists.of(member);
        long[] list = new long[before.length + 2];
        long until = Math.max(ts, profile.seen(member));
        int end = 0;
        for (int at = 0; at < before.length; at += 2) {
            if (before[at] == holderAge) {
                until = Math.max(until, before[at + 1]);
            } else {
                list[end++] = before[at];
                list[end++] = before[at + 1];
            }
        }
        list[end++] = holderAge;
        list[end++] = until;
        if (end <= 2 * PER_MEMBER_MAX) {
            return end == list.length ? list : Arrays.copyOf(list, end);
        }
        list[2] = GONE;
        list[3] = Math.max(list[1], list[3]);
        return Arrays.copyOfRange(list, 2, end);
    }

    private static boolean isLogin(Profile profile, int member) {
        return profile.members().kind(member) == Kind.LOGIN;
    }

    private static boolean isAtOne(ByteReader in) {
        if (!in.hasMore()) {
            return false;
        }
        ByteReader ahead = in.fork();
        ahead.varint();
        return ahead.skipIf(MARKER);
    }
}
