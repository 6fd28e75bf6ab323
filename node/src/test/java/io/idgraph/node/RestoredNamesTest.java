package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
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
import io.idgraph.simulated.Drive;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, the directory and the shards disagree on which tenants there are. */
class RestoredNamesTest extends GrownClusterFixture {
    private static final Event LINK = link(1, "login:seller", "device:sold");
    private static final Event UNLINK = operator(Op.UNLINK, "u", 2, "login:seller", "device:sold");
    private static final Policy OLD_POLICY = Policy.defaultOf(Edition.SECOND);
    private static final int HEIR = 51;

    private final TenantEntry original = cluster.put("t", 1);
    private final long linked = cluster.write("n1", original, LINK).position(0);
    private final long end = cluster.write("n1", original, UNLINK).position(0);
    private int heirsHome = original.home();

    @Test
    void noPutShadowsATenantThatOnlyALateNodeKnows() {
        int later = grow();
        List<Drive.Image> backups = backUp().subList(0, 3);
        TenantEntry born = cluster.put("born", 1);
        cluster.moveHome(born, later, List.of(later));
        write(born, "cookie:a");
        NEWCOMERS.forEach(node -> mark(node, true));
        restoreFounders(backups);
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());
        cluster.world.runFor(20_000);

        assertThat(cluster.failureOf("n0", service -> service.putTenant("born", PolicyChange.NONE)))
                .isEqualTo(Failure.UNAVAILABLE);

        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(20_000);
        assertThat(cluster.put("born", 1).id()).isEqualTo(born.id());
        assertThat(idOf(born, "cookie:a")).isNotNull();
    }

    /** Release 0.3.0 forgot a tenant that it had replaced, and its shard may go back to before that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTenantThatTheDirectoryLacksServesAsLostAndItsHeirIsNeverUnknown(boolean heirHasMoved) {
        heirsHome = heirHasMoved ? otherShard() : heirsHome;
        listHeirAlone();

        assertThat(restoreUnder(service -> service.putTenant("t", PolicyChange.NONE)))
                .doesNotContain(Failure.UNKNOWN_TENANT)
                .doesNotContainNull()
                .contains(Failure.SET_ASIDE);

        assertHasBothEvents("lost-" + original.id());
        assertThat(census().verdicts().get("lost-" + original.id()).position()).isEqualTo(end);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void halfAReplayOfThatReleaseServesNobody(boolean isOnAnotherShard) {
        heirsHome = isOnAnotherShard ? otherShard() : heirsHome;
        beginReplay();

        assertThat(restoreUnder(RestoredNamesTest::writeOne))
                .doesNotContain(Failure.UNKNOWN_TENANT)
                .doesNotContainNull();

        TenantEntry half = listed("t");
        assertThat(census().verdicts().get("t").cause()).contains("only part of it");
        assertThat(cluster.failureOf("n1", service -> service.recover(half, RecoveryRequest.EXACT)))
                .isEqualTo(Failure.CONFLICT);
        cluster.recover(listed("lost-" + original.id()), RecoveryRequest.EXACT);
        assertHasBothEvents("lost-" + original.id());
    }

    @Test
    void aWholeReplayKeepsTheName() {
        beginReplay();
        replay(linked, end, LogEntry.encode(EventBatch.of(List.of(UNLINK))));
        replay(end, CounterJump.firstPositionAfter(end, 0), LogEntry.encode(OLD_POLICY, false));

        assertThat(restoreUnder(RestoredNamesTest::writeOne).getLast()).isNull();

        assertThat(listed("t").id()).isEqualTo(HEIR);
        assertHasBothEvents("t");
    }

    @Test
    void aTenantWithASliceOnAShardThatIsGoneIsSetAside() {
        var stranded = new TenantEntry(900, "stranded", 0, 1, 1, List.of(9));
        var ref = new TenantRef(stranded.id(), stranded.seed());
        List<byte[]> home = FaultyPeer.homeFrom(9);
        var peer = new FaultyPeer(cluster.world);
        peer.send(
                Method.ADOPT_HOME, FaultyPeer.transfer(1, ref, new Chunk(1, 1, 0, Chunk.Ends.ARRAY, home.getFirst())));
        peer.send(
                Method.ADOPT_HOME,
                FaultyPeer.transfer(1, ref, new Chunk(1, 1, 1, Chunk.Ends.TRANSFER, home.getLast())));
        cluster.world.runFor(5_000);

        assertThat(restoreUnder(service -> service.describe(stranded)))
                .doesNotContainNull()
                .contains(Failure.SET_ASIDE);

        assertThat(census().verdicts().get("lost-900").cause()).contains("shard 9 no longer exists");
        cluster.recover(cluster.call("n1", service -> service.tenant("lost-900")), RecoveryRequest.DISCARD);
        assertThat(write(cluster.call("n1", service -> service.tenant("lost-900")), "cookie:a"))
                .isPositive();
    }

    /** The heir has the link, and lacks the retraction. The backup must follow at once, before this release upgrades it. */
    private void beginReplay() {
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(original.home(), original.id()).request().i64(original.seed()));
        cluster.awaitSetAside(true);
        listHeirAlone();
        replay(0, linked - 1, LogEntry.encode(OLD_POLICY, false));
        replay(linked - 1, linked, LogEntry.encode(EventBatch.of(List.of(LINK))));
    }

    private void replay(long after, long position, ByteWriter content) {
        var body = new ByteWriter()
                .varint(after)
                .add(new HistoryRecord(original.id(), position, 1, content.reader())::writeTo);
        byte[] entry = new TenantRef(HEIR, original.seed())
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
        cluster.world.runFor(300);
    }

    private Change listing(int id, long seed, int inPlaceOf) {
        var entry = new TenantEntry(id, "t", seed, heirsHome, heirsHome, List.of(heirsHome));
        return new Change.TenantRecalled(new TenantRecord(entry, 1, 0), inPlaceOf);
    }

    private int otherShard() {
        return original.home() % 4 + 1;
    }

    /** Gives how each call ended, with null for success. */
    private List<Failure> restoreUnder(Function<IdentityService, CompletableFuture<?>> call) {
        restoreFounders(backUp());
        List<Failure> ends = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            Futures.whenDone(
                    call.apply(cluster.service("n1")),
                    (_, thrown) -> ends.add(thrown == null ? null : thrown.failure()));
            cluster.world.runFor(100);
        }
        cluster.world.runFor(10_000);
        return ends;
    }

    private static CompletableFuture<?> writeOne(IdentityService service) {
        var batch = EventBatch.of(List.of(link(3, "cookie:since")));
        return service.tenant("t").thenCompose(tenant -> service.write(tenant, "", batch));
    }

    private void assertHasBothEvents(String name) {
        assertThat(idOf(listed(name), "login:seller")).isNotNull().isNotEqualTo(idOf(listed(name), "device:sold"));
    }

    private TenantEntry listed(String name) {
        return cluster.call("n1", service -> service.tenant(name));
    }
}
