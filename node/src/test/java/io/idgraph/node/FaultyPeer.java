package io.idgraph.node;

import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Platform;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A process that the nodes of a {@link TestCluster} take for one of their own, and that sends what it is told to. */
final class FaultyPeer {
    private static final long ANSWER_MILLIS = 30;

    private final World world;
    private final Calls calls;

    FaultyPeer(World world) {
        this.world = world;
        Platform platform = world.addMachine("faulty").start();
        calls = new Calls(platform);
    }

    /** Sends the request to every node, since any of them may lead, and tells how they refused it. */
    List<Failure> send(Method method, ByteWriter request) {
        return send(Stream.of("n0", "n1", "n2"), method, request);
    }

    List<Failure> send(Stream<String> nodes, Method method, ByteWriter request) {
        List<CompletableFuture<Failure>> answers = nodes.map(node -> calls.call(node, method, request, ANSWER_MILLIS)
                        .handle((_, thrown) -> thrown == null
                                ? null
                                : ServiceException.of(thrown).failure()))
                .toList();
        return answers.stream()
                .map(answer -> world.await(answer, 2 * ANSWER_MILLIS))
                .toList();
    }

    static ByteWriter transfer(int shard, TenantRef tenant, Chunk chunk) {
        return chunk.writeTo(tenant.writeTo(new ByteWriter().varint(shard)));
    }

    /** The two chunks of an empty home that comes from another shard. */
    static List<byte[]> homeFrom(int shard) {
        var ledger = new ByteWriter();
        new View(0, 1, 0, Placement.single(shard), new TreeMap<>(Map.of(shard, 1L))).writeTo(ledger, -1);
        ledger.list(List.of(new FormerHome(shard, 0)), FormerHome::writeTo).varint(0);
        try (var home = new Home(new Keys(0), new Memory())) {
            Scan scan = home.scan();
            byte[] summary = scan.next();
            scan.close();
            return List.of(ledger.toBytes(), summary);
        }
    }
}
