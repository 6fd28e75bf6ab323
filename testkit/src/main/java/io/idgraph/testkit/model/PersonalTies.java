package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Which of a blocked identifier's pairs part a person when they are cut. */
record PersonalTies(Policy policy, Function<String, List<String>> linkedWith, BiPredicate<String, String> isCutFrom) {
    static final List<String> LOGIN_AND_EMAIL = List.of("login", "email");

    private static final int GIANT_ABOVE = 1024;
    private static final int MOST_OF_A_TYPE = 5;

    /** The other ends of those pairs. */
    Set<String> of(String blocked, Profile profile) {
        if (!isLoginOrEmail(blocked)) {
            return Set.of();
        }
        List<String> partners = linkedWith.apply(blocked);
        String counterpart = kindOf(blocked).equals("login") ? "email" : "login";
        Set<String> tied = new HashSet<>();
        if (profile.members.size() <= GIANT_ABOVE) {
            profile.members.stream()
                    .filter(member -> member.equals(blocked)
                            || isPersonal(member, profile)
                            || (partners.size() <= MOST_OF_A_TYPE && isCutFrom.test(member, counterpart)))
                    .forEach(tied::add);
            List<String> open = new ArrayList<>(tied);
            while (!open.isEmpty()) {
                String member = open.removeLast();
                if (!member.equals(blocked) && !partners.contains(member)) {
                    linkedWith.apply(member).stream().filter(tied::add).forEach(open::add);
                }
            }
        }
        partners.stream().filter(partner -> kindOf(partner).equals(counterpart)).forEach(tied::add);
        tied.retainAll(partners);
        return tied;
    }

    static boolean isLoginOrEmail(String identifier) {
        return LOGIN_AND_EMAIL.contains(kindOf(identifier));
    }

    static boolean isOfPersonalType(String identifier, Policy policy) {
        String kind = kindOf(identifier);
        boolean isOwnStrongType =
                !List.of("cookie", "device").contains(kind) && !new Obstacles(policy).isWeak(identifier);
        return isLoginOrEmail(identifier) || kind.equals("phone") || isOwnStrongType;
    }

    private boolean isPersonal(String member, Profile profile) {
        return isOfPersonalType(member, policy)
                && new Obstacles(policy).count(profile, kindOf(member)) <= MOST_OF_A_TYPE;
    }

    static String kindOf(String identifier) {
        return Identifiers.kindOf(identifier, false);
    }
}
