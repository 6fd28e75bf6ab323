package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.FolderHistories;
import io.idgraph.backup.logarchive.ArchivedLog;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.SimulatedStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the shards' leaders put in the archive, as a reader finds it. */
class ArchivedLogTest extends LossFixture {
    private final RestoreFixture fixture = new RestoreFixture(cluster);
    private final SimulatedStore store = fixture.store();
    private final Platform reader = cluster.world.addMachine("reader").start();
    private final Archive archive = new Archives(reader, () -> BackupSetting.NONE).open(RestoreFixture.URL);
    private final ScratchFile scratch = new ScratchFile(reader.disk());
    private int events;

    ArchivedLogTest() throws IOException {
        super(NodeSettings.defaults().withEventsKept(100));
        setArchive();
        cluster.world.runFor(2_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void everyAcknowledgedEventIsThereThroughFailoversMovesAndAFailingStore(long seed) {
        var random = new Random(seed);
        TenantEntry tenant = fixture.tenant("t", seed % 2 == 0 ? 1 : 4);
        Map<Long, Event> acknowledged = new TreeMap<>();
        store.setFailureRate(0.3);
        for (int round = 0; round < 30; round++, events += 200) {
            Event[] batch = RestoreFixture.history(events, events + 200);
            Outcomes outcomes = cluster.write("n1", tenant, batch);
            List<Event> packed = EventBatch.of(List.of(batch)).events();
            IntStream.range(0, batch.length).forEach(i -> acknowledged.put(outcomes.position(i), packed.get(i)));
            cluster.world.runFor(random.nextInt(4_000));
            if (random.nextInt(3) == 0) {
                cluster.world.machine(cluster.leaderOfHome(tenant)).kill();
                cluster.world.runFor(random.nextInt(3_000));
                cluster.startStopped();
            } else if (random.nextInt(3) == 0) {
                int home = 1 + random.nextInt(4);
                cluster.wish(tenant, home, seed % 2 == 0 ? List.of(home) : List.of(1, 2, 3, 4));
            }
        }
        store.setFailureRate(0);
        cluster.world.runFor(10_000);

        ArchivedRun run = runOf(tenant);

        assertThat(run.flaw()).isNull();
        assertThat(eventsOf(run)).containsAllEntriesOf(acknowledged).hasSameSizeAs(acknowledged);
    }

    @Test
    void theArchiveIsNeverFifteenSecondsBehindThoughItsWriterDies() {
        TenantEntry tenant = fixture.tenant("t", 1);
        String leader = cluster.lastingLeaderOfHome(tenant);
        String gateway = others(leader).getFirst();
        var acknowledgedAt = new TreeMap<Long, Long>();
        for (int step = 0; step < 80; step++) {
            long position =
                    cluster.write(gateway, tenant, link(1, "cookie:" + step)).position(0);
            acknowledgedAt.put(cluster.world.millis(), position);
            if (step == 29) {
                cluster.world.machine(leader).kill();
            }
            cluster.world.runFor(500);
            var due = acknowledgedAt.floorEntry(cluster.world.millis() - 14_000);
            assertThat(runOf(tenant).end()).isGreaterThanOrEqualTo(due == null ? 0 : due.getValue());
        }
    }

    @Test
    void aMovedHomeLeavesNoGapAtAnyMoment() {
        TenantEntry tenant = fixture.tenant("t", 1);
        for (int step = 0; step < 200; step++) {
            if (step % 37 == 20) {
                int home = fixture.describe(tenant).home() % 4 + 1;
                cluster.wish(tenant, home, List.of(home));
            }
            cluster.write("n1", tenant, link(1, "cookie:" + step));
            cluster.world.runFor(300);
            assertThat(runOf(tenant).flaw()).isNull();
        }
    }

    @Test
    void aHomeKeepsItsLogWhileTheArchiveIsDown() {
        TenantEntry tenant = fixture.tenant("t", 1);
        store.setUnreachable(true);
        long end = write(tenant, 100);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(100_000);
        assertThat(problems()).anyMatch(problem -> problem.contains("which keeps them"));

        store.setUnreachable(false);
        cluster.world.runFor(100_000);

        assertThat(runOf(tenant).end()).isEqualTo(end);
        assertThat(problems()).isEmpty();
    }

    @Test
    void butNotAtTheCostOfItsWritesAndTheGapIsNamedAndCoveredByASnapshot() {
        TenantEntry tenant = fixture.tenant("t", 1);
        long beforeGap = write(tenant, 1);
        cluster.world.runFor(10_000);
        store.setUnreachable(true);
        cluster.nodeMachines().forEach(machine -> machine.drive().fill(1 << 30));
        long end = write(tenant, 100);
        cluster.world.runFor(100_000);
        assertThat(problems()).anyMatch(problem -> problem.contains("could not keep all"));

        store.setUnreachable(false);
        cluster.world.runFor(120_000);

        ArchivedRun run = runOf(tenant);
        assertThat(List.of(run.end(), run.highest())).containsExactly(beforeGap, end);
        assertThat(run.flaw()).contains("gap");
        assertThat(await(archive.snapshots(clusterId(), tenant.lineage().id()))
                        .saved()
                        .getLast()
                        .position())
                .isEqualTo(end);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anObjectThatIsDamagedOrLostIsNamedAlsoIfItHadATenantsLastRecords(boolean isLost) {
        List<TenantEntry> pair = neighbours(2);
        TenantEntry idle = pair.getFirst();
        cluster.world.runFor(10_000);
        long sound = fixture.describe(idle).position();
        List<String> earlier = logObjects();
        write(idle, 1);
        cluster.world.runFor(10_000);
        String victim = logObjects().stream()
                .filter(name -> !earlier.contains(name))
                .findFirst()
                .orElseThrow();
        long end = write(pair.getLast(), 1);
        cluster.world.runFor(10_000);

        if (isLost) {
            store.lose(victim);
        } else {
            store.damage(victim);
        }

        assertThat(runOf(idle).end()).isEqualTo(sound);
        assertThat(runOf(idle).flaw()).contains(isLost ? "lacks" : "damaged");
        assertThat(runOf(pair.getLast()).end()).isEqualTo(end);
        assertThat(runOf(pair.getLast()).flaw()).isNull();
    }

    @Test
    void eachObjectIsFetchedOnceHoweverManyTenantsAreRead() {
        List<TenantEntry> tenants =
                IntStream.range(0, 300).mapToObj(i -> cluster.put("t" + i, 1)).toList();
        Map<Integer, Long> ends = new HashMap<>();
        for (int round = 0; round < 3; round++) {
            tenants.forEach(tenant -> ends.put(tenant.id(), write(tenant, 1)));
            cluster.world.runFor(6_000);
        }
        cluster.nodeMachines().forEach(Machine::kill);
        long id = clusterId();
        long callsBefore = store.calls();

        ArchivedLog log = load(id, tenants);

        for (TenantEntry tenant : tenants) {
            assertThat(eventsOf(await(log.runOf(tenant.lineage().id()))))
                    .hasSize(600)
                    .containsKey(ends.get(tenant.id()));
        }
        assertThat(store.calls() - callsBefore)
                .as("with the listings and the record of the extent")
                .isLessThanOrEqualTo(logObjects().size() + 7);
    }

    /** Gives the last position. */
    private long write(TenantEntry tenant, int batches) {
        long last = 0;
        for (int batch = 0; batch < batches; batch++, events += 200) {
            last = cluster.write("n1", tenant, RestoreFixture.history(events, events + 200))
                    .position(199);
        }
        return last;
    }

    private List<TenantEntry> neighbours(int count) {
        int home = fixture.tenant("first", 1).home();
        return IntStream.range(0, 100)
                .mapToObj(i -> fixture.tenant("t" + i, 1))
                .filter(other -> other.home() == home)
                .limit(count)
                .toList();
    }

    private List<String> problems() {
        return cluster.nodeMachines().stream()
                .flatMap(machine -> cluster.node(machine.name()).problems().stream())
                .filter(problem -> problem.kind().equals("backup_behind"))
                .map(Problem::message)
                .toList();
    }

    private List<String> logObjects() {
        return store.names().stream().filter(name -> name.contains("/log/")).toList();
    }

    private long clusterId() {
        return await(archive.clusters()).getFirst();
    }

    private ArchivedLog load(long id, List<TenantEntry> tenants) {
        var starts = tenants.stream()
                .map(tenant -> ArchivedLog.Start.atBirth(tenant.lineage().id()))
                .toList();
        return await(ArchivedLog.load(reader.loop(), scratch, archive, id, FolderHistories.ANY, starts));
    }

    private ArchivedRun runOf(TenantEntry tenant) {
        return await(load(clusterId(), List.of(tenant)).runOf(tenant.lineage().id()));
    }

    private Map<Long, Event> eventsOf(ArchivedRun run) {
        Map<Long, Event> found = new TreeMap<>();
        for (long position = 0; position < run.end(); ) {
            for (HistoryRecord record : await(run.after(position))) {
                assertThat(record.follows()).isEqualTo(position);
                position = record.lastPosition();
                for (LogEntry entry : LogEntry.decode(record)) {
                    if (entry instanceof LogEntry.OfEvent(long at, Event event, var _, var _)
                            && !String.valueOf(event.id()).startsWith("auto")) {
                        found.put(at, event);
                    }
                }
            }
        }
        return found;
    }

    private <T> T await(CompletableFuture<T> call) {
        return cluster.world.await(call, 60_000);
    }
}
