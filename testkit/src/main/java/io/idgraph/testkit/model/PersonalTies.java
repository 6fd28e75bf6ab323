package io.idgraph.testkit.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Which of a blocked identifier's pairs part a person when they are cut. */
record PersonalTies(Policy policy, Function<String, List<String>> linkedWith) {
    private static final int GIANT_ABOVE = 1024;
    private static final int MOST_OF_A_TYPE = 5;

    /** The other ends of those pairs. */
    Set<String> of(String blocked, Profile profile) {
        if (!isLoginOrEmail(blocked)) {
            return Set.of();
        }
        List<String> partners = linkedWith.apply(blocked);
        Set<String> tied = new HashSet<>();
        if (profile.members.size() <= GIANT_ABOVE) {
            profile.members.stream()
                    .filter(member -> member.equals(blocked) || isPersonal(member, profile))
                    .forEach(tied::add);
            List<String> open = new ArrayList<>(tied);
            while (!open.isEmpty()) {
                String member = open.removeLast();
                if (!member.equals(blocked) && !partners.contains(member)) {
                    linkedWith.apply(member).stream().filter(tied::add).forEach(open::add);
                }
            }
        }
        partners.stream()
                .filter(partner -> isLoginOrEmail(partner) && !kindOf(partner).equals(kindOf(blocked)))
                .forEach(tied::add);
        tied.retainAll(partners);
        return tied;
    }

    static boolean isLoginOrEmail(String identifier) {
        return List.of("login", "email").contains(kindOf(identifier));
    }

    private boolean isPersonal(String member, Profile profile) {
        var obstacles = new Obstacles(policy);
        String kind = kindOf(member);
        boolean isOwnStrongType = !List.of("cookie", "device").contains(kind) && !obstacles.isWeak(member);
        return (isLoginOrEmail(member) || kind.equals("phone") || isOwnStrongType)
                && obstacles.count(profile, kind) <= MOST_OF_A_TYPE;
    }

    private static String kindOf(String identifier) {
        return Identifiers.kindOf(identifier, false);
    }
}
