package io.idgraph.cluster.census;

import io.idgraph.cluster.state.Standing;
import io.idgraph.control.api.CensusResult.Finding;
import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteWriter;
import java.util.List;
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
        @Nullable Standing winner,
        @Nullable Policy policy) {
    static Ruling sound(Finding finding, List<Part> stale, Standing home) {
        return new Ruling(finding, stale, home, null);
    }

    static Ruling unsound(Finding finding, List<Part> everywhere, @Nullable Policy lastPolicy) {
        return new Ruling(finding, everywhere, null, lastPolicy);
    }

    /** In the form that {@link ShardCensus} reads. */
    void writeOrder(Part part, ByteWriter out) {
        part.tenant().writeTo(out).bool(winner != null);
        if (winner != null) {
            winner.writeTo(out.varint(part.standing().lastMove()).varint(part.epoch()));
        } else {
            out.string(Objects.requireNonNull(finding.verdict().cause())).optional(policy, Policy::writeTo);
        }
    }
}
