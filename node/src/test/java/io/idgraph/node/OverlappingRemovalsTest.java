package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.BarsPage;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A call that applies erasures to a stand-in was given up, and is still at work when its repeats come. */
class OverlappingRemovalsTest {
    private final TestCluster cluster = new TestCluster(TestCluster.TINY);
    private final TenantEntry shop = cluster.put("shop", 1);
    private final String leader = cluster.lastingLeaderOfHome(shop);
    private final TenantRef standIn = new TenantRef(999, 7);
    private final Calls calls = new Calls(cluster.world.addMachine("restorer").start());

    @Test
    void eachErasureIsLoggedOnce() {
        var policy = new HistoryRecord(
                standIn.id(), 1, 1, LogEntry.encode(Policy.DEFAULT, false).reader());
        await(call(
                Method.REPLAY_RECORDS,
                toStandIn()
                        .list(List.of(shop.home()), (shard, out) -> out.varint(shard))
                        .list(List.of(policy), HistoryRecord::writeTo)));
        List<Fingerprint> erased = IntStream.range(0, 30)
                .mapToObj(i -> Fingerprint.of(new Keys(standIn.seed()), Identifier.of("login:" + i)))
                .toList();

        for (Fingerprint person : erased) {
            List<CompletableFuture<ByteReader>> repeats = new ArrayList<>();
            while (repeats.size() < 10) {
                repeats.add(erase(person).exceptionally(thrown -> {
                    assertThat(ServiceException.of(thrown).failure()).isEqualTo(Failure.OVERTAKEN);
                    return null;
                }));
                cluster.world.runFor(1);
            }
            repeats.forEach(this::await);
        }

        ByteWriter question = new BarsPage.ListFloors(new Address(shop.home(), standIn.id()), 0, 0).encode();
        List<ErasureTombstone> floors =
                Tombstones.read(await(call(Method.LIST_FLOORS, question))).floors();
        assertThat(floors).extracting(ErasureTombstone::of).hasSameElementsAs(erased);
        assertThat(floors).allSatisfy(floor -> assertThat(floor.changedAt()).isEqualTo(2 + erased.indexOf(floor.of())));
    }

    private CompletableFuture<ByteReader> erase(Fingerprint person) {
        var floor = new ErasureTombstone(
                person, 5, List.of(new ErasureTombstone.Period(5, 2, ErasureTombstone.State.ERASED)));
        return call(
                Method.BAR_STAND_IN, toStandIn().varint(0).add(new Tombstones(Horizons.NONE, List.of(floor))::writeTo));
    }

    private ByteWriter toStandIn() {
        return new ByteWriter().varint(shop.home()).add(standIn::writeTo);
    }

    private CompletableFuture<ByteReader> call(Method method, ByteWriter request) {
        return calls.call(leader, method, request, CALL_MILLIS);
    }

    private ByteReader await(CompletableFuture<ByteReader> answer) {
        return cluster.world.await(answer, CALL_MILLIS);
    }
}
