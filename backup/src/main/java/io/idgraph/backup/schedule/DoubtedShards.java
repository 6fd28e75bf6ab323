package io.idgraph.backup.schedule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Register;
import io.idgraph.backup.logarchive.ForgottenLog;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends the doubts of the shards that this node leads, once the archive has shown that neither they nor the catalog have gone
 * back. After a plain power loss that needs no control group, which may be waiting for a node.
 */
final class DoubtedShards {
    /** A wait that is shorter is no problem. */
    static final long PATIENCE_MILLIS = 5_000;

    private static final long TICK_MILLIS = 50;
    private static final long RETRY_MILLIS = 500;

    private final BackupContext context;
    private final Shards shards;
    private final LeaderContext homes;
    private final Map<Shard, Wait> waits = new LinkedHashMap<>();

    DoubtedShards(BackupContext context, Shards shards, LeaderContext homes) {
        this.homes = homes;
        this.context = context;
        this.shards = shards;
    }

    static Problem problem(String effect, String obstacle, List<String> voters) {
        return new Problem(
                "archive_awaited",
                "%s after a reboot, until the archive has shown that no disk went back, and %s. Repair that; or, if no disk was restored, run idgraph vouch %s"
                        .formatted(
                                effect,
                                obstacle,
                                String.join(
                                        " ",
                                        LoopIds.nodesOf(voters.stream().sorted().toList()))));
    }

    void start() {
        context.loop().every(TICK_MILLIS, this::tick);
    }

    /** Whatever a shard has acknowledged is on one disk of any majority. */
    void vouch(List<String> nodes) {
        waits.keySet().stream()
                .filter(shard ->
                        waitsHere(shard) && LoopIds.areMostOn(shard.group().voters(), nodes))
                .forEach(shard -> Futures.detach(Futures.attempt(shard::endDoubt)));
    }

    List<Problem> problems() {
        return waits.values().stream()
                .filter(wait -> waitsHere(wait.shard) && context.loop().millis() >= wait.beganAt + PATIENCE_MILLIS)
                .map(Wait::describe)
                .toList();
    }

    private void tick() {
        waits.keySet().removeIf(shard -> !waitsHere(shard));
        for (Shard shard : shards.all()) {
            if (waitsHere(shard)) {
                waits.computeIfAbsent(shard, Wait::new).tick();
            }
        }
    }

    private boolean waitsHere(Shard shard) {
        return shard.isInDoubt()
                && shard.equals(shards.replicaEvenIfInDoubt(shard.id()))
                && shard.group().isLeader();
    }

    /** One shard, for as long as this node leads it in doubt. */
    private final class Wait {
        private final Shard shard;
        private final long beganAt = context.loop().millis();
        private long dueAt = beganAt;
        private @Nullable String lastFailure;

        Wait(Shard shard) {
            this.shard = shard;
        }

        void tick() {
            if (context.loop().millis() >= dueAt && obstacle() == null) {
                dueAt = Long.MAX_VALUE;
                CompletableFuture<Void> ending = Futures.attempt(this::compare)
                        .thenCompose(_ -> obstacle() == null && equals(waits.get(shard))
                                ? shard.endDoubt()
                                : completedFuture(null));
                Futures.whenDone(ending, (_, failure) -> {
                    lastFailure = failure == null ? null : failure.getMessage();
                    dueAt = context.loop().millis() + (failure == null ? 0 : RETRY_MILLIS);
                });
            }
        }

        private @Nullable String obstacle() {
            BackupSetting setting = context.catalog().setting();
            ArchiveMarks marks = shard.histories().archived();
            OpenCensus census = context.directory().censuses().open();
            if (census != null && census.coversAll()) {
                return "the census has not ended";
            }
            if (setting.writes() && marks.cluster() != setting.cluster()) {
                return "it has not taken up " + setting.url();
            }
            return context.catalog().awaitsComparison() ? "the control group has not read " + setting.url() : null;
        }

        /**
         * A home that lacks some of the log is set aside before this ends. If the archive has a later catalog than this node,
         * only the control group can tell whether it has lost that.
         */
        private CompletableFuture<Void> compare() {
            BackupSetting setting = context.catalog().setting();
            if (!setting.writes()) {
                return completedFuture(null);
            }
            Archive archive = context.archives().open(setting.url());
            return new ForgottenLog(homes, shard, archive)
                    .checkNewest()
                    .thenCompose(_ -> archive.has(ArchivePaths.next(setting.cluster())))
                    .thenCompose(wasLeft -> Register.newestVersion(archive, setting.cluster())
                            .thenCompose(newest ->
                                    wasLeft || newest > context.directory().version()
                                            ? context.directory().refresh(context.deadline())
                                            : completedFuture(null)));
        }

        Problem describe() {
            String obstacle = obstacle();
            if (obstacle == null) {
                obstacle = lastFailure == null ? "it has not answered" : "the comparison fails: " + lastFailure;
            }
            return problem(
                    "shard " + shard.id() + " serves nothing",
                    obstacle,
                    shard.group().voters());
        }
    }
}
