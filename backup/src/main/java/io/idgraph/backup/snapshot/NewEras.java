package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Eras;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.CounterJump;
import java.util.concurrent.CompletableFuture;

/** Chooses the era in which a tenant goes on after it has gone back. */
public record NewEras(LeaderContext context) {
    private static final long PATIENCE_MILLIS = 30_000;

    /** One that passes the clock, the era on record and every claim in the archive, and that is claimed there and in the catalog. */
    public CompletableFuture<Long> claim(Archive archive, long onRecord) {
        var patience = new Patience(context.loop(), PATIENCE_MILLIS);
        return patience.with(() -> claimAtOnce(archive, onRecord))
                .thenCompose(era -> patience.with(
                                () -> context.directory().censuses().noteClaim(era, context.deadline()))
                        .thenApply(_ -> era));
    }

    /** The same, for a caller that tries again by itself. */
    public CompletableFuture<Long> claimAtOnce(Archive archive, long onRecord) {
        long least = CounterJump.eraPast(onRecord, context.directory().roughMillis());
        return Eras.claim(archive, least, onRecord, context.loop().random()).thenApply(CounterJump::requireUsable);
    }
}
