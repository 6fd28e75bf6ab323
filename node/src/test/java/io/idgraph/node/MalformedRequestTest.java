package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.Chunk.Ends;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that, if they were applied, would stop every replica of a shard, and again at each start. */
class MalformedRequestTest {
    private final TestCluster cluster = new TestCluster(TestCluster.TINY);
    private final TenantEntry tenant = cluster.put("shop", 1);
    private final FaultyPeer peer = new FaultyPeer(cluster.world);

    @AfterEach
    void theTenantIsUnharmedEvenAfterReplay() {
        cluster.world.runFor(1_000);
        cluster.write("n0", tenant, link(1, "login:a", "cookie:1"));
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertThat(cluster.resolve("n1", tenant, LATEST, "cookie:1")
                        .profiles()
                        .getFirst()
                        .size())
                .isEqualTo(2);
        assertThat(cluster.call("n2", service -> service.describe(tenant)).position())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "no header,             ''",
        "no events,             00000000",
        "a count too high,      05000000 00 02 000141",
        "a count too low,       03000000 00 02 000141 00 02 000142",
        "an unknown op,         02000000 f0 02 000141 000141",
        "a block with no ID,    02000000 40 02 000141",
        "an unknown kind,       03000000 00 02 380141",
        "a value cut short,     03000000 00 02 000541",
        "a character past 40,   03000000 00 02 0403ffff",
        "an identifier twice,   03000000 01 02 000141 000141"
    })
    void aBatchIsRefused(String flaw, String hex) {
        byte[] batch = bytes(hex);
        for (boolean isQueued : new boolean[] {false, true}) {
            var call = new WriteCall.Writer(tenant.home(), 1, batch.length);
            int start = call.addPart(tenant.id(), "", isQueued, batch.length);
            System.arraycopy(batch, 0, call.array(), start, batch.length);
            var request = call.finish(new RequestId(1, 1, 0, 0), WriteCall.Terms.AT_ONCE);
            assertThat(peer.send(Method.WRITE_EVENTS, request)).as(flaw).contains(Failure.INVALID);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "nothing,                 ''",
        "an unknown mutation,     0500 ff 000000000000",
        "a record cut short,      0500 11 000000000000 7f00",
        "a record in the index,   0500 10 000000000000 0100",
        "a handle out of range,   0500 00 000000000000 ffffffffffffffff7f",
        "a range without end,     0500 30 000000000000 ffffffffffffffff7f"
    })
    void aWriteSetIsRefused(String flaw, String hex) {
        var request = FaultyPeer.transfer(
                tenant.home(),
                new TenantRef(tenant.id(), tenant.seed()),
                new Chunk(1, 1, 0, Ends.TRANSFER, bytes(hex)));
        assertThat(peer.send(Method.DELIVER_WRITE_SET, request)).as(flaw).contains(Failure.INVALID);
    }

    @Test
    void aBatchTooLargeForOneEntryFails() {
        String[] identifiers = IntStream.range(0, 16)
                .mapToObj(i -> "crm:" + i + "X".repeat(500))
                .toArray(String[]::new);
        var batch = EventBatch.of(Collections.nCopies(4_500, link(1, identifiers)));
        assertThat(cluster.failureOf(cluster.leaderOfHome(tenant), service -> service.write(tenant, "", batch)))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void aTransferWithNoChunkIsRefused() {
        var request = new ByteWriter().varint(tenant.home()).i32(tenant.id()).i64(0);
        assertThat(peer.send(Method.DELIVER_WRITE_SET, request)).contains(Failure.INVALID);
        assertThat(peer.send(Method.ADOPT_HOME, request)).contains(Failure.INVALID);
    }

    @Test
    void aSecondHomeDoesNotReplaceTheOneInOffice() {
        var ledger = new Chunk(1, 1, 0, Ends.ARRAY, FaultyPeer.homeFrom(9).getFirst());
        assertThat(peer.send(
                        Method.ADOPT_HOME,
                        FaultyPeer.transfer(tenant.home(), new TenantRef(tenant.id(), tenant.seed()), ledger)))
                .contains(Failure.INVALID);
    }

    @Test
    void aHomeThatCannotBeReadIsRefusedAndMayBeSentAgain() {
        assertThat(adopt(new Chunk(1, 1, 0, Ends.TRANSFER, bytes("ff")))).isEqualTo(Failure.INVALID);
        assertThat(adopt(new Chunk(1, 2, 0, Ends.ARRAY, FaultyPeer.homeFrom(9).getFirst())))
                .isNull();
        assertThat(adopt(new Chunk(1, 2, 1, Ends.TRANSFER, bytes("00ff")))).isEqualTo(Failure.INVALID);
        assertThat(adopt(new Chunk(1, 3, 0, Ends.ARRAY, FaultyPeer.homeFrom(9).getFirst())))
                .isNull();
        assertThat(adopt(
                        new Chunk(1, 3, 1, Ends.TRANSFER, FaultyPeer.homeFrom(9).getLast())))
                .isNull();
    }

    @Test
    void aTenantWithTheNumberOfAnotherIsRefused() {
        var namesake = new TenantRef(tenant.id(), tenant.seed() + 1);
        assertThat(peer.send(
                        Method.DELIVER_WRITE_SET,
                        FaultyPeer.transfer(tenant.home(), namesake, new Chunk(1, 1, 0, Ends.TRANSFER, bytes("0500")))))
                .contains(Failure.CONFLICT);
    }

    /** The leader's answer, for a tenant that is new to the shard. */
    private Failure adopt(Chunk chunk) {
        return peer
                .send(Method.ADOPT_HOME, FaultyPeer.transfer(tenant.home(), new TenantRef(tenant.id() + 1, 0), chunk))
                .stream()
                .filter(failure -> failure != Failure.TRY_OTHER_NODE)
                .toList()
                .getFirst();
    }

    private static byte[] bytes(String hex) {
        return HexFormat.of().parseHex(hex.replace(" ", ""));
    }
}
