package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;

/**
 * The policy fields that bear on how events are judged.
 *
 * @param firstRules whether the tenant is still under the rules of the releases before 0.3.0
 */
public record Policy(
        int maxProfileSize,
        Map<String, Integer> limits,
        Set<String> weakTypes,
        boolean autoRepair,
        boolean confirmEmails,
        boolean hashedEmails,
        boolean firstRules,
        Map<String, Integer> expireAfterDays)
        implements Entry {
    /** As a number of days in a change of policy, this ends a type's expiry. */
    public static final int NEVER = 0;

    public static final Policy DEFAULT =
            new Policy(1000, Map.of("login", 1, "email", 5, "phone", 5), Set.of("phone", "device", "cookie"), true);

    /** With a new tenant's rules for emails. */
    public Policy(int maxProfileSize, Map<String, Integer> limits, Set<String> weakTypes, boolean autoRepair) {
        this(maxProfileSize, limits, weakTypes, autoRepair, true, true, false, Map.of());
    }

    /** Plain connected components under a cap: no type limits, no weak types, no repair. */
    public static Policy cappedAt(int maxProfileSize) {
        return new Policy(maxProfileSize, Map.of(), Set.of(), false).withEmails(false, true);
    }

    public Policy withEmails(boolean confirm, boolean hashed) {
        return new Policy(maxProfileSize, limits, weakTypes, autoRepair, confirm, hashed, firstRules, expireAfterDays);
    }

    public Policy expiringAfter(Map<String, Integer> days) {
        return new Policy(maxProfileSize, limits, weakTypes, autoRepair, confirmEmails, hashedEmails, firstRules, days);
    }

    public Policy underFirstRules() {
        return new Policy(maxProfileSize, limits, weakTypes, autoRepair, false, false, true, Map.of());
    }
}
