package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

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
        return holdersLeftSince(profile, member, ts).findAny().isPresent();
    }

    /** Whether its profile also has a member that such a holder never had. */
    public boolean hasMetNewcomerSince(Profile profile, int member, long ts) {
        return holdersLeftSince(profile, member, ts)
                .anyMatch(holder -> IntStream.range(0, profile.members().slots())
                        .anyMatch(other ->
                                profile.has(other) && !profile.isAlias(other) && untilOf(other, holder) == Marks.NONE));
    }

    /** For a profile that is about to get a stronger owner. A login notes itself, to know later who came with it. */
    public void noteMerge(Profile profile, int owner, long ts) {
        addToAll(
                profile,
                profile.age(owner),
                ts,
                member -> member == owner ? isLogin(profile, owner) : mayPassOn(profile, member));
    }

    /** For a piece that has lost its holder. What has been with its owner's login since before their merge has not changed hands. */
    public void noteParting(Profile piece, long holderAge, int owner, long ts) {
        long ownerAge = piece.age(owner);
        long mergedAt = isLogin(piece, owner) ? untilOf(owner, ownerAge) : Marks.NONE;
        addToAll(
                piece,
                holderAge,
                ts,
                member -> mayPassOn(piece, member) && (mergedAt == Marks.NONE || untilOf(member, ownerAge) < mergedAt));
    }

    private void addToAll(Profile profile, long holderAge, long ts, IntPredicate isMeant) {
        long[] last = {};
        for (int member = profile.nextMember(0);
                member < profile.members().slots();
                member = profile.nextMember(member + 1)) {
            if (isMeant.test(member)) {
                long[] list = with(profile, member, holderAge, ts);
                // The members of a large profile mostly get the same.
                last = Arrays.equals(list, last) ? last : list;
                lists.put(member, last);
            }
        }
    }

    private LongStream holdersLeftSince(Profile profile, int member, long ts) {
        long[] list = lists.of(member);
        return IntStream.range(0, list.length / 2)
                .filter(entry -> ts <= list[2 * entry + 1])
                .mapToLong(entry -> list[2 * entry])
                .filter(age -> {
                    int holder = profile.memberAged(age);
                    return holder == IdentifierList.ABSENT || !profile.has(holder);
                });
    }

    /** {@link Marks#NONE} if that holder never had the member. */
    private long untilOf(int member, long holderAge) {
        long[] list = lists.of(member);
        for (int at = 0; at < list.length; at += 2) {
            if (list[at] == holderAge) {
                return list[at + 1];
            }
        }
        return Marks.NONE;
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

    private static boolean mayPassOn(Profile profile, int member) {
        return !profile.isAlias(member) && !isLogin(profile, member);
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
