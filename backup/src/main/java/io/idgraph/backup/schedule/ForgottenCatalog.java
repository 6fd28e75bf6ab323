package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Register;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.Rollback;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a power loss from snapshots that nobody marked, by a register or a later setting that the catalog never had. The
 * cluster then counts as restored: it only reads its archive, and takes a census. Keys wait for the answer.
 */
final class ForgottenCatalog {
    private final BackupContext context;
    private final Archive archive;
    private final long cluster;
    /** The version at the last loss that was found to be harmless. */
    private long ruledOutAt;

    ForgottenCatalog(BackupContext context, Archive archive, long cluster) {
        this.context = context;
        this.archive = archive;
        this.cluster = cluster;
    }

    /** Must succeed before a register is saved, since that would replace the evidence. */
    CompletableFuture<Void> ruleOut() {
        OptionalLong atLoss = context.directory().censuses().restoredVersion();
        if (atLoss.isEmpty() || atLoss.getAsLong() == ruledOutAt) {
            return completedFuture(null);
        }
        long version = atLoss.getAsLong();
        return hasGoneBack(version)
                .thenCompose(hasGoneBack -> hasGoneBack
                        ? report().thenCompose(_ -> ServiceException.failed(
                                Failure.UNAVAILABLE, "the cluster's disks are older than its archive"))
                        : context.catalog()
                                .endComparison(version, context.deadline())
                                .thenRun(() -> ruledOutAt = version));
    }

    /** Once the catalog has saved a register since its loss, any other history is that of a clone. */
    private CompletableFuture<Boolean> hasGoneBack(long versionAtLoss) {
        return archive.has(ArchivePaths.next(cluster))
                .thenCompose(wasLeft -> Register.versions(archive, cluster)
                        .thenCompose(versions -> context.isInUse(cluster).thenApply(isInUse -> {
                            List<Long> own = versions.stream()
                                    .filter(context.catalog()::hasHad)
                                    .toList();
                            long lastOwn = own.stream().reduce(0L, Math::max);
                            return isInUse
                                    && lastOwn <= versionAtLoss
                                    && (wasLeft || versions.stream().anyMatch(version -> version > lastOwn));
                        })));
    }

    /** Revocations come first, since the rest waits for every shard. */
    private CompletableFuture<Void> report() {
        return lastWritten(context.catalog().setting(), new HashSet<>())
                .thenCompose(last -> revokeAsIn(last)
                        .thenCompose(_ -> positionsKept(last.cluster() == cluster))
                        .thenApply(kept -> new Rollback(cluster, last, kept)))
                .thenCompose(rollback -> context.directory().censuses().noteRollback(rollback, context.deadline()));
    }

    /** An archive that cannot be read ends the search. The census waits for it, and says why. */
    private CompletableFuture<BackupSetting> lastWritten(BackupSetting known, Set<Long> passed) {
        passed.add(known.cluster());
        return Futures.attempt(() -> context.archives().open(known.url()).get(ArchivePaths.next(known.cluster())))
                .thenApply(BackupSetting::read)
                .exceptionally(Futures.fallingBackTo(() -> BackupSetting.NONE))
                .thenCompose(next -> next.writes() && !passed.contains(next.cluster())
                        ? lastWritten(next, passed)
                        : completedFuture(known));
    }

    /** Never fails, since the census does the same. */
    private CompletableFuture<Void> revokeAsIn(BackupSetting last) {
        return Futures.attempt(() -> Register.fetch(context.archives().open(last.url()), last.cluster()))
                .thenCompose(register ->
                        context.catalog().revoke(register.map(Register::revoked).orElse(List.of()), context.deadline()))
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    /**
     * @param isOwnFolder then the log there may be a home's own since its leap. So only the shards count that have not served
     *     since. The others have compared their own logs
     */
    private CompletableFuture<SortedMap<Integer, Long>> positionsKept(boolean isOwnFolder) {
        boolean knowsDoubts = Feature.HISTORY_HOLDS.isOnAt(context.directory().level());
        SortedMap<Integer, Long> kept = new TreeMap<>();
        return Sweep.over(
                        context.directory().shards(),
                        shard -> context.groups()
                                .toLeader(
                                        shard,
                                        Method.LIST_POSITIONS_KEPT,
                                        knowsDoubts
                                                ? new ByteWriter().varint(shard).bool(isOwnFolder)
                                                : new ByteWriter().varint(shard),
                                        context.deadline())
                                .thenAccept(reply -> reply.list(one -> kept.put(one.smallVarint(), one.varint()))))
                .thenApply(_ -> isOwnFolder && !knowsDoubts ? new TreeMap<>() : kept);
    }
}
