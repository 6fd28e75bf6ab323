package io.idgraph.testkit.model;

import java.util.Map;
import java.util.Set;

/** The policy fields that bear on how events are judged. */
public record Policy(int maxProfileSize, Map<String, Integer> limits, Set<String> weakTypes, boolean autoRepair)
        implements Entry {
    public static final Policy DEFAULT =
            new Policy(1000, Map.of("login", 1, "email", 5, "phone", 5), Set.of("phone", "device", "cookie"), true);

    /** Plain connected components under a cap: no type limits, no weak types, no repair. */
    public static Policy cappedAt(int maxProfileSize) {
        return new Policy(maxProfileSize, Map.of(), Set.of(), false);
    }
}
