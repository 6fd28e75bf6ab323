package io.idgraph.experiments.crossshard;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.node.Node;
import io.idgraph.node.NodeSettings;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The product, with a policy that holds nothing. */
final class Epochs implements Protocol {
    private final World world;
    private final List<Node> nodes = new ArrayList<>();
    private final TenantEntry tenant;

    Epochs(World world) throws IOException {
        this.world = world;
        Map<String, String> seeds =
                world.machines().stream().collect(Collectors.toMap(Machine::name, Machine::address));
        for (Machine machine : world.machines()) {
            world.await(ReplicaHost.format(machine.start().disk()), 1_000);
            machine.kill();
            var self = new NodeInfo(machine.name(), machine.address(), "", "", 1, 4L << 30);
            nodes.add(new Node(machine.start(), self, seeds, NodeSettings.defaults()));
        }
        world.runFor(10_000);
        Map<String, Integer> noLimits = new HashMap<>();
        List.of("login", "email", "phone").forEach(type -> noLimits.put(type, null));
        var policy = new PolicyChange(null, noLimits, List.of(), false, null, SHARDS);
        world.await(nodes.getFirst().service().putTenant("t", policy), 8_000);
        tenant = world.await(nodes.getFirst().service().tenant("t"), 8_000);
    }

    @Override
    public CompletableFuture<?> link(int client, List<List<String>> events, long ts) {
        List<Event> links = events.stream()
                .map(link -> new Event(
                        Op.LINK, null, ts, link.stream().map(Identifier::of).toList()))
                .toList();
        return nodes.get(client % nodes.size()).service().write(tenant, "", EventBatch.of(links));
    }

    @Override
    public long profiles() {
        return world.await(nodes.getFirst().service().describe(tenant), 8_000)
                .counts()
                .profiles();
    }
}
