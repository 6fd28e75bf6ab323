package io.idgraph.cluster.recovery;

import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import java.util.List;
import java.util.Map;

/** The policies that a salvage goes through. A stand-in counts as finished once it has the tenant's own. */
record SalvagePolicies(Policy own) {
    /** For what was linked, and so has been judged already. */
    Policy linking() {
        return interim(Map.of(), List.of());
    }

    /** The same between profiles that may no longer be what they were. It still keeps known people apart. */
    Policy guarding() {
        Integer logins = own.limits().get("login");
        return interim(logins == null ? Map.of() : Map.of("login", logins), own.weakTypes());
    }

    private Policy interim(Map<String, Integer> limits, List<String> weakTypes) {
        int partitionsUnlikeItsOwn = own.partitions() == 1 ? 2 : 1;
        return new Policy(
                PolicyChange.PROFILE_SIZE_MAX,
                limits,
                weakTypes,
                false,
                own.phoneRegion(),
                partitionsUnlikeItsOwn,
                false,
                own.hashedEmails(),
                own.edition(),
                own.upgradedAt(),
                own.editionSince());
    }
}
