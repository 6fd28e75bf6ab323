package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.CALL_MILLIS;
import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.Leap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Drive;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Up to 0.3.0 a recovery left no word of the tenant that it replaced, nor of whether its replay had ended. */
class OldRecoveryRestoredTest extends GrownClusterFixture {
    private static final Event LINK = link(1, "login:seller", "device:sold");
    private static final Event UNLINK = operator(Op.UNLINK, "u", 2, "login:seller", "device:sold");
    private static final Policy OLD_POLICY = Policy.defaultOf(Edition.SECOND);
    private static final int HEIR = 51;

    private final TenantEntry original = cluster.put("t", 1);
    private final long linked = cluster.write("n1", original, LINK).position(0);
    private final long end = cluster.write("n1", original, UNLINK).position(0);
    private final FaultyPeer peer = new FaultyPeer(cluster.world);

    private int heirsHome = original.home();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTenantFromBeforeTheRecoveryTakesItsNameBack(boolean heirHasMoved) {
        heirsHome = heirHasMoved ? otherShard() : heirsHome;
        listHeirAlone();

        List<Failure> failures = restoreUnder(service -> service.putTenant("t", PolicyChange.NONE));

        assertThat(failures).doesNotContain(Failure.UNKNOWN_TENANT);
        assertHasBothEvents();
    }

    @Test
    void andIsNeverUnknownMeanwhile() {
        listHeirAlone();

        assertThat(restoreUnder(OldRecoveryRestoredTest::writeOne)).doesNotContain(Failure.UNKNOWN_TENANT);
    }

    @Test
    void wheneverTheBackupWasTaken() {
        for (int seconds = 1; seconds <= 10; seconds++) {
            var scene = new OldRecoveryRestoredTest();
            scene.cluster.world.runFor(seconds * 1_000L);
            scene.listHeirAlone();

            assertThat(scene.restoreUnder(OldRecoveryRestoredTest::writeOne)).doesNotContain(Failure.UNKNOWN_TENANT);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void halfAReplayServesNobody(boolean directoryKnowsPredecessor) {
        int heir = beginReplay(directoryKnowsPredecessor);
        if (directoryKnowsPredecessor) {
            cluster.wish(new Change.TenantReplaced(original.id(), heir));
        } else {
            listHeirAlone();
        }

        assertThat(restoreUnder(OldRecoveryRestoredTest::writeOne)).doesNotContainNull();

        cluster.recover(listed(), false);
        assertHasBothEvents();
    }

    @Test
    @ExpectedToFail(value = "the shard that is asked holds neither tenant", withExceptions = AssertionError.class)
    void norIsItUnknownIfItsHeirHadMoved() {
        heirsHome = otherShard();
        listHeirAlone();

        assertThat(restoreUnder(OldRecoveryRestoredTest::writeOne)).doesNotContain(Failure.UNKNOWN_TENANT);
    }

    @Test
    @ExpectedToFail(value = "nothing on its shard tells it from a whole tenant", withExceptions = AssertionError.class)
    void norDoesHalfAReplayServeOnAnotherShard() {
        heirsHome = otherShard();
        beginReplay(false);
        listHeirAlone();

        assertThat(restoreUnder(OldRecoveryRestoredTest::writeOne)).doesNotContainNull();
    }

    @Test
    void norThroughANodeThatHearsLaterOfItsReturn() {
        grow();
        cluster.wish(new Change.ReplicasWanted(original.home(), NEWCOMERS));
        cluster.world.runFor(20_000);
        var machines = NEWCOMERS.stream().map(cluster.world::machine).toList();
        List<Drive.Image> backups =
                machines.stream().map(one -> one.drive().copy()).toList();
        machines.forEach(one -> one.kill());
        listHeirAlone();
        for (int i = 0; i < backups.size(); i++) {
            machines.get(i).drive().restore(backups.get(i), false);
        }
        NEWCOMERS.forEach(cluster::start);

        assertThat(callForAWhile(OldRecoveryRestoredTest::writeOne)).doesNotContain(Failure.UNKNOWN_TENANT);
    }

    @Test
    void aWholeReplayKeepsTheName() {
        beginReplay(false);
        replay(HEIR, linked, end, LogEntry.encode(EventBatch.of(List.of(UNLINK))));
        replay(HEIR, end, Leap.firstPositionAfter(end, 0), LogEntry.encode(OLD_POLICY, false));
        listHeirAlone();

        assertThat(restoreUnder(OldRecoveryRestoredTest::writeOne).getLast()).isNull();

        assertThat(listed().id()).isEqualTo(HEIR);
        assertHasBothEvents();
    }

    @Test
    void aReplayThatAnUpgradeInterruptedGoesOn() {
        int heir = beginReplay(true);
        cluster.world.runFor(20_000);

        cluster.recover(original, false);

        assertThat(listed().id()).isEqualTo(heir);
        assertHasBothEvents();
    }

    /** Gives the stand-in's ID. It has the link, and lacks the retraction. */
    private int beginReplay(boolean isListed) {
        peer.send(
                Method.STOP_HOME,
                new Address(original.home(), original.id()).request().i64(original.seed()));
        cluster.awaitSetAside(true);
        int standIn = isListed ? original.id() + 1 : HEIR;
        if (isListed) {
            cluster.wish(new Change.StandInAsked(original.id(), 0));
        }
        replay(standIn, 0, linked - 1, LogEntry.encode(OLD_POLICY, false));
        replay(standIn, linked - 1, linked, LogEntry.encode(EventBatch.of(List.of(LINK))));
        return standIn;
    }

    private void replay(int standIn, long after, long position, ByteWriter content) {
        var body = new ByteWriter()
                .varint(after)
                .add(new HistoryRecord(original.id(), position, 1, content.reader())::writeTo);
        byte[] entry = new TenantRef(standIn, original.seed())
                .writeTo(new ByteWriter().u8(3).constant(Command.Kind.REPLAY))
                .i32(body.size())
                .raw(body.toBytes())
                .toBytes();
        String leader = cluster.node("n1").replicas().group(heirsHome).leader();
        cluster.world.await(cluster.node(leader).replicas().group(heirsHome).propose(entry), CALL_MILLIS);
    }

    /** The name passes through a tenant with another seed, so that nothing ties the original to its heir. */
    private void listHeirAlone() {
        cluster.wish(listing(HEIR - 1, ~original.seed(), original.id()), listing(HEIR, original.seed(), HEIR - 1));
    }

    private Change listing(int id, long seed, int inPlaceOf) {
        var entry = new TenantEntry(id, "t", seed, heirsHome, heirsHome, List.of(heirsHome));
        int moves = heirsHome == original.home() ? 0 : 1;
        return new Change.TenantRecalled(new TenantRecord(entry, 1, moves), inPlaceOf);
    }

    private int otherShard() {
        return original.home() % 4 + 1;
    }

    /** Gives how each call ended, with null for success. */
    private List<Failure> restoreUnder(Function<IdentityService, CompletableFuture<?>> call) {
        cluster.world.runFor(300);
        List<Drive.Image> backups = backUp();
        for (int i = 0; i < backups.size(); i++) {
            cluster.nodeMachines().get(i).kill();
            cluster.nodeMachines().get(i).drive().restore(backups.get(i), false);
        }
        cluster.startStoppedWithoutWaiting();
        return callForAWhile(call);
    }

    private List<Failure> callForAWhile(Function<IdentityService, CompletableFuture<?>> call) {
        List<Failure> ends = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            Futures.whenDone(
                    call.apply(cluster.service("n1")),
                    (_, thrown) -> ends.add(
                            thrown == null ? null : ServiceException.of(thrown).failure()));
            cluster.world.runFor(100);
        }
        cluster.world.runFor(10_000);
        return ends;
    }

    private static CompletableFuture<?> writeOne(IdentityService service) {
        var batch = EventBatch.of(List.of(link(3, "cookie:since")));
        return service.tenant("t").thenCompose(tenant -> service.write(tenant, "", batch));
    }

    private void assertHasBothEvents() {
        assertThat(idOf(listed(), "login:seller")).isNotNull().isNotEqualTo(idOf(listed(), "device:sold"));
    }

    private TenantEntry listed() {
        return cluster.call("n1", service -> service.tenant("t"));
    }
}
