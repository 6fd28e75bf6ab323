package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The records that a lost history has left on a shard where the tenant has no range. A first range replaces them, but only
 * in a later epoch than theirs: the shard would take an earlier one for a repeat, and the range would be lost.
 */
public final class Leftovers {
    private Leftovers() {}

    /**
     * To be called between epochs, before a range moves to the target. Says whether the move must be planned again: the
     * home had to skip epochs, or a later term has gone on while the target was asked.
     */
    public static CompletableFuture<Boolean> pass(
            LeaderContext context, Shard shard, TenantRef tenant, HomeReplica home, int target) {
        if (home.hasRangeOn(target)) {
            return CompletableFuture.completedFuture(false);
        }
        var header = EpochHeader.after(home.view());
        return SliceSurvey.ask(context, tenant.id(), List.of(target)).thenCompose(slices -> {
            long ahead = Objects.requireNonNull(slices.get(target)).epoch() - header.afterEpoch();
            if (ahead <= 0) {
                return CompletableFuture.completedFuture(home.view().epoch() != header.afterEpoch());
            }
            var body = header.writeTo(new ByteWriter()).varint(ahead);
            return shard.propose(Command.of(Command.Kind.SKIP_EPOCHS, tenant, body))
                    .thenApply(_ -> true);
        });
    }
}
