package io.idgraph.backup.schedule;

import io.idgraph.backup.schedule.BackupMessages.SurveyLogs;
import io.idgraph.backup.schedule.BackupMessages.SurveyedLogs;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Answers a {@link LogSurvey} for the shards that this node leads. */
record HomeLogs(Shards shards) {
    void serve(Calls calls) {
        calls.serve(Method.SURVEY_LOGS, (_, in) -> {
            var request = SurveyLogs.read(in);
            Shard shard = shards.leader(request.shard());
            long objects = shard.histories().archived().objectsUnder(request.cluster());
            return CompletableFuture.completedFuture(
                    new SurveyedLogs(objects, partsOn(shard, request.cluster())).encode());
        });
        calls.serve(
                Method.LIST_POSITIONS_KEPT,
                (_, in) -> CompletableFuture.completedFuture(
                        positionsKept(shards.leaderEvenIfClosed(in.smallVarint()), in.hasMore() && in.bool())));
    }

    /** Where each home was before its latest leap. Throws until the shard has compared itself with its archived log. */
    private static ByteWriter positionsKept(Shard shard, boolean onlyInDoubt) {
        if (!shard.isClosed() && !shard.histories().archived().isCounted()) {
            throw new ServiceException(Failure.UNAVAILABLE, "shard " + shard.id() + " has yet to read the archive");
        }
        Map<Integer, Long> kept = new TreeMap<>();
        for (TenantReplica tenant : shard.tenants()) {
            HomeReplica home = tenant.ownership().activeOrLeaving();
            if (home != null && tenant.whySetAside() == null && (shard.isInDoubt() || !onlyInDoubt)) {
                kept.put(tenant.ref().id(), positionBeforeLeap(home));
            }
        }
        return new ByteWriter()
                .list(kept.entrySet(), (one, out) -> out.varint(one.getKey()).varint(one.getValue()));
    }

    private static long positionBeforeLeap(HomeReplica home) {
        long era = CounterJump.eraOf(home.positionAfter(0));
        while (era > 0 && !home.hasLost(CounterJump.startOf(era))) {
            era--;
        }
        return home.lastKeptBefore(CounterJump.startOf(era));
    }

    private List<LogSurvey.Part> partsOn(Shard shard, long cluster) {
        ArchiveMarks marks = shard.histories().archived();
        Map<Integer, LogSurvey.Part> parts = new TreeMap<>();
        if (marks.cluster() == cluster) {
            marks.spans().forEach(span -> parts.put(span.tenant(), new LogSurvey.Part(span, null, 0, 0, 0)));
        }
        for (TenantReplica tenant : shard.tenants()) {
            HomeReplica home = tenant.ownership().active();
            if (home != null) {
                int id = tenant.ref().id();
                var span = parts.containsKey(id) ? marks.spanOf(id) : new ArchiveMarks.Span(id, 0, 0);
                parts.put(
                        id,
                        new LogSurvey.Part(
                                span,
                                home.rules().position(),
                                lastRecordElsewhere(shard, home),
                                home.rules().counters().barsChangedAt,
                                home.purges().awaitedIn(cluster)));
            }
        }
        return List.copyOf(parts.values());
    }

    /** A home that passed the tenant on without an entry has nothing to archive, and this shard's own part is in its span. */
    private static long lastRecordElsewhere(Shard shard, HomeReplica home) {
        long last = 0;
        long before = 0;
        for (FormerHome former : home.formerHomes()) {
            if (former.shard() != shard.id() && former.throughPosition() > before) {
                last = former.throughPosition();
            }
            before = Math.max(before, former.throughPosition());
        }
        return last;
    }
}
