package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The policy fields that bear on how events are judged. */
public record Policy(
        int maxProfileSize,
        Map<String, Integer> limits,
        Set<String> weakTypes,
        boolean autoRepair,
        boolean confirmEmails,
        boolean hashedEmails,
        WeakJoins weakJoins,
        Set<String> aliasTypes)
        implements Entry {
    public static final Policy DEFAULT =
            new Policy(1000, Map.of("login", 1, "email", 5, "phone", 5), Set.of("phone", "device", "cookie"), true);

    public Policy(
            int maxProfileSize,
            Map<String, Integer> limits,
            Set<String> weakTypes,
            boolean autoRepair,
            boolean confirmEmails,
            boolean hashedEmails,
            WeakJoins weakJoins) {
        this(maxProfileSize, limits, weakTypes, autoRepair, confirmEmails, hashedEmails, weakJoins, Set.of());
    }

    /** With a new tenant's rules for emails and weak pairs. */
    public Policy(int maxProfileSize, Map<String, Integer> limits, Set<String> weakTypes, boolean autoRepair) {
        this(maxProfileSize, limits, weakTypes, autoRepair, true, true, WeakJoins.NONE);
    }

    /** Plain connected components under a cap: no type limits, no weak types, no repair. */
    public static Policy cappedAt(int maxProfileSize) {
        return new Policy(maxProfileSize, Map.of(), Set.of(), false).withEmails(false, true);
    }

    public Policy withEmails(boolean confirm, boolean hashed) {
        return new Policy(maxProfileSize, limits, weakTypes, autoRepair, confirm, hashed, weakJoins, aliasTypes);
    }

    public Policy withWeakJoins(WeakJoins joins) {
        return new Policy(
                maxProfileSize, limits, weakTypes, autoRepair, confirmEmails, hashedEmails, joins, aliasTypes);
    }

    /** They are no longer weak. */
    public Policy withAliasTypes(Set<String> types) {
        Set<String> weak =
                weakTypes.stream().filter(type -> !types.contains(type)).collect(Collectors.toSet());
        return new Policy(maxProfileSize, limits, weak, autoRepair, confirmEmails, hashedEmails, weakJoins, types);
    }

    boolean isAlias(String identifier) {
        return aliasTypes.contains(Identifiers.typeOf(identifier));
    }

    /** The type that one in {@code limits} or {@code weakTypes} stands for. */
    String meaning(String type) {
        return hashedEmails && type.equals("email_sha256") ? "email" : type;
    }
}
