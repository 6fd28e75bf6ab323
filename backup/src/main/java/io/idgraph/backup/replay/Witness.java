package io.idgraph.backup.replay;

import io.idgraph.control.api.StandIns;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.sweep.SweepSearch;
import java.util.Map;

/**
 * A later state of a tenant that goes back. No log need lead there. What it still has below a horizon that its policy has
 * withdrawn never expired.
 *
 * @param policyAt since when the policy has had its days, or 0 if that is unknown
 */
public record Witness(int tenant, Horizons horizons, Policy policy, long policyAt) {
    /** Those that the policy no longer stands by. */
    public Horizons withdrawnAt(long nowMillis) {
        Map<String, Long> ofPolicy = SweepSearch.horizonsAt(policy, nowMillis).byType();
        Horizons withdrawn = Horizons.NONE;
        for (Map.Entry<String, Long> horizon : horizons.byType().entrySet()) {
            if (horizon.getValue() > ofPolicy.getOrDefault(horizon.getKey(), Marks.NONE)) {
                withdrawn = withdrawn.raised(horizon.getKey(), horizon.getValue());
            }
        }
        return withdrawn;
    }

    /** For a relative, which may lack an identifier that it never had. Only its policy and horizons count. */
    public Witness asRelative() {
        return new Witness(StandIns.NO_TENANT, horizons, policy, policyAt);
    }

    public boolean isRelative() {
        return tenant == StandIns.NO_TENANT;
    }
}
