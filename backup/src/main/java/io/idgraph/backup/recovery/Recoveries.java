package io.idgraph.backup.recovery;

import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.recovery.RecoveryMessages.Recover;
import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Runs recoveries on the control group's leader, so that every node leads a caller to the same one. A new leader begins
 * again with a new stand-in, which ends the earlier one.
 */
public final class Recoveries {
    private static final long WAIT_MILLIS = 2_000;
    /** For the next call of whoever has asked. A later one wants a new attempt. */
    private static final long OUTCOME_KEPT_MILLIS = 10_000;

    private record Job(RecoveryRequest request, Recovery recovery, CompletableFuture<RecoveryProgress> outcome) {}

    private final LeaderContext context;
    private final Archives archives;
    private final ScratchFile scratch;
    /** By name, since the tenant has another number once it is done. */
    private final Map<String, Job> jobs = new HashMap<>();

    /** Those that have just succeeded, since the answer may be lost. */
    private final Map<String, Job> succeeded = new HashMap<>();

    public Recoveries(LeaderContext context, Archives archives, ScratchFile scratch) {
        this.context = context;
        this.archives = archives;
        this.scratch = scratch;
    }

    /** Begins the recovery unless it is under way, and gives its progress after a while. From any node. */
    public static CompletableFuture<RecoveryProgress> ask(
            GroupCalls groups, TenantEntry tenant, RecoveryRequest request, long deadline) {
        ByteWriter call = new Recover(tenant.name(), request).encode();
        return groups.toLeader(ShardEntry.CONTROL_GROUP, Method.RECOVER, call, deadline)
                .thenApply(RecoveryProgress::read);
    }

    public void serve(Calls calls, Shards shards, Replicas replicas) {
        ShardRemains.serve(calls, shards);
        RemainingEvents.serve(calls, context, shards);
        new RecordCopy(context, shards).serve(calls);
        new SliceCopy(context, shards).serve(calls);
        calls.serve(Method.RECOVER, (_, in) -> {
            var call = Recover.read(in);
            String name = call.tenant();
            return GroupCalls.requireLeader(replicas.group(ShardEntry.CONTROL_GROUP))
                    .readBarrier()
                    .thenCompose(_ -> context.directory().refresh(context.deadline()))
                    .thenCompose(_ -> context.directory().tenant(name, context.deadline()))
                    .thenCompose(tenant -> watch(name, jobFor(tenant, call.request())))
                    .thenApply(progress -> progress.writeTo(new ByteWriter()));
        });
    }

    private Job jobFor(TenantEntry tenant, RecoveryRequest request) {
        Job known = jobs.get(tenant.name());
        if (known != null && known.request().equals(request)) {
            return known;
        }
        if (known != null && !known.outcome().isDone()) {
            throw new ServiceException(
                    Failure.CONFLICT, "the tenant is being recovered with other options; wait for that to end");
        }
        var recovery = new Recovery(context, archives, scratch, tenant, request);
        Job last = succeeded.get(tenant.name());
        var job = new Job(
                request,
                recovery,
                Futures.attempt(() -> recovery.run(
                        last != null && last.request().equals(request)
                                ? last.outcome().resultNow()
                                : null)));
        jobs.put(tenant.name(), job);
        Futures.whenDone(job.outcome(), (progress, failure) -> {
            if (failure == null && (last == null || !last.outcome().resultNow().equals(progress))) {
                succeeded.put(tenant.name(), job);
            }
            context.loop().schedule(OUTCOME_KEPT_MILLIS, () -> {
                jobs.remove(tenant.name(), job);
                succeeded.remove(tenant.name(), job);
            });
        });
        return job;
    }

    /** A failure has outlasted the recovery's own patience, so the caller is not asked to try again at once. */
    private CompletableFuture<RecoveryProgress> watch(String name, Job job) {
        return CompletableFuture.anyOf(job.outcome(), Futures.sleep(context.loop(), WAIT_MILLIS))
                .handle((_, thrown) -> {
                    if (!job.outcome().isDone()) {
                        return job.recovery().progress();
                    }
                    jobs.remove(name, job);
                    if (thrown != null) {
                        throw new ServiceException(
                                Failure.CONFLICT, ServiceException.of(thrown).getMessage());
                    }
                    return job.outcome().resultNow();
                });
    }
}
