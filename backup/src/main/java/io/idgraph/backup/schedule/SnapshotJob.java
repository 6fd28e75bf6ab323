package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.archive.Register;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Carries out {@code backup now}. */
record SnapshotJob(BackupContext context, List<TenantEntry> tenants, Job job) {
    private static final int ATTEMPTS = 3;
    private static final long RETRY_MILLIS = 2_000;
    private static final long REGISTER_MILLIS = 10_000;

    /** A snapshot is of no use until the register names its tenant. */
    CompletableFuture<Void> toOwnArchive(ArchiveMaintenance duty) {
        job.expect(tenants.size());
        return duty.awaitRegister(context.loop().millis() + REGISTER_MILLIS).thenCompose(isSaved -> {
            if (!isSaved) {
                throw new ServiceException(Failure.UNAVAILABLE, duty.whyNoRegister());
            }
            return takeAll(duty::take);
        });
    }

    /** The snapshots form a small archive of their own there, with no log and no keys. */
    CompletableFuture<Void> to(Archive elsewhere) {
        job.expect(tenants.size());
        RandomGenerator random = context.loop().random();
        var register = new Register(true, Register.namesOf(tenants), List.of(), List.of(), List.of(), List.of());
        return requireNoArchive(elsewhere)
                .thenCompose(_ -> elsewhere.claim(random))
                .thenCompose(cluster -> register.save(elsewhere, cluster, 0, random)
                        .thenCompose(_ -> takeAll(tenant -> takeLone(tenant, elsewhere, cluster))));
    }

    /** A restore takes the latest folder, so lone snapshots would hide an archive's log and keys. */
    private static CompletableFuture<Void> requireNoArchive(Archive place) {
        return Registers.read(place).thenAccept(registers -> {
            if (registers.latestWithKeys().isPresent()) {
                throw new ServiceException(
                        Failure.CONFLICT, place.url() + " is a cluster's archive; give lone snapshots another place");
            }
        });
    }

    private CompletableFuture<SavedSnapshot> takeLone(TenantEntry tenant, Archive archive, long cluster) {
        var id = context.newSnapshotId(cluster, tenant, List.of());
        return context.taker()
                .take(tenant, archive.url(), id, LogExtent.UNKNOWN, false)
                .thenApply(SnapshotManifest::saved);
    }

    private CompletableFuture<Void> takeAll(Function<TenantEntry, CompletableFuture<SavedSnapshot>> take) {
        return Sweep.over(tenants, tenant -> insist(tenant, take, ATTEMPTS));
    }

    /** A tenant's failure does not stop the others. */
    private CompletableFuture<Void> insist(
            TenantEntry tenant, Function<TenantEntry, CompletableFuture<SavedSnapshot>> take, int attemptsLeft) {
        return Futures.attempt(() -> take.apply(tenant))
                .thenAccept(saved -> job.finished(tenant.name(), saved.position()))
                .exceptionallyCompose(thrown -> {
                    ServiceException failure = ServiceException.of(thrown);
                    if (attemptsLeft > 1 && failure.failure() != Failure.SET_ASIDE) {
                        return Futures.sleep(context.loop(), RETRY_MILLIS)
                                .thenCompose(_ -> insist(tenant, take, attemptsLeft - 1));
                    }
                    if (failure.failure() == Failure.UNKNOWN_TENANT && tenants.size() > 1) {
                        job.skipped(); // Its creation was cut short.
                    } else {
                        job.failed(tenant.name(), failure.getMessage());
                    }
                    return completedFuture(null);
                });
    }
}
