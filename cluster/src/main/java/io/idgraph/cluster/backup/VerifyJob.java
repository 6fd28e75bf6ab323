package io.idgraph.cluster.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.archive.Archive;
import io.idgraph.cluster.archive.Register;
import io.idgraph.cluster.archive.Registers;
import io.idgraph.cluster.archive.SavedSnapshot;
import io.idgraph.cluster.archive.Sweep;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Carries out {@code backup verify}: reads what restores would read. */
final class VerifyJob {
    private static final long REGISTER_MILLIS = 10_000;

    private final BackupContext context;
    private final Archive archive;
    private final Job job;
    private final List<String> flaws = new ArrayList<>();

    /** Those whose present state may not be restorable. */
    private final List<Long> harmed = new ArrayList<>();

    VerifyJob(BackupContext context, Archive archive, Job job) {
        this.context = context;
        this.archive = archive;
        this.job = job;
    }

    /** A restore reads the registers of the archive's other clusters too. */
    CompletableFuture<Void> ofOwn(Duty duty) {
        return duty.awaitRegister(context.loop().millis() + REGISTER_MILLIS)
                .thenCompose(_ -> SnapshotFiles.flawIn(Registers.read(archive)))
                .thenAccept(flaw -> flaw.ifPresent(this::found))
                .thenCompose(_ -> check(duty.destination().cluster()))
                .thenRun(() -> duty.checked(flaws, harmed));
    }

    CompletableFuture<Void> ofAll() {
        return archive.clusters().thenCompose(clusters -> {
            if (clusters.isEmpty()) {
                throw new ServiceException(Failure.NOT_FOUND, "there is no archive at " + archive.url());
            }
            return Sweep.over(clusters, 1, this::check);
        });
    }

    private CompletableFuture<Void> check(long cluster) {
        List<Register.Tenant> tenants = new ArrayList<>();
        return SnapshotFiles.flawIn(Register.fetch(archive, cluster)
                        .thenAccept(register -> tenants.addAll(register.map(Register::tenants)
                                .orElseThrow(() -> archive.damaged("it has no register of tenants")))))
                .thenCompose(flaw -> {
                    flaw.ifPresent(this::found);
                    job.expect(tenants.size());
                    return Sweep.over(tenants, tenant -> check(cluster, tenant));
                });
    }

    private CompletableFuture<Void> check(long cluster, Register.Tenant tenant) {
        long lineage = tenant.lineage().id();
        return archive.snapshots(cluster, lineage).thenCompose(listing -> {
            List<SavedSnapshot> saved = listing.saved();
            if (saved.isEmpty()) {
                job.failed(tenant.name(), "it has no snapshot");
                harmed.add(lineage);
                return completedFuture(null);
            }
            return Sweep.over(saved, 1, snapshot -> check(tenant, snapshot, snapshot.equals(saved.getLast())))
                    .thenRun(() -> {
                        if (!harmed.contains(lineage)) {
                            job.finished(tenant.name(), saved.getLast().position());
                        }
                    });
        });
    }

    private CompletableFuture<Void> check(Register.Tenant tenant, SavedSnapshot snapshot, boolean isNewest) {
        return new SnapshotFiles(archive).flawOf(snapshot).thenCompose(flaw -> {
            if (flaw.isEmpty()) {
                return completedFuture(null);
            }
            // It may have been pruned meanwhile.
            return archive.snapshots(snapshot.id().cluster(), snapshot.id().lineage())
                    .thenAccept(listing -> {
                        if (listing.saved().contains(snapshot)) {
                            found(tenant.name() + ": " + flaw.get());
                            if (isNewest) {
                                harmed.add(snapshot.id().lineage());
                            }
                        }
                    });
        });
    }

    private void found(String flaw) {
        if (!flaws.contains(flaw)) {
            flaws.add(flaw);
            job.fail(flaw);
        }
    }
}
