package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.control.api.BackupCatalog;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Drives the archive while this node leads the control group, and answers operators' calls about it. */
final class BackupLeader {
    private static final long TICK_MILLIS = 250;
    private static final long REGISTER_WAIT_MILLIS = 2_000;

    private final BackupContext context;
    private final Replicas replicas;
    private final Jobs jobs;
    private final FormerArchives formerArchives;
    private @Nullable ArchiveMaintenance duty;
    private boolean isRefreshing;

    BackupLeader(BackupContext context, Replicas replicas) {
        this.context = context;
        this.replicas = replicas;
        jobs = new Jobs(context.loop());
        formerArchives = new FormerArchives(context);
    }

    void start(Calls calls) {
        calls.serve(Method.BACKUP, (_, in) -> {
            BackupAsk ask = in.constant(BackupAsk.values());
            GroupCalls.requireLeader(replicas.group(ShardEntry.CONTROL_GROUP));
            return refresh().thenCompose(_ -> answer(ask, in));
        });
        calls.serve(Method.CONFIRM_SNAPSHOT, (_, in) -> {
            var snapshot = SnapshotId.read(in);
            GroupCalls.requireLeader(replicas.group(ShardEntry.CONTROL_GROUP));
            return refresh().thenApply(_ -> new ByteWriter().bool(duty != null && duty.isUnsettled(snapshot)));
        });
        context.loop().every(TICK_MILLIS, this::tick);
    }

    List<Problem> problems() {
        if (duty != null) {
            return duty.problems();
        }

        return isLeading() ? lackOfBackup() : List.of();
    }

    private void tick() {
        if (isLeading()) {
            formerArchives.tick();
        }
        endStaleDuty();
        if (duty != null) {
            duty.tick();
        } else if (isLeading() && context.catalog().setting().writes() && !isRefreshing) {
            isRefreshing = true;
            Futures.whenDone(refresh(), (_, _) -> isRefreshing = false);
        }
    }

    /** No duty begins on the strength of a saved copy of the catalog, which may be from before a restore. */
    private CompletableFuture<Void> refresh() {
        return context.directory().refresh(context.deadline()).thenRun(() -> {
            if (!isLeading()) {
                throw ServiceException.tryOtherNode();
            }
            endStaleDuty();
            Destination destination = context.archives().destination();
            if (duty == null && destination != null) {
                duty = new ArchiveMaintenance(context, destination);
            }
        });
    }

    private void endStaleDuty() {
        long cluster = context.catalog().setting().cluster();
        if (duty != null && (!isLeading() || duty.destination().cluster() != cluster)) {
            duty.end();
            duty = null;
        }
    }

    private boolean isLeading() {
        Group control = replicas.group(ShardEntry.CONTROL_GROUP);
        return control != null && control.isLeader();
    }

    private CompletableFuture<ByteWriter> answer(BackupAsk ask, ByteReader in) {
        var out = new ByteWriter();
        return switch (ask) {
            case STATUS ->
                status().thenApply(status ->
                        status.writeTo(out, context.directory().level()));
            case AWAIT_REGISTER ->
                (duty == null
                                ? completedFuture(false)
                                : duty.awaitRegister(context.loop().millis() + REGISTER_WAIT_MILLIS))
                        .thenApply(out::bool);
            case AWAIT_ERASURES ->
                (duty == null ? completedFuture(false) : duty.awaitErasures(in.smallVarint(), in.varint()))
                        .thenApply(out::bool);
            case SNAPSHOT ->
                snapshot(in.string(), in.optional(ByteReader::string), in.optional(ByteReader::string))
                        .thenApply(progress -> progress.writeTo(out));
            case VERIFY ->
                verify(in.string(), in.optional(ByteReader::string)).thenApply(progress -> progress.writeTo(out));
        };
    }

    private CompletableFuture<BackupStatus> status() {
        return duty != null
                ? duty.status()
                : completedFuture(new BackupStatus(context.catalog().setting(), false, List.of()));
    }

    private CompletableFuture<JobProgress> snapshot(String id, @Nullable String url, @Nullable String name) {
        return jobs.follow("now " + id, job -> {
            var work = new SnapshotJob(context, tenantsNamed(name), job);
            ArchiveMaintenance own = dutyAt(url);
            if (own != null) {
                return work.toOwnArchive(own);
            }
            if (url == null) {
                throw new ServiceException(
                        Failure.NOT_FOUND, "the cluster writes to no archive; run `idgraph backup set`, or give a URL");
            }
            return work.to(context.archives().open(url));
        });
    }

    private CompletableFuture<JobProgress> verify(String id, @Nullable String url) {
        return jobs.follow("verify " + id, job -> {
            ArchiveMaintenance own = dutyAt(url);
            String place = url != null ? url : context.catalog().setting().url();
            if (place.isEmpty()) {
                throw new ServiceException(Failure.NOT_FOUND, "the cluster has no archive; give a URL");
            }
            var work = new VerifyJob(context, context.archives().open(place), job);
            return own != null ? work.ofOwn(own) : work.ofAll();
        });
    }

    private @Nullable ArchiveMaintenance dutyAt(@Nullable String url) {
        return url == null || url.equals(context.catalog().setting().url()) ? duty : null;
    }

    private List<TenantEntry> tenantsNamed(@Nullable String name) {
        List<TenantEntry> tenants = context.catalog().tenants().stream()
                .filter(tenant -> name == null || tenant.name().equals(name))
                .toList();
        if (name != null && tenants.isEmpty()) {
            throw new ServiceException(Failure.UNKNOWN_TENANT, "there is no tenant named " + name);
        }
        return tenants;
    }

    /** A whole tenant survives with any one replica. A spread one needs its shards to agree, or an archive. */
    private List<Problem> lackOfBackup() {
        if (context.catalog().awaitsSetting()) {
            return List.of(new Problem("restore_needs_archive", BackupCatalog.AWAITS_SETTING));
        }
        BackupSetting setting = context.catalog().setting();
        String why;
        if (setting.writes()) {
            return List.of();
        } else if (setting.hasArchive()) {
            why = "the cluster was restored, and only reads its archive " + setting.url();
        } else if (context.directory().hasSpreadTenant()) {
            why = "the cluster has no archive, so a spread tenant may not survive the loss of a shard";
        } else {
            return List.of();
        }
        return List.of(new Problem("no_backup", why + ". Run `idgraph backup set URL`"));
    }
}
