package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.recovery.LogEnd;
import io.idgraph.cluster.recovery.RecordCopy;
import io.idgraph.cluster.recovery.Remains;
import io.idgraph.cluster.recovery.StandInProgress;
import io.idgraph.cluster.recovery.Takeover;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CopiedSlice;
import io.idgraph.cluster.state.Leap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings back a tenant that is set aside. Its log is replayed into a <em>stand-in</em> with the same seed, which gives
 * the same positions and profile IDs, and the stand-in then takes its name. If the log has expired, or one shard cannot hold the tenant, its
 * records are copied instead. All progress is in the stand-in, so any node can
 * carry on where another call stopped.
 */
record Recovery(
        Loop loop,
        Directory directory,
        HomeRouter router,
        GroupCalls groups,
        HistoryReader history,
        Descriptions describer) {
    private static final long REPLAY_MILLIS_PER_CALL = 2_000;
    private static final int EVENTS_PER_PAGE = 5_000;
    private static final long REST_MILLIS = 20;

    private interface Way extends Function<Run, CompletableFuture<RecoveryProgress>> {}

    CompletableFuture<RecoveryProgress> advance(
            TenantEntry tenant, boolean discards, @Nullable PolicyChange policyIfLost, long deadline) {
        long pauseAt = loop.millis() + REPLAY_MILLIS_PER_CALL;
        return requireSetAside(tenant, discards, deadline)
                .thenCompose(_ -> requireNotRecovered(tenant, deadline))
                .thenCompose(_ -> chooseWay(tenant, discards, deadline))
                .thenCompose(way -> router.toLeader(
                                tenant, Method.STOP_HOME, (out, _) -> out.i64(tenant.seed()), deadline)
                        .thenApply(reply -> withPolicy(LogEnd.read(reply), policyIfLost))
                        .thenCompose(end -> directory
                                .ensureStandIn(tenant, discards, deadline)
                                .thenCompose(
                                        standIn -> way.apply(new Run(this, tenant, standIn, end, pauseAt, deadline)))));
    }

    /** A directory that has gone back may list as a stand-in what has taken writes since, and starting afresh would end it. */
    private CompletableFuture<Void> requireNotRecovered(TenantEntry tenant, long deadline) {
        TenantEntry standIn = directory.standInFor(tenant);
        if (standIn == null) {
            return CompletableFuture.completedFuture(null);
        }
        return Takeover.ask(groups, standIn, tenant, deadline)
                .thenCompose(takeover -> !takeover.hasHappened()
                        ? CompletableFuture.completedFuture(null)
                        : directory
                                .replace(tenant, standIn, tenant.wantedShards(), deadline)
                                .thenRun(() -> {
                                    throw new ServiceException(
                                            Failure.CONFLICT,
                                            "the tenant had been recovered already, and has its name back");
                                }));
    }

    /** The log is best, since the stand-in then has it too, and none of a failed command's causes in its records. */
    private CompletableFuture<Way> chooseWay(TenantEntry tenant, boolean discards, long deadline) {
        if (discards) {
            return CompletableFuture.completedFuture(Run::finish);
        }
        return router.toLeader(tenant, Method.ASK_COPYABLE, (_, _) -> {}, deadline)
                .thenApply(Remains::read)
                .thenCompose(remains -> isLogWhole(tenant, remains, deadline).<Way>thenApply(isWhole -> {
                    if (remains.isCopyable()) {
                        return isWhole ? run -> run.copyOrReplay(remains.needsItsShards()) : Run::copy;
                    }
                    // A replay that has begun may be past the part that has expired, but only a home knows where it
                    // ends.
                    if (!isWhole
                            && (directory.standInFor(tenant) == null
                                    || remains.startsOfLog().isEmpty())) {
                        throw logIsNotWhole();
                    }
                    return run -> run.replay(List.of());
                }));
    }

    private CompletableFuture<Boolean> isLogWhole(TenantEntry tenant, Remains remains, long deadline) {
        return Futures.all(remains.startsOfLog().stream()
                        .map(after -> read(tenant, new HistoryRequest(HistoryRequest.Feed.LOG, after, 1), deadline))
                        .toList())
                .thenApply(_ -> !remains.startsOfLog().isEmpty())
                .exceptionallyCompose(thrown -> isLogMissing(thrown)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(thrown));
    }

    /** Under the default policy, the events that are sent again could merge strangers. */
    private static LogEnd withPolicy(LogEnd end, @Nullable PolicyChange given) {
        if (end.policy() != null) {
            return end;
        }
        String objection = given == null
                ? "the tenant's policy was lost with its home; recover it with the options of tenant create, or over HTTP with the field policy, written as for a PUT"
                : given.objectionGiven(Policy.DEFAULT);
        if (objection != null) {
            throw new ServiceException(Failure.CONFLICT, objection);
        }
        return new LogEnd(
                end.position(),
                end.repairedBefore(),
                Objects.requireNonNull(given).applyTo(Policy.DEFAULT));
    }

    /** A home does not know when one of its slices is. */
    private CompletableFuture<Void> requireSetAside(TenantEntry tenant, boolean discards, long deadline) {
        return describer
                .latest(tenant, deadline)
                .thenCompose(info -> Futures.all(Stream.of(
                                info.shards(), tenant.wantedShards(), List.of(tenant.wantedHome()))
                        .flatMap(List::stream)
                        .distinct()
                        .map(shard -> groups.toLeader(
                                shard,
                                Method.CHECK_SLICE,
                                new Address(shard, tenant.id()).request().varint(0),
                                deadline))
                        .toList()))
                .handle((_, thrown) -> {
                    ServiceException failure = thrown == null
                            ? new ServiceException(
                                    Failure.CONFLICT, "the tenant is not set aside, so there is nothing to recover")
                            : ServiceException.of(thrown);
                    // A home that is lost without trace sets nothing aside, and may yet have left slices.
                    boolean hasNoHome = discards && failure.failure() == Failure.UNKNOWN_TENANT;
                    if (failure.failure() != Failure.SET_ASIDE && !hasNoHome) {
                        throw failure;
                    }
                    return null;
                });
    }

    private CompletableFuture<List<HistoryRecord>> page(TenantEntry tenant, long after, long deadline) {
        return read(tenant, new HistoryRequest(HistoryRequest.Feed.LOG, after, EVENTS_PER_PAGE), deadline)
                .exceptionallyCompose(Recovery::explain);
    }

    CompletableFuture<List<HistoryRecord>> read(TenantEntry tenant, HistoryRequest request, long deadline) {
        return history.page(tenant, request, deadline)
                .thenApply(FeedPage::records)
                // One page can use up the tenant's share of a node, and the call must get on to the next.
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.OVERLOADED
                        ? Futures.sleep(loop, REST_MILLIS).thenCompose(_ -> read(tenant, request, deadline))
                        : CompletableFuture.failedFuture(thrown));
    }

    private static boolean isLogMissing(Throwable thrown) {
        Failure failure = ServiceException.of(thrown).failure();
        return failure == Failure.GONE || failure == Failure.UNKNOWN_TENANT;
    }

    /** A part of the log could bring back a link whose retraction it lacks, so it is all or nothing. */
    private static <T> CompletableFuture<T> explain(Throwable thrown) {
        if (isLogMissing(thrown)) {
            return CompletableFuture.failedFuture(logIsNotWhole());
        }
        return ServiceException.of(thrown).failure() == Failure.OVERTAKEN
                ? ServiceException.failed(Failure.UNAVAILABLE, "another call is recovering the tenant")
                : CompletableFuture.failedFuture(thrown);
    }

    private static ServiceException logIsNotWhole() {
        return new ServiceException(
                Failure.CONFLICT,
                "the tenant's log is no longer kept whole, and its shards do not show one moment; "
                        + "with discard it starts empty");
    }

    private record Run(
            Recovery recovery, TenantEntry tenant, TenantEntry standIn, LogEnd end, long pauseAt, long deadline) {
        CompletableFuture<RecoveryProgress> replay(List<HistoryRecord> records) {
            return send(0, records).thenCompose(progress -> {
                long reached = progress.position();
                if (reached > end.position()) {
                    return takeOverFinished(progress);
                }
                if (progress.isCopy()) {
                    return startAfresh();
                }
                if (!records.isEmpty() && recovery.loop.millis() >= pauseAt) {
                    return CompletableFuture.completedFuture(unfinished(reached));
                }
                return recovery.page(tenant, reached, deadline)
                        .thenCompose(next -> next.isEmpty() ? finish() : replay(next));
            });
        }

        /** Room changes as a stand-in grows, so it decides only how one begins. */
        CompletableFuture<RecoveryProgress> copyOrReplay(boolean prefersCopy) {
            return send(0, List.of())
                    .thenCompose(reached ->
                            reached.isCopy() || (prefersCopy && reached.position() == 0) ? copy() : replay(List.of()));
        }

        CompletableFuture<RecoveryProgress> copy() {
            return send(0, List.of()).thenCompose(reached -> {
                if (reached.position() > end.position()) {
                    return takeOverFinished(reached);
                }
                if (reached.position() == 0) {
                    return copyMore();
                }
                // It may be a replay, begun before a former home's part of the log expired.
                return reached.isCopy() && reached.position() == end.position() ? finish() : startAfresh();
            });
        }

        private CompletableFuture<RecoveryProgress> copyMore() {
            var ref = new TenantRef(standIn.id(), standIn.seed());
            return recovery.router
                    .toLeader(
                            tenant, Method.COPY_RECORDS, (out, _) -> ref.writeTo(out.varint(standIn.home())), deadline)
                    .exceptionallyCompose(Recovery::explain)
                    .thenApply(ByteReader::zigzag)
                    .thenCompose(point -> {
                        if (point == RecordCopy.SPOILT) {
                            return startAfresh();
                        }
                        long share = (long) ((double) point / CopiedSlice.COMPLETE * end.position());
                        return recovery.loop.millis() < pauseAt
                                ? copy()
                                : CompletableFuture.completedFuture(unfinished(share));
                    });
        }

        /** An empty one may be what an interrupted discard has left, and one with another policy is half salvaged. */
        private CompletableFuture<RecoveryProgress> takeOverFinished(StandInProgress found) {
            return found.isEmpty() || !Objects.equals(found.policy(), end.policy()) ? startAfresh() : takeOver(found);
        }

        private CompletableFuture<RecoveryProgress> startAfresh() {
            return recovery.directory.ensureStandIn(tenant, true, deadline).thenApply(_ -> unfinished(0));
        }

        private RecoveryProgress unfinished(long position) {
            return new RecoveryProgress(false, position, end.position());
        }

        /** The last entry repeats the policy beyond a leap, so nothing that the old tenant gave out comes again. */
        CompletableFuture<RecoveryProgress> finish() {
            Policy policy = Objects.requireNonNull(end.policy());
            long position = Leap.firstPositionAfter(end.position(), recovery.directory.roughMillis());
            var last = new HistoryRecord(
                    tenant.id(), position, 1, LogEntry.encode(policy, false).reader());
            return send(end.repairedBefore(), List.of(last)).thenCompose(this::takeOver);
        }

        private CompletableFuture<RecoveryProgress> takeOver(StandInProgress reached) {
            // A copy lies where the tenant did, and would else be gathered on its home.
            List<Integer> shards = reached.isCopy() ? tenant.wantedShards() : List.of(standIn.home());
            return recovery.groups
                    .toLeader(
                            standIn.home(), Method.FINISH_STAND_IN, toStandIn().varint(reached.position()), deadline)
                    .thenCompose(_ -> recovery.directory.replace(tenant, standIn, shards, deadline))
                    .thenApply(_ -> new RecoveryProgress(true, reached.position(), end.position()));
        }

        private ByteWriter toStandIn() {
            return new TenantRef(standIn.id(), standIn.seed()).writeTo(new ByteWriter().varint(standIn.home()));
        }

        private CompletableFuture<StandInProgress> send(long repairedBefore, List<HistoryRecord> records) {
            return recovery.groups
                    .toLeader(
                            standIn.home(),
                            Method.REPLAY_LOG,
                            toStandIn().varint(repairedBefore).list(records, HistoryRecord::writeTo),
                            deadline)
                    .thenApply(StandInProgress::read)
                    .exceptionallyCompose(Recovery::explain);
        }
    }
}
