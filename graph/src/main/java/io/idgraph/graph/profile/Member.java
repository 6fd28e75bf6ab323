package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What the rules ask about one member when they judge a pair.
 *
 * @param history see {@link History}
 * @param intactSince see {@link Partners.Count#INTACT_SINCE}
 * @param hasCutEmail whether a block has cut its pair with an email
 */
public record Member(long age, long history, long intactSince, boolean hasCutEmail) {
    public static final Member NOBODY = new Member(-1, History.BLANK, 0, false);

    /** Set by {@link #personOf} for an introduction that has been undone. No person's history has this bit. */
    public static final long MATCH_HAS_LEFT = 1 << 6;

    public static Member in(Profile profile, int member) {
        long history = profile.hasHistories() ? profile.history(member) : FormerHistory.of(profile, member, false);
        Partners partners = profile.holds().of(member);
        return new Member(
                profile.age(member),
                history,
                partners.get(Partners.Count.INTACT_SINCE),
                partners.get(Partners.Count.CUT_EMAILS) > 0);
    }

    /** The oldest login, else the oldest email, else {@link #NOBODY}. */
    public static Member personOf(Profile profile) {
        int person = profile.seniors().oldest(profile.count(Kind.LOGIN) > 0 ? Seniors.Role.LOGIN : Seniors.Role.EMAIL);
        if (person == IdentifierList.ABSENT) {
            return NOBODY;
        }
        Member found = in(profile, person);
        return found.is(History.INTRODUCED) && !found.hasMatchIn(profile)
                ? new Member(found.age, found.history | MATCH_HAS_LEFT, found.intactSince, found.hasCutEmail)
                : found;
    }

    /** The oldest phone, else {@link #NOBODY}. */
    public static Member phoneOf(Profile profile) {
        int phone = profile.seniors().oldest(Seniors.Role.PHONE);
        return phone == IdentifierList.ABSENT ? NOBODY : in(profile, phone);
    }

    /** Whether it is a login whose match is an email of this profile. That is nearly always the oldest. */
    private boolean hasMatchIn(Profile profile) {
        int emails = profile.count(Kind.LOGIN) == 0 ? 0 : profile.count(Kind.EMAIL);
        IntPredicate isMatch = member -> profile.has(member) && History.isMatchOf(history, profile.age(member));
        return (emails > 0 && isMatch.test(profile.seniors().oldest(Seniors.Role.EMAIL)))
                || (emails > 1 && IntStream.range(0, profile.members().slots()).anyMatch(isMatch));
    }

    public boolean is(long flag) {
        return History.is(history, flag);
    }

    public int everPaired(Kind kind) {
        return History.everPaired(history, kind);
    }

    public boolean isMatchedWith(Member other) {
        return History.isMatchOf(history, other.age);
    }

    public static Member read(ByteReader in) {
        return new Member(in.zigzag(), in.i64(), in.varint(), in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.zigzag(age).i64(history).varint(intactSince).bool(hasCutEmail);
    }
}
