package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;

/** The policy fields that bear on how events are judged. */
public record Policy(
        int maxProfileSize,
        Map<String, Integer> limits,
        Set<String> weakTypes,
        boolean autoRepair,
        boolean confirmEmails,
        boolean hashedEmails,
        WeakJoins weakJoins)
        implements Entry {
    public static final Policy DEFAULT =
            new Policy(1000, Map.of("login", 1, "email", 5, "phone", 5), Set.of("phone", "device", "cookie"), true);

    /** With a new tenant's rules for emails and weak pairs. */
    public Policy(int maxProfileSize, Map<String, Integer> limits, Set<String> weakTypes, boolean autoRepair) {
        this(maxProfileSize, limits, weakTypes, autoRepair, true, true, WeakJoins.NONE);
    }

    /** Plain connected components under a cap: no type limits, no weak types, no repair. */
    public static Policy cappedAt(int maxProfileSize) {
        return new Policy(maxProfileSize, Map.of(), Set.of(), false).withEmails(false, true);
    }

    public Policy withEmails(boolean confirm, boolean hashed) {
        return new Policy(maxProfileSize, limits, weakTypes, autoRepair, confirm, hashed, weakJoins);
    }

    public Policy withWeakJoins(WeakJoins joins) {
        return new Policy(maxProfileSize, limits, weakTypes, autoRepair, confirmEmails, hashedEmails, joins);
    }

    /** The type that one in {@code limits} or {@code weakTypes} stands for. */
    String meaning(String type) {
        return hashedEmails && type.equals("email_sha256") ? "email" : type;
    }
}
