package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.epoch.EpochCounts;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.Group;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spread tenant's writes on nodes that are busy enough to gather them. Times are simulated. */
class SpreadWritesTest {
    private static final long FIRST_TS = 1_600_000_000_000L;
    private static final int MILLIS_PER_EVENT = 300_000;
    private static final int REQUESTS_PER_FAULT = 300;

    private final TestCluster cluster = new TestCluster(
            new NodeSettings(
                    ReplicationSettings.defaults(),
                    ControlSettings.defaults(),
                    ShardSettings.defaults(),
                    new GroupCommit.Settings(10, 20)),
            4L << 30,
            5);
    private final Set<EpochCounts> counts = new HashSet<>();
    private final List<String[]> visits = new ArrayList<>();
    private int eventsMade;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itHasTheResultsOfAWholeTenantThroughLeaderChangesMovesAndRestarts(int seed) {
        var random = new Random(seed);
        TenantEntry spread = putWithoutRepairs("spread", 3);
        TenantEntry whole = putWithoutRepairs("whole", 1);
        Map<Long, String> acknowledged = new TreeMap<>();
        Set<Integer> homes = new HashSet<>();
        Set<List<Integer>> placements = new HashSet<>();
        for (int round = 0; round < 6; round++) {
            cluster.world.runFor(10_000);
            TenantInfo before = describe(spread);
            String leader = leaderOf(before.home());
            homes.add(before.home());
            placements.add(before.shards());
            IdentityService gateway = cluster.service(leader.equals("n4") ? "n3" : "n4");
            int faultAt = REQUESTS_PER_FAULT / 2 + random.nextInt(20);
            for (int request = 0; request < REQUESTS_PER_FAULT; request++) {
                var batch = EventBatch.of(
                        Stream.generate(() -> nextEvent(random)).limit(3).toList());
                Futures.onSuccess(gateway.write(spread, "", batch), outcomes -> note(outcomes, acknowledged));
                cluster.world.runFor(random.nextInt(10));
                if (request == faultAt) {
                    disturb(round, leader, spread, before.home() % 4 + 1);
                }
            }
            cluster.world.runFor(3_000);
            cluster.world.machine(leader).resume();
            cluster.startStopped();
        }
        cluster.world.runFor(10_000);

        List<Event> log = logOf(spread);
        Map<Long, String> expected = new TreeMap<>();
        note(cluster.write("n0", whole, log.toArray(Event[]::new)), expected);
        assertThat(acknowledged).hasSizeGreaterThan(eventsMade * 9 / 10);
        assertThat(expected).containsAllEntriesOf(acknowledged);
        assertThat(describe(spread).counts()).isEqualTo(describe(whole).counts());
        Set<Identifier> identifiers = new LinkedHashSet<>();
        log.forEach(event -> identifiers.addAll(event.identifiers()));
        for (Identifier identifier : identifiers) {
            assertThat(profileOf(identifier, spread)).as("%s", identifier).isEqualTo(profileOf(identifier, whole));
        }
        assertThat(homes).hasSizeGreaterThan(1);
        assertThat(placements).hasSizeGreaterThan(1);
        assertThat(total(EpochCounts::gathered)).isPositive();
        assertThat(total(EpochCounts::early)).isPositive();
        assertThat(total(EpochCounts::caughtUp)).isPositive();
        assertThat(total(EpochCounts::knownRepeats)).isPositive();
        assertThat(total(EpochCounts::settledRepeats)).isGreaterThan(eventsMade / 10);
    }

    @Test
    void manyWritesShareFewEpochsAndNoneWaitsLong() {
        TenantEntry tenant = cluster.put("t", 3);
        cluster.world.runFor(10_000);
        keepWriting(tenant, 500);
        long epochsBefore = total(EpochCounts::epochs);

        List<CompletableFuture<Long>> waits = keepWriting(tenant, 500);

        cluster.world.await(Futures.all(waits), TestCluster.CALL_MILLIS);
        assertThat(total(EpochCounts::epochs) - epochsBefore).isBetween(8L, 25L);
        assertThat(waits).allMatch(wait -> wait.join() < 200);
    }

    @Test
    void aLoneWriteWaitsForNoTickHoweverBusyItsNeighbours() {
        TenantEntry tenant = cluster.put("t", 3);
        TenantEntry neighbour = cluster.put("neighbour", 1);
        cluster.moveHome(neighbour, tenant.home(), List.of(tenant.home()));
        cluster.world.runFor(10_000);

        for (int i = 0; i < 5; i++) {
            keepWriting(neighbour, 300);
            keepWriting(tenant, 1);
        }
        keepWriting(neighbour, 300);
        assertThat(total(EpochCounts::epochs)).isEqualTo(5);
        assertThat(total(EpochCounts::gathered)).isZero();

        keepWriting(tenant, 20);
        keepWriting(neighbour, 100);
        assertThat(total(EpochCounts::gathered)).isPositive();
    }

    @Test
    void aBacklogIsWorkedOffInLargerEpochs() {
        TenantEntry tenant = cluster.put("t", 2);
        cluster.world.runFor(10_000);
        keepWriting(tenant, 500);
        long epochsBefore = total(EpochCounts::epochs);

        var saved = Stream.generate(() -> writeMany(tenant, 1_000)).limit(60).toList();
        cluster.world.await(Futures.all(saved), TestCluster.CALL_MILLIS);

        assertThat(total(EpochCounts::epochs) - epochsBefore).isLessThan(10);
    }

    @Test
    void whatGathersForATickGoesInOneEpoch() {
        TenantEntry tenant = cluster.put("t", 2);
        cluster.world.runFor(10_000);
        keepWriting(tenant, 500);
        cluster.world.await(Futures.all(keepWriting(tenant, 1)), TestCluster.CALL_MILLIS);
        long epochsBefore = total(EpochCounts::epochs);

        var batch = EventBatch.of(Collections.nCopies(8_000, link(1, "cookie:visitor")));
        cluster.world.await(cluster.service("n0").write(tenant, "", batch), TestCluster.CALL_MILLIS);

        assertThat(total(EpochCounts::epochs) - epochsBefore).isOne();
    }

    @Test
    void aTenantWithPlentyTakesEveryTick() {
        TenantEntry tenant = cluster.put("t", 3);
        cluster.world.runFor(10_000);
        keepWriting(tenant, 500);
        long atFirst = total(EpochCounts::gathered);
        keepWriting(tenant, 500);
        long withFew = total(EpochCounts::gathered) - atFirst;

        for (int i = 0; i < 50; i++) {
            Futures.detach(writeMany(tenant, 1_000));
            keepWriting(tenant, 10);
        }

        assertThat(total(EpochCounts::gathered) - atFirst - withFew).isGreaterThan(withFew * 3 / 2);
    }

    private CompletableFuture<Outcomes> writeMany(TenantEntry tenant, int events) {
        Event repeat = link(1, "cookie:Visitor-" + "Ab1".repeat(40));
        return cluster.service("n0").write(tenant, "", EventBatch.of(Collections.nCopies(events, repeat)));
    }

    private void disturb(int round, String leader, TenantEntry tenant, int nextHome) {
        noteProcesses();
        switch (round % 3) {
            case 0 -> cluster.world.machine(leader).kill();
            case 1 -> cluster.wish(tenant, nextHome, List.of(nextHome, nextHome % 4 + 1));
            default -> cluster.world.machine(leader).pause();
        }
    }

    private List<CompletableFuture<Long>> keepWriting(TenantEntry tenant, int writes) {
        List<CompletableFuture<Long>> waits = new ArrayList<>();
        for (int i = 0; i < writes; i++) {
            long began = cluster.world.millis();
            var batch = EventBatch.of(List.of(link(1, "cookie:visitor" + eventsMade++)));
            waits.add(cluster.service("n0").write(tenant, "", batch).thenApply(_ -> cluster.world.millis() - began));
            cluster.world.runFor(2);
        }
        return waits;
    }

    /** Most repeat a recent visit. Some are late, so that a mark which is too low would let them undo an unlink. */
    private Event nextEvent(Random random) {
        long ts = FIRST_TS + (long) MILLIS_PER_EVENT * (eventsMade++ - random.nextInt(100));
        if (visits.isEmpty() || random.nextInt(8) == 0) {
            int browser = random.nextInt(10) == 0 ? random.nextInt(visits.size() + 1) : visits.size();
            visits.add(new String[] {"login:person" + random.nextInt(200), "cookie:browser" + browser});
        }
        String[] visit = visits.get(visits.size() - 1 - random.nextInt(Math.min(visits.size(), 60)));
        return random.nextInt(40) == 0 ? operator(Op.UNLINK, "u" + eventsMade, ts, visit) : link(ts, visit);
    }

    private TenantEntry putWithoutRepairs(String name, int partitions) {
        var policy = new PolicyChange(null, null, null, false, null, partitions);
        cluster.call("n0", service -> service.putTenant(name, policy));
        return cluster.call("n0", service -> service.tenant(name));
    }

    private String leaderOf(int shard) {
        return cluster.nodeMachines().stream()
                .map(Machine::name)
                .filter(node -> {
                    Group group = cluster.node(node).replicas().group(shard);
                    return group != null && group.isLeader();
                })
                .findFirst()
                .orElseThrow();
    }

    private TenantInfo describe(TenantEntry tenant) {
        return cluster.call("n0", service -> service.describe(tenant));
    }

    private List<Event> logOf(TenantEntry tenant) {
        List<Event> events = new ArrayList<>();
        for (long after = 0, end = describe(tenant).position(); after < end; ) {
            for (LogEntry entry : cluster.log("n0", tenant, after, 1_000)) {
                after = entry.position();
                if (entry instanceof LogEntry.OfEvent saved) {
                    events.add(saved.event());
                }
            }
        }
        return events;
    }

    /** Its version, its size, and its links with their marks. IDs differ between tenants. */
    private List<Object> profileOf(Identifier identifier, TenantEntry tenant) {
        ProfileLinks found =
                cluster.call("n0", service -> service.read(tenant, Query.links(identifier), IdentityService.LATEST));
        return found.profile() == null
                ? List.of()
                : List.of(found.profile().version(), found.profile().size(), Set.copyOf(found.links()));
    }

    private static void note(Outcomes outcomes, Map<Long, String> byPosition) {
        for (int i = 0; i < outcomes.count(); i++) {
            byPosition.put(
                    outcomes.position(i), outcomes.status(i) + " " + outcomes.stillConnected(i) + outcomes.held(i));
        }
    }

    /** Of all processes, past and present. */
    private long total(ToLongFunction<EpochCounts> count) {
        noteProcesses();
        return counts.stream().mapToLong(count).sum();
    }

    private void noteProcesses() {
        cluster.nodeMachines()
                .forEach(machine -> counts.add(cluster.node(machine.name()).epochCounts()));
    }
}
