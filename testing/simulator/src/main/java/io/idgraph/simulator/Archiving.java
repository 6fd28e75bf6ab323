package io.idgraph.simulator;

import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.node.Node;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.traffic.Client;
import io.idgraph.simulator.traffic.Tenant;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Keeps an archive through a run's faults, and then restores a copy of a tenant for the checker to judge. */
final class Archiving {
    private static final String COPY = "copy";
    private static final int SNAPSHOT_GAP_MILLIS = 12_000;
    private static final int SETTING_GAP_MILLIS = 1_000;
    private static final int WRITES_TO_COPY = 8;

    /** A number that no other client has, since it goes into the IDs of events. */
    private static final int CLIENT_OF_COPY = 99;

    private final World world;
    private final Observer observer;
    private final Cluster cluster;
    private final Recovery recovery;
    private final Operator operator;
    private boolean isStopped;

    Archiving(World world, Observer observer, Cluster cluster, Recovery recovery) {
        this.world = world;
        this.observer = observer;
        this.cluster = cluster;
        this.recovery = recovery;
        operator = new Operator(world, observer, cluster);
    }

    void start() {
        world.schedule(world.random().nextInt(SETTING_GAP_MILLIS), () -> {
            if (!isStopped) {
                Futures.whenDone(operator.anyRunningNode().call("backup set", Archiving::set), (_, thrown) -> {
                    if (thrown == null) {
                        snapshotNowAndThen();
                    } else {
                        start();
                    }
                });
            }
        });
    }

    /** So that the rest must come from the archived log. */
    void stopSnapshots() {
        isStopped = true;
    }

    /**
     * Half the copies are of the log's end, which must be in reach. An earlier position may lie in a gap that a fault
     * has left. The copy then gets old events and new ones, whose outcomes show its marks and the event IDs that it knows.
     */
    Tenant restoreCopyOf(Tenant source, boolean expires) {
        operator.insist("backup set", Archiving::set);
        long end = source.history().logEnd();
        long oldest = oldestOnceArchived(source.plan().name(), end);
        if (oldest > end) {
            // The archive has only just begun, and a new leader's sweep came before its first snapshot.
            recovery.finish(source, 0);
            if (source.history().logEnd() < oldest) {
                throw new AssertionError("a promise was broken: the archive begins past the log's end, at " + oldest);
            }
            return restoreCopyOf(source, expires);
        }
        List<Long> positions = source.history().log().stream()
                .map(LogEntry::position)
                .filter(position -> position >= oldest)
                .toList();
        long wanted = world.chance(0.5) ? end : world.pick(positions);
        if (!restore(source, wanted, wanted < end)) {
            observer.count("a position in a gap of the archive", 1);
            wanted = end;
            restore(source, wanted, false);
        }
        observer.count("copies restored", 1);

        Tenant copy = source.copyAt(wanted, COPY);
        List<Event> old = source.eventsSaved();
        var client = new Client(world, cluster, copy, CLIENT_OF_COPY, 1, expires);
        for (int i = 0; i < WRITES_TO_COPY; i++) {
            List<Event> again = Stream.generate(() -> world.pick(old)).limit(4).toList();
            recovery.patience().answered("a write", () -> copy.write(world.pick(cluster.members()), again));
            recovery.patience().answered("a write", () -> client.write(world.pick(cluster.members())));
        }
        recovery.awaitStillness(List.of(copy));
        recovery.finish(copy, wanted);
        requireNobodyBack(source, copy, wanted);
        return copy;
    }

    /** Judges the copy as it opened, before any client wrote to it. */
    private static void requireNobodyBack(Tenant source, Tenant copy, long restoredTo) {
        var latest = new Model();
        var opened = new Model();
        source.history().plainLog().forEach(logged -> latest.apply(logged.position(), logged.entry()));
        copy.history().plainLog().stream()
                .takeWhile(logged -> logged.position() <= restoredTo
                        || !(logged.entry() instanceof Event event)
                        || event.isFromSystem())
                .forEach(logged -> opened.apply(logged.position(), logged.entry()));
        for (Event event : source.eventsSaved()) {
            for (String identifier : event.identifiers()) {
                if ((latest.isErased(identifier) && opened.resolve(identifier) != null)
                        || (latest.isBelowFloor(identifier, event.ts())
                                && !opened.isBelowFloor(identifier, event.ts()))) {
                    throw new AssertionError(
                            "a promise was broken: a restore has forgotten the erasure of " + identifier);
                }
            }
        }
    }

    private static CompletableFuture<BackupSetting> set(Node node) {
        return node.backups().set(Cluster.ARCHIVE, OptionalLong.empty(), TimeLimit.NONE);
    }

    private void snapshotNowAndThen() {
        world.schedule((long) (world.random().nextExponential() * SNAPSHOT_GAP_MILLIS), () -> {
            if (!isStopped) {
                String job = "job-" + world.millis();
                Futures.detach(operator.anyRunningNode()
                        .call("backup now", node -> node.backups().snapshot(job, null, null, TimeLimit.NONE)));
                snapshotNowAndThen();
            }
        });
    }

    /** A new leader's sweep may have taken the log further. */
    private long oldestOnceArchived(String name, long end) {
        return operator.insist(
                        "backup status",
                        node -> node.backups().status(TimeLimit.NONE).thenApply(status -> {
                            BackupStatus.Tenant saved = status.tenants().stream()
                                    .filter(tenant -> tenant.name().equals(name)
                                            && Objects.requireNonNullElse(tenant.archivedTo(), 0L) >= end
                                            && tenant.removalsArchivedTo() >= end)
                                    .findFirst()
                                    .orElse(null);
                            Operator.require(saved != null, "not archived through " + end + ": " + status);
                            return Objects.requireNonNull(
                                            Objects.requireNonNull(saved).oldest())
                                    .position();
                        }))
                .orElseThrow();
    }

    /** False for a gap. A snapshot can be ahead of the archived log, so an earlier position may be yet to come. */
    private boolean restore(Tenant source, long to, boolean isEarlier) {
        var request = RestoreRequest.ofOne(
                Cluster.ARCHIVE, source.plan().name(), to, COPY, world.random().nextInt(4));
        var whole = new RestoreProgress.Result(COPY, RestoreProgress.Status.RESTORED, to, 0, false, null);
        List<RestoreProgress> attempts = new ArrayList<>();
        recovery.patience().eventually(() -> {
            attempts.add(operator.restore(request));
            String told = attempts.getLast().toString();
            return isEarlier && told.contains("has nothing past") ? told : null;
        });
        RestoreProgress ended = attempts.getLast();
        boolean isWhole = ended.results().equals(List.of(whole));
        if (!isWhole && !(isEarlier && ended.toString().contains("has a gap"))) {
            throw new AssertionError("a promise was broken: a restore to " + to + " ended as " + ended);
        }
        return isWhole;
    }
}
