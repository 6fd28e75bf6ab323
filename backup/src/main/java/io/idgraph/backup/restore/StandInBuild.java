package io.idgraph.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.replay.Replay;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.backup.snapshot.SnapshotLoader;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes one stand-in, loads a snapshot into it and replays a log on that. */
final class StandInBuild {
    /** The cluster may have to make shards first. */
    private static final long MAKING_MILLIS = 60_000;

    private final LeaderContext context;
    private final Patience patience;
    private final RestoreRequest request;
    private final String name;
    private final Origin origin;
    private final TenantLineage lineage;
    private @Nullable TenantEntry standIn;
    private boolean isGivenUp;
    private double loaded;
    private long reached;

    StandInBuild(LeaderContext context, Patience patience, RestoreRequest request, String name, Origin origin) {
        this.context = context;
        this.patience = patience;
        this.request = request;
        this.name = name;
        this.origin = origin;
        lineage = origin.base().lineage().child(context.loop().random().nextLong());
        reached = origin.base().position();
    }

    TenantLineage lineage() {
        return lineage;
    }

    /** The share of the snapshot. */
    double loaded() {
        return loaded;
    }

    long reached() {
        return reached;
    }

    /** @param then gets the stand-in at the log's last position that is not past {@code to} */
    <T> CompletableFuture<T> run(@Nullable LogSource log, long to, Function<TenantEntry, CompletableFuture<T>> then) {
        return patience.with(() -> context.directory()
                        .standIns()
                        .make(wish(), context.loop().millis() + MAKING_MILLIS))
                .thenCompose(made -> fill(made, log, to)
                        .thenCompose(_ -> then.apply(made))
                        .exceptionallyCompose(thrown -> context.directory().cachedTenant(made.id()) == null
                                ? ServiceException.failed(
                                        Failure.CONFLICT, "the restore was called off, or a later one has taken over")
                                : CompletableFuture.failedFuture(thrown)));
    }

    /** If the call is lost, {@link AbandonedRestores} does it. */
    void giveUp() {
        isGivenUp = true;
        if (standIn != null) {
            Futures.detach(context.directory().standIns().giveUp(standIn, context.deadline()));
        }
    }

    private CompletableFuture<Void> fill(TenantEntry made, @Nullable LogSource log, long to) {
        standIn = made;
        if (isGivenUp) {
            throw RestoreJob.calledOff();
        }
        SnapshotManifest snapshot = origin.base().snapshot();
        CompletableFuture<Void> loading = snapshot == null
                ? completedFuture(null)
                : new SnapshotLoader(context).load(request.url(), snapshot, made, share -> loaded = share);
        return loading.thenCompose(_ -> log == null
                        ? completedFuture(reached)
                        : new Replay(context.loop(), context.groups())
                                .run(made, log, to, position -> reached = position))
                .thenAccept(position -> reached = position);
    }

    private StandIns.Wish wish() {
        Optional<SnapshotManifest> sizedBy =
                Optional.ofNullable(origin.base().snapshot()).filter(_ -> request.partitions() == 0);
        return new StandIns.Wish(
                name,
                origin.base().seed(),
                lineage,
                StandIns.NO_TENANT,
                sizedBy.map(snapshot -> snapshot.head().partitions()).orElse(Math.max(1, request.partitions())),
                sizedBy.map(SnapshotManifest::memoryBytes).orElse(0L),
                origin.latest().quota());
    }
}
