package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The founders have the control group and the home, and the newcomers a slice. One half goes back to before a recovery. */
class HalfRestoredSalvageTest extends GrownClusterFixture {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final int PEOPLE = 60;

    private final FaultyPeer peer = new FaultyPeer(cluster.world);
    private long clock;

    HalfRestoredSalvageTest() {
        super(NodeSettings.defaults().withEventsKept(1_000));
    }

    @BeforeEach
    void spreadOverBothHalves() {
        TenantEntry tenant = tenantWithHistory(1);
        int far = grow();
        cluster.wish(new Change.ReplicasWanted(tenant.home(), FOUNDERS));
        cluster.put("t", 2);
        cluster.wish(tenant, tenant.home(), List.of(tenant.home(), far));
        cluster.world.runFor(30_000);
        assertThat(cluster.call("n1", service -> service.describe(tenant)).shards())
                .hasSize(2);
        linkAll();
    }

    @Test
    @ExpectedToFail(value = "nothing shows which retractions it has seen", withExceptions = AssertionError.class)
    void anHeirThatTheDirectoryNeverListedGivesItsSlices() {
        expireLog();
        var backup = backUp(FOUNDERS);
        recover(false);

        restoreAndSalvage(backup);

        assertThat(linked()).isEqualTo(PEOPLE);
    }

    /** A discard stands for any recovery that lacks the retraction. */
    @Test
    void suchAnHeirUndoesNoRetraction() {
        each(i -> operator(Op.UNLINK, "u", 2, "login:" + i, "device:" + i));
        expireLog();
        var backup = backUp(FOUNDERS);
        recover(true);
        linkAll();
        expireLog();

        restoreAndSalvage(backup);

        assertThat(linked()).isZero();
    }

    @Test
    @ExpectedToFail(value = "nothing shows that it was not discarded", withExceptions = AssertionError.class)
    void aPredecessorGivesTheSlicesThatCameBack() {
        expireLog();
        var backup = backUp(NEWCOMERS);
        recover(false);
        expireLog();

        restoreAndSalvage(backup);

        assertThat(linked()).isEqualTo(PEOPLE);
    }

    @Test
    void butNotIfItWasDiscarded() {
        expireLog();
        var backup = backUp(NEWCOMERS);
        recover(true);
        expireLog();

        restoreAndSalvage(backup);

        assertThat(linked()).isZero();
    }

    @Test
    void withoutARecoveryInBetweenAllIsKept() {
        expireLog();
        var backup = backUp(NEWCOMERS);
        expireLog();

        restoreAndSalvage(backup);

        assertThat(linked()).isEqualTo(PEOPLE);
    }

    private void linkAll() {
        each(i -> link(1, "login:" + i, "device:" + i));
    }

    private void expireLog() {
        String filler = "cookie:" + "long-".repeat(90);
        for (int round = 0; round < 100; round++) {
            long ts = ++clock;
            each(i -> link(ts, filler + i));
        }
    }

    private void each(IntFunction<Event> event) {
        cluster.write("n1", listed(), IntStream.range(0, PEOPLE).mapToObj(event).toArray(Event[]::new));
    }

    private Map<String, Drive.Image> backUp(List<String> nodes) {
        cluster.world.runFor(2_000);
        return nodes.stream()
                .collect(Collectors.toMap(
                        node -> node,
                        node -> cluster.world.machine(node).drive().copy()));
    }

    private void recover(boolean discard) {
        TenantEntry tenant = listed();
        var request = new Address(tenant.home(), tenant.id()).request().i64(tenant.seed());
        peer.send(FOUNDERS.stream(), Method.STOP_HOME, request);
        cluster.awaitSetAside(true);
        cluster.recover(tenant, discard);
        cluster.world.runFor(1_000);
        cluster.wish(listed(), tenant.home(), tenant.wantedShards());
        cluster.world.runFor(30_000);
    }

    private void restoreAndSalvage(Map<String, Drive.Image> backup) {
        List<String> nodes = backup.keySet().stream().sorted().toList();
        for (String node : nodes) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().restore(backup.get(node), false);
        }
        nodes.forEach(cluster::start);
        cluster.world.runFor(15_000);
        acceptLoss(List.of());
        cluster.world.runFor(60_000);
        TenantEntry stopped = listed();
        RecoveryProgress progress;
        do {
            progress = cluster.call("n1", service -> service.salvage(stopped, null));
        } while (!progress.done());
        cluster.awaitSetAside(false);
    }

    private long linked() {
        TenantEntry tenant = listed();
        return IntStream.range(0, PEOPLE)
                .filter(i -> idOf(tenant, "login:" + i) != null)
                .filter(i -> idOf(tenant, "login:" + i).equals(idOf(tenant, "device:" + i)))
                .count();
    }

    private TenantEntry listed() {
        return cluster.call("n1", service -> service.tenant("t"));
    }
}
