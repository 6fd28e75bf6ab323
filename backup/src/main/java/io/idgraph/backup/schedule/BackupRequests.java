package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.JobProgress;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Operators' calls, as asked of any node. */
final class BackupRequests implements BackupService {
    private static final long CALL_MILLIS = 6_500;
    private static final long KEYS_MILLIS = 2_500;
    private static final long ERASURES_MILLIS = BarKeeper.WAIT_MILLIS + 250;

    /** Kept back from a request's time, so that a revocation or an erasure is answered whatever the archive does. */
    private static final long ANSWER_MILLIS = 150;

    private final BackupContext context;
    private final ArchiveSetup setup;

    BackupRequests(BackupContext context, Calls calls) {
        this.context = context;
        setup = new ArchiveSetup(context, calls);
    }

    @Override
    public CompletableFuture<BackupSetting> set(
            String url, OptionalLong keepMillis, boolean abandons, TimeLimit limit) {
        return setup.set(url, keepMillis, abandons, limit, deadline(limit));
    }

    @Override
    public CompletableFuture<Void> turnOff(boolean abandons, TimeLimit limit) {
        return setup.turnOff(abandons, limit, deadline(limit));
    }

    @Override
    public CompletableFuture<BackupStatus> status(TimeLimit limit) {
        return ask(request(BackupAsk.STATUS), deadline(limit)).thenApply(BackupStatus::read);
    }

    @Override
    public CompletableFuture<JobProgress> snapshot(
            String job, @Nullable String tenant, @Nullable String url, TimeLimit limit) {
        ByteWriter request =
                request(BackupAsk.SNAPSHOT).string(job).optionalString(url).optionalString(tenant);
        return ask(request, deadline(limit)).thenApply(JobProgress::read);
    }

    @Override
    public CompletableFuture<JobProgress> verify(String job, @Nullable String url, TimeLimit limit) {
        return ask(request(BackupAsk.VERIFY).string(job).optionalString(url), deadline(limit))
                .thenApply(JobProgress::read);
    }

    @Override
    public CompletableFuture<Optional<Boolean>> areKeysArchived(TimeLimit limit) {
        return isArchived(request(BackupAsk.AWAIT_REGISTER), KEYS_MILLIS, limit);
    }

    @Override
    public CompletableFuture<Optional<Boolean>> areErasuresArchived(
            TenantEntry tenant, long position, TimeLimit limit) {
        return isArchived(
                request(BackupAsk.AWAIT_ERASURES).varint(tenant.id()).varint(position),
                Feature.ARCHIVED_ERASURES.isOnAt(context.directory().level()) ? ERASURES_MILLIS : 0,
                limit);
    }

    private CompletableFuture<Optional<Boolean>> isArchived(ByteWriter question, long millisMax, TimeLimit limit) {
        BackupSetting setting = context.catalog().setting();
        long millis = Math.min(Math.min(limit.millisLeft(), limit.millisAwaited()) - ANSWER_MILLIS, millisMax);
        if (!setting.writes() || millis <= 0) {
            return completedFuture(setting.hasArchive() ? Optional.of(false) : Optional.empty());
        }
        return ask(question, context.loop().millis() + millis)
                .thenApply(ByteReader::bool)
                .exceptionally(Futures.fallingBackTo(() -> false))
                .thenApply(Optional::of);
    }

    private static ByteWriter request(BackupAsk ask) {
        return new ByteWriter().constant(ask);
    }

    private CompletableFuture<ByteReader> ask(ByteWriter request, long deadline) {
        return context.groups().toLeader(ShardEntry.CONTROL_GROUP, Method.BACKUP, request, deadline);
    }

    private long deadline(TimeLimit limit) {
        return limit.deadline(context.loop(), CALL_MILLIS) - ANSWER_MILLIS;
    }
}
