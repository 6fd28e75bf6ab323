package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.Archives.Destination;
import io.idgraph.backup.schedule.TenantBackup.Step;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Futures;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the steps that the tenants' backups need, a few at a time. */
final class SnapshotSchedule {
    private static final long PATIENCE_MILLIS = 30_000;

    private final BackupContext context;
    private final Destination destination;
    private final Findings findings;

    /** Apart, so that a new tenant waits neither for a large one nor for the daily round. */
    private final Lane urgent = new Lane(16);

    private final Lane routine = new Lane(2);
    private final Lane spread = new Lane(2);
    private Map<Long, TenantBackup> byLineage = new LinkedHashMap<>();
    private List<Problem> problems = List.of();
    private boolean mayTake;

    SnapshotSchedule(BackupContext context, Destination destination, Findings findings) {
        this.context = context;
        this.destination = destination;
        this.findings = findings;
    }

    Collection<TenantBackup> tenants() {
        return byLineage.values();
    }

    @Nullable
    TenantBackup find(long lineage) {
        return byLineage.get(lineage);
    }

    /** Whether it may yet appear in the archive, as far as this leader knows. */
    boolean isUnsettled(SnapshotId snapshot) {
        TenantBackup tenant = find(snapshot.lineage());
        return tenant != null && tenant.unsettled().contains(snapshot);
    }

    List<Problem> problems() {
        return problems;
    }

    /** Takes in the catalog's tenants, and what their homes have said. */
    void update(LogSurvey survey) {
        Map<Long, TenantBackup> present = new LinkedHashMap<>();
        for (TenantEntry tenant : context.catalog().tenants()) {
            TenantBackup known = find(tenant.lineage().id());
            TenantBackup backup = known != null ? known : new TenantBackup(context, destination, findings, tenant);
            backup.update(tenant, survey.homeOf(tenant.id()), survey.extent());
            present.put(tenant.lineage().id(), backup);
        }
        byLineage = present;
    }

    /** Pruning goes on while snapshots may not be taken, since it may be what makes room for the register. */
    void run(Retention retention, boolean mayTakeSnapshots) {
        mayTake = mayTakeSnapshots;
        pause();
        tenants().forEach(backup -> enqueue(backup, retention));
        List.of(urgent, routine, spread).forEach(lane -> lane.advance(retention));
        List<TenantBackup> failing = tenants().stream()
                .filter(backup -> backup.lastingFailure(PATIENCE_MILLIS) != null)
                .toList();
        problems = failing.isEmpty() ? overdue() : List.of(behind(failing.getFirst(), failing.size() - 1));
    }

    /** Steps under way run to their end. */
    void pause() {
        List.of(urgent, routine, spread).forEach(lane -> lane.waiting.clear());
    }

    private List<Problem> overdue() {
        List<TenantBackup> waiting = tenants().stream()
                .filter(backup -> backup.isOverdue(PATIENCE_MILLIS))
                .toList();
        return waiting.isEmpty()
                ? List.of()
                : List.of(new Problem(
                        "backup_behind",
                        "the tenant " + waiting.getFirst().tenant().name()
                                + (waiting.size() > 1 ? " and " + (waiting.size() - 1) + " more have" : " has")
                                + " waited for a snapshot for over " + PATIENCE_MILLIS / 1000
                                + " seconds, and a restore may need it. See `idgraph backup status`"));
    }

    private static Problem behind(TenantBackup first, int others) {
        return new Problem(
                "backup_behind",
                "no snapshot can be taken of the tenant " + first.tenant().name() + (others > 0 ? " and others" : "")
                        + ": " + first.lastingFailure(PATIENCE_MILLIS) + ". See `idgraph backup status`");
    }

    private void enqueue(TenantBackup backup, Retention retention) {
        Step step = backup.next(retention, mayTake);
        if (step == null) {
            return;
        }
        Lane lane = laneOf(backup, step);
        if (lane == spread && step == Step.RESCUE) {
            lane.waiting.addFirst(backup);
        } else {
            lane.waiting.addLast(backup);
        }
    }

    private Lane laneOf(TenantBackup backup, Step step) {
        if (step != Step.SURVEY && backup.tenant().wantedShards().size() > 1) {
            return spread;
        }
        return step == Step.SURVEY || step == Step.RESCUE ? urgent : routine;
    }

    private final class Lane {
        final Deque<TenantBackup> waiting = new ArrayDeque<>();
        private final int runningMax;
        private int running;

        Lane(int runningMax) {
            this.runningMax = runningMax;
        }

        void advance(Retention retention) {
            while (running < runningMax && !waiting.isEmpty()) {
                TenantBackup backup = waiting.removeFirst();
                Step step = backup.next(retention, mayTake);
                if (step != null) {
                    running++;
                    Futures.whenDone(backup.run(step, retention), context.loop(), (_, _) -> {
                        running--;
                        advance(retention);
                    });
                }
            }
        }
    }
}
