package io.idgraph.cluster.recovery;

import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import java.util.List;
import java.util.Map;

/** The policies that a salvage goes through. A stand-in counts as finished once it has the tenant's own. */
record SalvagePolicies(Policy own) {
    /** For what was linked, and so has been judged already. */
    Policy linking() {
        return interim(PolicyChange.PROFILE_SIZE_MAX, Map.of(), List.of());
    }

    /** The same between profiles that may no longer be what they were. It still keeps known people apart. */
    Policy guarding() {
        Integer logins = own.limits().get("login");
        return interim(
                PolicyChange.PROFILE_SIZE_MAX, logins == null ? Map.of() : Map.of("login", logins), own.weakTypes());
    }

    /** For what was held and must stay so, whatever has been lost around it. */
    Policy holding() {
        return interim(1, Map.of(), List.of());
    }

    private Policy interim(int maxProfileSize, Map<String, Integer> limits, List<String> weakTypes) {
        int partitionsUnlikeItsOwn = own.partitions() == 1 ? 2 : 1;
        return new Policy(
                maxProfileSize,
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
