package io.idgraph.testkit.model;

import static io.idgraph.testkit.model.PersonalTies.LOGIN_AND_EMAIL;
import static io.idgraph.testkit.model.PersonalTies.isLoginOrEmail;
import static io.idgraph.testkit.model.PersonalTies.kindOf;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What blocks keep for their people: pieces that wait, and pairs that reserve their ends. All is known by keys. */
final class Waits {
    private static final int LINKS_OF_A_CUSTOMER_MAX = 64;
    private static final int RESERVATIONS_OF_A_BLOCKED_MAX = 3;

    /** Whether a profile has logins and emails, and which of the two it waits for. */
    private record Standing(Set<String> has, Set<String> awaits, boolean isReserved) {
        boolean waits() {
            return !awaits.isEmpty();
        }

        boolean isTakenBy(Standing taker) {
            return waits() && (!taker.has.isEmpty() || taker.waits());
        }

        boolean isReservedAgainst(Standing taker) {
            return isReserved && (!taker.has.isEmpty() || taker.waits() || taker.isReserved);
        }

        boolean lacksAllOf(Standing taker) {
            return waits() && !taker.has.isEmpty() && Collections.disjoint(awaits, taker.has);
        }
    }

    private final Function<String, Profile> profileOf;
    private final Set<Pair> cutFromAPerson = new HashSet<>();
    private final Set<Pair> reserving = new HashSet<>();
    private final Set<String> customers = new HashSet<>();
    /** The position at which each identifier's last block began. */
    private final Map<String, Long> lastBlocks = new HashMap<>();

    Waits(Function<String, Profile> profileOf) {
        this.profileOf = profileOf;
    }

    void beginBlock(String key, long position, int links) {
        lastBlocks.put(key, position);
        customers.remove(key);
        if (isLoginOrEmail(key) && links > 0 && links <= LINKS_OF_A_CUSTOMER_MAX) {
            customers.add(key);
        }
    }

    void partAPerson(Pair pair) {
        cutFromAPerson.add(pair);
    }

    void endHold(Pair pair) {
        cutFromAPerson.remove(pair);
        reserving.remove(pair);
    }

    boolean isCutFrom(String key, String kind) {
        return partners(cutFromAPerson, key::equals).map(PersonalTies::kindOf).anyMatch(kind::equals);
    }

    boolean bringsBackAPiece(Pair pair) {
        String person = pair.stronger();
        return cutFromAPerson.contains(pair)
                && (kindOf(person).equals("login")
                        || profileOf.apply(person).members.size() == 1)
                && profileOf.apply(pair.weaker()).version == lastBlocks.getOrDefault(person, -1L);
    }

    /** For a pair with a weak end, between two profiles. */
    boolean hold(Pair pair, boolean wasLinked, boolean isRejoin) {
        Standing a = standingOf(pair.stronger());
        Standing b = standingOf(pair.weaker());
        if (wasLinked) {
            Profile weaker = profileOf.apply(pair.weaker());
            boolean isHers = cutFromAPerson.contains(pair) || (weaker.members.size() == 1 && !isBare(weaker));
            Set<String> reunited = personsAmong(Stream.concat(
                    awaitedIn(pair.stronger(), pair.weaker()), awaitedIn(pair.weaker(), pair.stronger())));
            return LOGIN_AND_EMAIL.stream()
                    .filter(kind -> !reunited.contains(kind))
                    .filter(kind -> !kindOf(pair.stronger()).equals(kind)
                            && !kindOf(pair.weaker()).equals(kind))
                    .anyMatch(kind -> (a.awaits.contains(kind) && b.has.contains(kind))
                            || (!isHers && b.awaits.contains(kind) && a.has.contains(kind)));
        }
        boolean isTooLate =
                !isRejoin && !reserving.contains(pair) && (a.isReservedAgainst(b) || b.isReservedAgainst(a));
        return isTooLate || a.isTakenBy(b) || b.isTakenBy(a);
    }

    /** Only a first try can reserve, and the reservation lasts while nothing but a block or a wait holds the pair. */
    void afterTry(Pair pair, @Nullable HoldReason reason, boolean isFirst, Policy policy, Set<String> blocked) {
        if (reason != HoldReason.BLOCKED && !(reason == HoldReason.SHARED && isWithinLimits(pair, policy))) {
            reserving.remove(pair);
        } else if (isFirst && reason == HoldReason.BLOCKED) {
            reserveIfGivenByACustomer(
                    pair, end -> PersonalTies.isOfPersonalType(end, policy) && !blocked.contains(end));
        } else if (isFirst) {
            reserveIfFirstClaim(pair);
        }
    }

    private boolean isWithinLimits(Pair pair, Policy policy) {
        String a = pair.stronger();
        String b = pair.weaker();
        return new Obstacles(policy).between(a, profileOf.apply(a), b, profileOf.apply(b), false, true) == null;
    }

    private void reserveIfFirstClaim(Pair pair) {
        Standing a = standingOf(pair.stronger());
        Standing b = standingOf(pair.weaker());
        if (!a.isReservedAgainst(b) && !b.isReservedAgainst(a) && (a.lacksAllOf(b) || b.lacksAllOf(a))) {
            reserving.add(pair);
        }
    }

    private void reserveIfGivenByACustomer(Pair pair, Predicate<String> isPersonalAndFree) {
        for (List<String> ends :
                List.of(List.of(pair.stronger(), pair.weaker()), List.of(pair.weaker(), pair.stronger()))) {
            if (customers.contains(ends.getFirst())
                    && isPersonalAndFree.test(ends.getLast())
                    && profileOf.apply(ends.getLast()).count("login") == 0
                    && partners(reserving, ends.getFirst()::equals).count() < RESERVATIONS_OF_A_BLOCKED_MAX) {
                reserving.add(pair);
            }
        }
    }

    private Standing standingOf(String key) {
        Profile profile = profileOf.apply(key);
        Predicate<String> isMember = isWith(key);
        boolean isBare = isBare(profile);
        Set<String> cutFrom = personsAmong(partners(cutFromAPerson, isMember));
        return new Standing(
                personsAmong(profile.members.stream()),
                isBare && cutFrom.size() < LOGIN_AND_EMAIL.size() ? Set.of() : cutFrom,
                !isBare && partners(reserving, isMember).anyMatch(isMember.negate()));
    }

    private Stream<String> awaitedIn(String taker, String piece) {
        return partners(cutFromAPerson, isWith(piece)).filter(isWith(taker));
    }

    private Predicate<String> isWith(String key) {
        return end -> profileOf.apply(end).id == profileOf.apply(key).id;
    }

    private static boolean isBare(Profile profile) {
        return profile.count("cookie") + profile.count("device") == profile.members.size();
    }

    private static Set<String> personsAmong(Stream<String> identifiers) {
        return identifiers
                .map(PersonalTies::kindOf)
                .filter(LOGIN_AND_EMAIL::contains)
                .collect(Collectors.toSet());
    }

    private static Stream<String> partners(Set<Pair> pairs, Predicate<String> ofEnd) {
        return Stream.concat(
                pairs.stream().filter(pair -> ofEnd.test(pair.stronger())).map(Pair::weaker),
                pairs.stream().filter(pair -> ofEnd.test(pair.weaker())).map(Pair::stronger));
    }
}
