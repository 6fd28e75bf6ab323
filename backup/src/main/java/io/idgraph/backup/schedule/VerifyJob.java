package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.ArchivedExtent;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.archive.Register;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.backup.logarchive.LogObjectName;
import io.idgraph.backup.snapshot.SnapshotManifest;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.SavedSnapshot;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Carries out {@code backup verify}: reads all that restores could need, and follows each log as a restore would. */
final class VerifyJob {
    private static final long REGISTER_MILLIS = 10_000;

    private final BackupContext context;
    private final Archive archive;
    private final Job job;
    private final Set<String> flaws = new LinkedHashSet<>();

    /** The lineages whose present state cannot be restored. */
    private final List<Long> harmed = new ArrayList<>();

    /** By name, how far the running cluster believes the archive to go. Nothing else shows that a log's end is missing. */
    private final Map<String, Long> promised = new HashMap<>();

    private Predicate<Register.Tenant> isUnborn = Register.Tenant::isUnborn;
    /** The snapshots of a tenant that is deleted meanwhile go at once. */
    private LongPredicate isDeleted = _ -> false;

    private Function<ArchivedBars, CompletableFuture<List<String>>> checkBars = folder -> folder.flawsAfter(0);

    VerifyJob(BackupContext context, Archive archive, Job job) {
        this.context = context;
        this.archive = archive;
        this.job = job;
    }

    /** A restore reads the registers of the archive's other clusters too. */
    CompletableFuture<Void> ofOwn(ArchiveMaintenance duty) {
        isUnborn = tenant -> duty.isUnborn(tenant.lineage().id());
        isDeleted = lineage -> context.directory().deletions().coversLineage(lineage);
        checkBars = duty::checkBars;
        return duty.awaitRegister(context.loop().millis() + REGISTER_MILLIS)
                .thenCompose(_ -> duty.status())
                .thenAccept(status -> status.tenants().forEach(this::notePromise))
                .thenCompose(_ -> noting(Registers.read(archive)))
                .thenCompose(_ -> new OneCluster(duty.destination().cluster()).check())
                .thenCompose(_ -> duty.checked(List.copyOf(flaws), harmed));
    }

    CompletableFuture<Void> ofAll() {
        return archive.clusters().thenCompose(clusters -> {
            if (clusters.isEmpty()) {
                throw new ServiceException(Failure.NOT_FOUND, "there is no archive at " + archive.url());
            }
            return Sweep.over(clusters, 1, cluster -> new OneCluster(cluster).check());
        });
    }

    private void notePromise(BackupStatus.Tenant tenant) {
        if (tenant.archivedTo() != null && tenant.position() != null) {
            promised.put(tenant.name(), tenant.archivedTo());
        }
    }

    private CompletableFuture<Void> noting(CompletableFuture<?> reading) {
        return Archive.flawIn(reading).thenAccept(flaw -> flaw.ifPresent(this::found));
    }

    private void found(String flaw) {
        if (flaws.add(flaw)) {
            job.fail(flaw);
        }
    }

    private void harmed(Register.Tenant tenant, String flaw) {
        harmed.add(tenant.lineage().id());
        found(tenant, flaw);
    }

    private void found(Register.Tenant tenant, String flaw) {
        if (!isDeleted.test(tenant.lineage().id())) {
            found(tenant.name() + ": " + flaw);
        }
    }

    private final class OneCluster {
        private final long cluster;
        private final List<Register.Tenant> tenants = new ArrayList<>();

        /** For the tenants whose newest snapshot is sound. */
        private final Map<Register.Tenant, ArchivedLog.Start> starts = new LinkedHashMap<>();

        private long oldestSnapshotMillis = Long.MAX_VALUE;
        private long unprunedFromMillis = Long.MAX_VALUE;

        OneCluster(long cluster) {
            this.cluster = cluster;
        }

        CompletableFuture<Void> check() {
            return noting(archive.checkClaim(cluster))
                    .thenCompose(_ -> noting(Register.fetch(archive, cluster)
                            .thenAccept(register -> register.ifPresent(found -> tenants.addAll(found.tenants())))))
                    .thenRun(() -> tenants.removeIf(isUnborn))
                    .thenRun(() -> job.expect(tenants.size()))
                    .thenCompose(_ -> noting(new ArchivedExtent(archive, cluster)
                            .fetch()
                            .thenAccept(ends -> unprunedFromMillis = ends.unprunedFromMillis())))
                    .thenCompose(_ -> Sweep.over(tenants, this::checkSnapshots))
                    .thenCompose(_ -> Sweep.over(tenants, this::checkRemovals))
                    .thenCompose(_ -> followLogs())
                    .thenCompose(_ -> LogObjectName.shards(archive, cluster))
                    .thenCompose(shards -> Sweep.over(shards, 1, this::checkObjects));
        }

        private CompletableFuture<Void> checkRemovals(Register.Tenant tenant) {
            return checkBars
                    .apply(new ArchivedBars(archive, cluster, tenant.lineage().id()))
                    .thenAccept(lost -> lost.forEach(flaw -> found(tenant, flaw)));
        }

        private CompletableFuture<Void> checkSnapshots(Register.Tenant tenant) {
            return archive.snapshots(cluster, tenant.lineage().id()).thenCompose(listing -> {
                List<SavedSnapshot> saved = listing.saved();
                if (saved.isEmpty() && promised.containsKey(tenant.name())) {
                    job.skipped();
                    harmed(tenant, archive.damaged("the snapshots are missing").getMessage());
                } else if (saved.isEmpty()) {
                    job.failed(tenant.name(), "it has no snapshot yet");
                }
                return Sweep.over(saved, 1, snapshot -> check(tenant, snapshot, snapshot.equals(saved.getLast())))
                        .thenCompose(
                                _ -> saved.isEmpty() ? completedFuture(null) : checkOldest(tenant, saved.getFirst()));
            });
        }

        private CompletableFuture<Void> checkOldest(Register.Tenant tenant, SavedSnapshot oldest) {
            if (oldest.id().begunMillis() <= unprunedFromMillis) {
                return completedFuture(null);
            }
            CompletableFuture<SnapshotManifest> manifest = SnapshotManifest.fetch(archive, oldest);
            return Archive.flawIn(manifest).thenAccept(flaw -> {
                if (flaw.isEmpty() && manifest.join().followsAnother()) {
                    found(
                            tenant,
                            archive.damaged("the snapshot before " + ArchivePaths.manifest(oldest) + " is missing")
                                    .getMessage());
                }
            });
        }

        private CompletableFuture<Void> check(Register.Tenant tenant, SavedSnapshot snapshot, boolean isNewest) {
            oldestSnapshotMillis = Math.min(oldestSnapshotMillis, snapshot.id().begunMillis());
            return new SnapshotFiles(archive).flawOf(snapshot).thenCompose(flaw -> {
                if (flaw.isEmpty()) {
                    return isNewest
                            ? SnapshotManifest.fetch(archive, snapshot)
                                    .thenAccept(manifest -> starts.put(tenant, ArchivedLog.Start.of(manifest)))
                            : completedFuture(null);
                }
                return archive.snapshots(cluster, tenant.lineage().id()).thenAccept(listing -> {
                    boolean wasPruned = !listing.saved().contains(snapshot);
                    if (isNewest && !wasPruned) {
                        job.skipped();
                        harmed(tenant, flaw.get());
                    } else if (!wasPruned) {
                        found(tenant, flaw.get());
                    }
                });
            });
        }

        private CompletableFuture<Void> followLogs() {
            return starts.isEmpty()
                    ? completedFuture(null)
                    : ArchivedLog.load(
                                    context.loop(),
                                    context.scratch(),
                                    archive,
                                    cluster,
                                    FolderHistories.ANY,
                                    starts.values())
                            .thenCompose(log -> Sweep.over(
                                            starts.keySet(),
                                            tenant -> log.runOf(tenant.lineage().id())
                                                    .thenAccept(run -> judge(tenant, run)))
                                    .whenComplete((_, _) -> log.close()));
        }

        private void judge(Register.Tenant tenant, ArchivedRun run) {
            job.finished(tenant.name(), run.end());
            Long wanted = promised.get(tenant.name());
            if (wanted != null && run.end() < wanted) {
                String lack = archive.damaged("the log is missing up to position " + wanted)
                        .getMessage();
                harmed(tenant, Objects.requireNonNullElse(run.flaw(), lack));
            } else if (run.flaw() != null && !(wanted != null && run.highest() > run.end())) {
                // Past what was promised, a gap may only mean that one shard has been quicker than another.
                harmed(tenant, run.flaw());
            }
        }

        /** The log between two snapshots serves restores to earlier positions. */
        private CompletableFuture<Void> checkObjects(int shard) {
            return LogObjectName.list(archive, cluster, shard).thenCompose(all -> {
                LogObjectName.afterMissing(all).stream()
                        .filter(name -> name.millis() >= oldestSnapshotMillis)
                        .forEach(name -> found(name.lackOfPredecessorIn(archive)));
                return Sweep.over(
                        all.stream()
                                .filter(name -> name.millis() >= oldestSnapshotMillis)
                                .toList(),
                        name -> noting(name.fetch(archive)));
            });
        }
    }
}
