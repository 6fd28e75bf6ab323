package io.idgraph.backup.logarchive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Verdict;
import io.idgraph.rpc.Sweep;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Compares a shard with the log objects that it does not remember writing. After a power loss its homes have all their
 * positions. One that has leapt over any is from snapshots that nobody marked, and is set aside.
 */
public record ForgottenLog(LeaderContext context, Shard shard, Archive archive) {
    private static final long FIRST_WINDOW_MILLIS = Duration.ofMinutes(5).toMillis();
    private static final int WINDOW_GROWTH = 4;

    /** For a shard whose tenants wait. A week of its log has 120,000 objects, so it lists back only to one that it remembers. */
    public CompletableFuture<Void> checkNewest() {
        return listNewest(FIRST_WINDOW_MILLIS).thenCompose(this::check);
    }

    private CompletableFuture<List<LogObjectName>> listNewest(long windowMillis) {
        long cluster = shard.histories().archived().cluster();
        long lastRemembered = shard.objectsRemembered() - 1;
        long since = context.directory().lateMillis() - windowMillis;
        if (lastRemembered < 0
                || since <= 0
                || windowMillis > context.directory().backups().setting().keepMillis()) {
            return LogObjectName.list(archive, cluster, shard.id());
        }
        return LogObjectName.listSince(archive, cluster, shard.id(), since)
                .thenCompose(names -> names.stream().anyMatch(name -> name.sequence() == lastRemembered)
                        ? completedFuture(names)
                        : listNewest(WINDOW_GROWTH * windowMillis));
    }

    CompletableFuture<Void> check(List<LogObjectName> names) {
        ArchiveMarks marks = shard.histories().archived();
        List<LogObjectName> forgotten = names.stream()
                .filter(name -> name.sequence() >= marks.objectsUnder(name.cluster()))
                .toList();
        Map<Integer, Long> lastByTenant = new TreeMap<>();
        return Sweep.over(forgotten, name -> Archive.flawIn(read(name, lastByTenant)))
                .thenCompose(_ -> Sweep.over(lastByTenant.entrySet(), last -> judge(last.getKey(), last.getValue())));
    }

    private CompletableFuture<Void> read(LogObjectName name, Map<Integer, Long> lastByTenant) {
        return archive.get(name.text())
                .thenAccept(content -> LogObject.read(content)
                        .tenants()
                        .forEach((id, owner) -> lastByTenant.merge(id, owner.lastPosition(), Math::max)));
    }

    private CompletableFuture<Void> judge(int id, long archived) {
        return shard.latestEvenIfSetAside(id).thenCompose(_ -> {
            TenantReplica tenant = shard.tenant(id);
            HomeReplica home = tenant == null ? null : tenant.ownership().active();
            if (tenant == null || home == null || !home.hasLost(archived)) {
                return completedFuture(null);
            }
            Verdict verdict = Verdict.ofFork(home.rules().position(), home.lastKeptBefore(archived), archived);
            return context.directory()
                    .censuses()
                    .noteFork(id, verdict, context.deadline())
                    .thenCompose(_ -> shard.setAside(tenant.ref(), Objects.requireNonNull(verdict.cause())));
        });
    }
}
