package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spread tenant whose log has expired is recovered from its records, and goes on as a twin that never stopped. */
class SpreadRecoveryTest {
    private static final String[] COOKIES =
            IntStream.range(0, 600).mapToObj(SpreadRecoveryTest::cookie).toArray(String[]::new);

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults().withEventsKept(100));
    private final TenantEntry tenant = cluster.put("t", 4);
    private final TenantEntry twin = cluster.put("twin", 1);
    private final Random random = new Random(1);
    private long time;

    @Test
    void itKeepsItsProfilesAndItsShards() {
        outgrowTheLog();
        var before = profilesOf(tenant);
        stopOn(tenant.home());

        TenantEntry recovered = recover();

        assertThat(profilesOf(recovered)).isEqualTo(before);
        assertThat(recovered.wantedShards()).hasSize(4);
        assertGoesOnLikeItsTwin(recovered);
    }

    @Test
    void aRunThatAnotherLeadersHasOvertakenReportsNoLoss() {
        outgrowTheLog();
        stopOn(tenant.home());
        leadControl("n0");
        cluster.world
                .network()
                .setFilter(sent -> !sent.from().equals("n0") || !new SentCall(sent).isRequestFor(Method.SURVEY_SLICE));
        assertThat(cluster.call("n0", service -> service.recover(tenant, RecoveryRequest.EXACT))
                        .done())
                .isFalse();
        leadControl("n1");
        TenantEntry recovered = recover();
        var memory = new RestoreFixture(cluster);
        assertThat(cluster.world.runUntil(() -> !memory.tenantsInMemory().contains(tenant.id()), 15_000))
                .isTrue();

        leadControl("n0");
        cluster.world.network().setFilter(_ -> true);

        assertThatThrownBy(this::recover).hasMessageContaining("has been recovered or deleted meanwhile");
        assertGoesOnLikeItsTwin(recovered);
    }

    @Test
    void aSliceGetsTheWriteSetsThatItWasStillOwed() {
        outgrowTheLog();
        int slice = tenant.home() % 4 + 1;
        // Its followers hear nothing, so it still answers questions, and commits nothing until it has been stopped.
        cluster.starve(_ -> true, shard -> shard == slice);
        proposeSetAside(slice);
        cluster.world.runFor(20);
        writeToBoth(tenant, 50);
        cluster.starve(_ -> false, _ -> false);
        cluster.awaitSetAside(true);

        assertGoesOnLikeItsTwin(recover());
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 230, 260, 400, 700, 701, 702, 703, 704})
    void itMayStopInTheMiddleOfAMove(int millis) {
        outgrowTheLog();
        int successor = tenant.home() % 4 + 1;
        cluster.wish(tenant, successor, List.of(successor % 4 + 1, (successor + 1) % 4 + 1));
        cluster.world.runFor(millis);
        stopOn(cluster.call("n0", service -> service.describe(tenant)).home());

        assertGoesOnLikeItsTwin(recover());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHomeThatStoppedOnItsWayToAnotherShardIsRecoveredThere(boolean arrives) {
        outgrowTheLog();
        var before = profilesOf(tenant);
        int successor = IntStream.rangeClosed(1, 4)
                .filter(shard -> !leaderOf(shard).equals(leaderOf(tenant.home())))
                .findFirst()
                .orElseThrow();
        var hasLeft = new AtomicBoolean();
        cluster.world.network().setFilter(sent -> {
            boolean isTheHome = new SentCall(sent).isRequestFor(Method.ADOPT_HOME);
            hasLeft.compareAndSet(false, isTheHome);
            return arrives || !isTheHome;
        });
        cluster.wish(tenant, successor, tenant.wantedShards());
        assertThat(cluster.world.runUntil(hasLeft::get, TestCluster.CALL_MILLIS))
                .isTrue();
        proposeSetAside(tenant.home());
        cluster.world.runFor(100);
        cluster.world.network().setFilter(_ -> true);
        cluster.awaitSetAside(true);

        TenantEntry recovered = recover();

        assertThat(profilesOf(recovered)).isEqualTo(before);
        assertGoesOnLikeItsTwin(recovered);
    }

    @Test
    void aHomeThatMovesToASliceThatIsSetAsideIsRecovered() {
        moveHomeToASliceThatIsSetAside();

        assertGoesOnLikeItsTwin(recover());
    }

    @Test
    void aHomeThatCannotArriveCanStillBeDiscarded() {
        moveHomeToASliceThatIsSetAside();
        proposeSetAside(tenant.home());
        cluster.world.runFor(1_000);

        cluster.recover(cluster.call("n1", service -> service.tenant("t")), true);

        assertThat(profilesOf(cluster.call("n1", service -> service.tenant("t"))))
                .containsOnlyNulls();
    }

    @Test
    void anInterruptedCopyIsCarriedOn() {
        outgrowTheLog();
        stopOn(tenant.home());
        long bytes = cluster.graphBytes("n0");
        var interrupted = cluster.service("n0").recover(tenant, RecoveryRequest.EXACT);
        cluster.world.runUntil(() -> cluster.graphBytes("n0") > bytes, TestCluster.CALL_MILLIS);
        assertThat(interrupted).isNotDone();
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();

        assertGoesOnLikeItsTwin(recover());
    }

    private TenantEntry recover() {
        cluster.recover(cluster.call("n1", service -> service.tenant("t")), false);
        return cluster.call("n1", service -> service.tenant("t"));
    }

    private void assertGoesOnLikeItsTwin(TenantEntry recovered) {
        for (int round = 0; round < 3; round++) {
            assertThat(membersOf(recovered)).isEqualTo(membersOf(twin));
            assertThat(cluster.call("n0", service -> service.describe(recovered))
                            .counts())
                    .isEqualTo(cluster.call("n0", service -> service.describe(twin))
                            .counts());
            writeToBoth(recovered, 500);
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
            cluster.wish(recovered, round + 1, List.of(round + 1, round + 2));
            cluster.world.runFor(6_000);
        }
        cluster.awaitSetAside(false);
    }

    private void outgrowTheLog() {
        cluster.world.runFor(10_000);
        for (int batch = 0; batch < 4; batch++) {
            writeToBoth(tenant, 500);
        }
        cluster.world.runFor(2_000);
        assertThat(cluster.failureOf("n0", service -> service.log(tenant, 0, 1)))
                .isEqualTo(Failure.GONE);
    }

    private void writeToBoth(TenantEntry first, int events) {
        var batch = EventBatch.of(
                IntStream.range(0, events).mapToObj(_ -> nextEvent()).toList());
        cluster.call("n0", service -> service.write(first, "", batch));
        cluster.call("n0", service -> service.write(twin, "", batch));
    }

    /** Some links are older than the retraction that they follow. */
    private Event nextEvent() {
        int first = random.nextInt(COOKIES.length - 2);
        String second = COOKIES[first + 1 + random.nextInt(2)];
        time++;
        return random.nextBoolean()
                ? operator(Op.UNLINK, "u" + time, time, COOKIES[first], second)
                : link(time - random.nextInt(1_000), COOKIES[first], second);
    }

    private void moveHomeToASliceThatIsSetAside() {
        outgrowTheLog();
        int successor = tenant.home() % 4 + 1;
        proposeSetAside(successor);
        cluster.awaitSetAside(true);
        cluster.wish(tenant, successor, tenant.wantedShards());
        cluster.world.runFor(3_000);
    }

    private void proposeSetAside(int shard) {
        var stop = new ByteWriter().u8(2).constant(Command.Kind.SET_ASIDE);
        new TenantRef(tenant.id(), tenant.seed()).writeTo(stop).i32(1).string("");
        Futures.detach(cluster.node(leaderOf(shard)).replicas().group(shard).propose(stop.toBytes()));
    }

    private String leaderOf(int shard) {
        return cluster.node("n0").replicas().group(shard).leader();
    }

    private void leadControl(String node) {
        Group control = cluster.node(node).replicas().group(ShardEntry.CONTROL_GROUP);
        for (int attempts = 0; !control.isLeader(); attempts++) {
            assertThat(attempts).isLessThan(20);
            cluster.node(control.leader())
                    .replicas()
                    .group(ShardEntry.CONTROL_GROUP)
                    .transferLeadership(node);
            cluster.world.runFor(250);
        }
    }

    private void stopOn(int shard) {
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(shard, tenant.id()).request().i64(tenant.seed()));
        cluster.awaitSetAside(true);
    }

    private List<ProfileView> profilesOf(TenantEntry of) {
        return cluster.resolve("n2", of, LATEST, COOKIES).profiles();
    }

    private List<List<String>> membersOf(TenantEntry of) {
        return profilesOf(of).stream()
                .map(profile -> profile == null
                        ? List.<String>of()
                        : profile.members().stream()
                                .map(Object::toString)
                                .sorted()
                                .toList())
                .toList();
    }

    private static String cookie(int number) {
        return "cookie:" + "long-".repeat(90) + number;
    }
}
