package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.Seniors.Role;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * Whose claim to a profile's emails and phones, or to a lone alias, came first and still stands. A profile with a login is
 * that login's already.
 *
 * @param holder who had them until a block or a hold: a {@linkplain #nameOf name}, {@link #NOBODY} or {@link #SEVERAL}
 * @param best the holder, or else the first login in line
 * @param awaitsAPhone whether it has no phone, and a block has cut its email from one
 */
public record FirstClaim(long holder, long best, boolean awaitsAPhone) {
    public static final long NOBODY = 0;
    public static final long SEVERAL = -1;
    public static final FirstClaim NONE = new FirstClaim(NOBODY, NOBODY, false);

    /** A claimant is named by its age, so that nothing of its value outlasts its erasure. */
    public static long nameOf(long age) {
        return age + 1;
    }

    public static FirstClaim on(Profile profile) {
        if (profile.holds().heldEnds() == 0) {
            return NONE;
        }
        int email = profile.seniors().oldest(Role.EMAIL);
        boolean awaitsAPhone = email != IdentifierList.ABSENT
                && profile.count(Kind.PHONE) == 0
                && profile.holds().of(email).get(Partners.Count.CUT_PHONES) > 0;
        long holder = mayBeClaimed(profile) && profile.holds().cutEnds() > 0
                ? both(formerHolder(profile, Role.EMAIL), formerHolder(profile, Role.PHONE))
                : NOBODY;
        long next = NOBODY;
        int left = mayBeClaimed(profile) ? profile.holds().claimedMembers() : 0;
        for (int member = 0; left > 0; member++) {
            Claimants claimants = profile.holds().claimantsOf(member);
            left -= claimants.isEmpty() ? 0 : 1;
            if (!claimants.isEmpty() && profile.has(member)) {
                Kind kind = profile.members().countsAs(member);
                if (kind.isContact() || profile.isAlias(member) || hasHadALogin(profile)) {
                    holder = both(
                            holder,
                            claimants.holder(email == IdentifierList.ABSENT ? NOBODY : nameOf(profile.age(email))));
                }
                next = kind == Kind.EMAIL || isABarePhone(profile) ? both(next, claimants.firstInLine()) : next;
            }
        }
        return new FirstClaim(holder, holder == NOBODY ? next : holder, awaitsAPhone);
    }

    /** Whether it has a phone and nothing stronger, so that the phone is nobody's yet. */
    public static boolean isABarePhone(Tally profile) {
        return profile.count(Kind.PHONE) > 0 && !hasMoreThanAPhone(profile);
    }

    public static boolean hasMoreThanAPhone(Tally profile) {
        return profile.count(Kind.LOGIN) + profile.count(Kind.EMAIL) + profile.count(Kind.OTHER)
                > profile.countVendors(Kind.DEVICE) + profile.countVendors(Kind.COOKIE);
    }

    /** A block before the seventh edition noted nobody. If it may have cut a login off, that is taken to be the match. */
    private static long formerHolder(Profile profile, Role contact) {
        int member = profile.seniors().oldest(contact);
        Partners partners = member == IdentifierList.ABSENT
                ? Partners.NONE
                : profile.holds().of(member);
        return partners.get(Partners.Count.CUTS) > partners.claimants().pairsKept()
                        && partners.listed().stream().anyMatch(partner -> partner.kind() == Kind.LOGIN)
                ? History.nameOfMatch(profile.history(member))
                : NOBODY;
    }

    /** Whether it has an email or a phone, and no login. */
    public static boolean isFree(Tally profile) {
        return profile.count(Kind.LOGIN) == 0 && profile.count(Kind.EMAIL) + profile.count(Kind.PHONE) > 0;
    }

    private static boolean mayBeClaimed(Profile profile) {
        return isFree(profile) || profile.size() == profile.aliases();
    }

    /** A blocked till keeps a claim through each customer's card, which must not reach the email that a card gains later. */
    private static boolean hasHadALogin(Profile profile) {
        return History.hasMatch(Member.personOf(profile).history())
                || Member.phoneOf(profile).is(History.WAS_WITH_MATCH);
    }

    static long both(long one, long other) {
        return one == NOBODY ? other : other == NOBODY || one == other ? one : SEVERAL;
    }

    public static FirstClaim read(ByteReader in) {
        return new FirstClaim(in.zigzag(), in.zigzag(), in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.zigzag(holder).zigzag(best).bool(awaitsAPhone);
    }
}
