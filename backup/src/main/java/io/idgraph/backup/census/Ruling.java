package io.idgraph.backup.census;

import io.idgraph.backup.census.CensusMessages.CensusOrder;
import io.idgraph.backup.census.CensusMessages.SetAsideOrder;
import io.idgraph.backup.census.CensusMessages.YieldOrder;
import io.idgraph.cluster.shard.Commands.Yield;
import io.idgraph.cluster.state.OwnershipClaim;
import io.idgraph.control.api.CensusResult.Finding;
import io.idgraph.graph.policy.Policy;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's verdict, and what its shards must do before it counts.
 *
 * @param parts those that must be set aside, or else those that yield to the {@code winner}
 */
record Ruling(
        Finding finding,
        List<Part> parts,
        @Nullable OwnershipClaim winner,
        Map<Integer, Long> epochsOwed,
        @Nullable Policy policy) {
    static Ruling sound(Finding finding, List<Part> stale, OwnershipClaim home, Map<Integer, Long> epochsOwed) {
        return new Ruling(finding, stale, home, epochsOwed, null);
    }

    static Ruling unsound(Finding finding, List<Part> everywhere, @Nullable Policy lastPolicy) {
        return new Ruling(finding, everywhere, null, Map.of(), lastPolicy);
    }

    CensusOrder orderFor(Part part) {
        return winner != null
                ? new YieldOrder(
                        part.tenant(),
                        new Yield(
                                part.standing().lastMove(),
                                part.epoch(),
                                winner,
                                epochsOwed.getOrDefault(part.shard(), 0L)))
                : new SetAsideOrder(
                        part.tenant(), Objects.requireNonNull(finding.verdict().cause()), policy);
    }
}
