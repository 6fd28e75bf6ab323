package io.idgraph.testkit.model;

import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whose claims to an email, a phone or an alias came first, worked out from the held pairs. It changes nothing. */
final class Rivals {
    private Rivals() {}

    /** @param inOrder whether a revert asks, which needs no help with the order of claims that were always held */
    static boolean comeFirst(Claim claim, boolean inOrder) {
        boolean skipsTheLine = inOrder || (claim.kept && claim.claimingEnd() != null);
        return claim.ends().stream()
                .anyMatch(end -> takes(claim, end.profile, claim.otherThan(end).profile, skipsTheLine));
    }

    static boolean keepTheAliasOf(Claim claim) {
        Member alias = claim.first.isAlias ? claim.first : claim.second;
        return alias.claims.values().stream().anyMatch(other -> other.kept && !other.equals(claim));
    }

    /** For whom a block in this profile keeps what it cuts. */
    static @Nullable Member holderOf(Profile profile) {
        Set<Member> earlier = holders(profile);
        return earlier.size() == 1 ? earlier.iterator().next() : profile.person();
    }

    private static boolean takes(Claim claim, Profile taker, Profile claimed, boolean inOrder) {
        if (claimed.count("phone") > 0
                && taker.count("phone") == 0
                && taker.oldestEmail != null
                && taker.oldestEmail.claims.entrySet().stream()
                        .anyMatch(tie -> tie.getKey().is("phone") && tie.getValue().cut)) {
            return true;
        }
        Set<Member> first = inOrder ? holders(claimed) : best(claimed);
        Member only = first.size() == 1 ? first.iterator().next() : null;
        Member person = taker.person();
        if (first.isEmpty()
                || (only != null && only.equals(claim.claimant))
                || (only != null && person != null && (only.equals(person) || only.equals(person.match)))) {
            return false;
        }
        return taker.oldestLogin != null
                || (!hasMoreThanAPhone(claimed)
                        && hasMoreThanAPhone(taker)
                        && (only == null || !best(taker).equals(first)));
    }

    private static Set<Member> best(Profile profile) {
        Set<Member> holders = holders(profile);
        return !holders.isEmpty()
                ? holders
                : claimable(profile)
                        .filter(member -> member.is("email") || !hasMoreThanAPhone(profile))
                        .flatMap(member -> claimsOn(member)
                                .filter(claim -> !claim.kept)
                                .min(Comparator.comparingLong(claim -> claim.turn))
                                .stream())
                        .map(claim -> Objects.requireNonNull(claim.claimant))
                        .collect(Collectors.toSet());
    }

    private static Set<Member> holders(Profile profile) {
        return claimable(profile)
                .filter(member -> member.isEmailOrPhone() || hasHadALogin(profile))
                .flatMap(Rivals::claimsOn)
                .filter(claim -> claim.kept && !claim.hasAlias())
                .map(claim -> Objects.requireNonNull(claim.claimant))
                .filter(holder -> !holder.equals(profile.oldestEmail))
                .collect(Collectors.toSet());
    }

    static Stream<Member> claimable(Profile profile) {
        return profile.oldestLogin == null && profile.count("email") + profile.count("phone") > 0
                ? profile.all.stream()
                : Stream.empty();
    }

    private static Stream<Claim> claimsOn(Member member) {
        return member.claims.values().stream()
                .filter(claim -> claim.claimant != null && !claim.claimant.equals(member));
    }

    private static boolean hasHadALogin(Profile profile) {
        return (profile.oldestEmail != null && profile.oldestEmail.match != null)
                || profile.oldestPhone().filter(phone -> phone.wasWithLogin).isPresent();
    }

    private static boolean hasMoreThanAPhone(Profile profile) {
        return profile.types()
                .map(Identifiers::kindOfType)
                .anyMatch(kind -> !Set.of("phone", "device", "cookie").contains(kind));
    }
}
