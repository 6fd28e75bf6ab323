package io.idgraph.simulator;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.node.Node;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Forgotten;
import io.idgraph.simulator.traffic.Households;
import io.idgraph.simulator.traffic.Register;
import io.idgraph.simulator.traffic.Register.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** A drill's tenants and keys under light traffic, and what must hold of them before and after each loss. */
final class Estate {
    private static final List<Integer> PARTITIONS = List.of(1, 1, 2, 4);
    private static final long TRAFFIC_GAP_MILLIS = 200;
    private static final int EVENTS_PER_ROUND = 8;

    private record Holding(Register register, Households households, Forgotten forgotten, int partitions) {
        String name() {
            return register.name();
        }
    }

    private final World world;
    private final Cluster cluster;
    private final Operator operator;
    private final Patience patience;
    private final Keys keys;
    private final Leavers leavers;
    private final boolean hasArchive;
    private final List<Holding> tenants = new ArrayList<>();

    Estate(World world, Observer observer, Cluster cluster, Operator operator, boolean hasArchive) {
        this.world = world;
        this.cluster = cluster;
        this.operator = operator;
        this.hasArchive = hasArchive;
        patience = new Patience(world, cluster);
        keys = new Keys(world, observer, cluster, operator);
        leavers = new Leavers(world, observer, cluster, operator);
        for (int partitions : PARTITIONS) {
            var register = new Register(world, observer, "tenant-" + tenants.size());
            tenants.add(new Holding(
                    register,
                    new Households(world, observer, register),
                    new Forgotten(observer, register),
                    partitions));
        }
    }

    void open() {
        tenants.forEach(tenant -> operator.insist(
                "a new tenant",
                node -> node.service().putTenant(tenant.name(), Households.policy(tenant.partitions()))));
        if (hasArchive) {
            operator.setArchive(names());
        }
        sendTraffic();
    }

    boolean hasArchive() {
        return hasArchive;
    }

    Keys keys() {
        return keys;
    }

    Leavers leavers() {
        return leavers;
    }

    List<String> names() {
        return tenants.stream().map(Holding::name).toList();
    }

    /** By tenant. */
    Map<String, Memory> remember() {
        return tenants.stream()
                .collect(Collectors.toMap(
                        Holding::name, tenant -> tenant.register().remember()));
    }

    void expectLoss(Map<String, Memory> left) {
        if (!hasArchive) {
            tenants.forEach(tenant -> tenant.forgotten().excuseAll());
        }
        tenants.forEach(tenant -> tenant.register().expectLoss(left.getOrDefault(tenant.name(), Memory.NONE)));
    }

    /** For tenants that must have lost nothing after all. */
    void expectAllOf(Map<String, Memory> left) {
        tenants.stream()
                .filter(tenant -> left.containsKey(tenant.name()))
                .forEach(tenant -> tenant.register().expectInstead(left.getOrDefault(tenant.name(), Memory.NONE)));
    }

    /** Recovers what is set aside, and checks what is left. With an archive, there is always a prefix. */
    void takeStock(boolean maySetAside) {
        for (Holding tenant : tenants) {
            Operator.Fate fate = operator.recoverIfSetAside(
                    tenant.name(), tenant.partitions(), hasArchive, tenant.register()::extendLoss);
            if (fate != Operator.Fate.SOUND && (!maySetAside || (hasArchive && fate == Operator.Fate.DISCARDED))) {
                throw new AssertionError("a promise was broken: " + tenant.name() + " had to be " + fate);
            }
            if (fate == Operator.Fate.DISCARDED) {
                tenant.register().expectInstead(Memory.NONE);
            }
            patience.answered("a read", () -> tenant.register().takeStock(anyNode()));
        }
    }

    /** Some may fail, since this also runs during faults. */
    void addEvents() {
        for (int i = 0; i < EVENTS_PER_ROUND; i++) {
            world.await(
                    Futures.all(tenants.stream()
                            .map(tenant -> tenant.households().add(operator.anyRunningNode()))
                            .toList()),
                    Patience.LIMIT_MILLIS);
        }
    }

    /** Sends a tenant's home and slices to other shards. */
    void stir() {
        Holding tenant = world.pick(tenants);
        operator.anyRunningNode().peek(Node::administration).ifPresent(administration -> {
            TenantEntry entry = administration.cachedTenant(tenant.name());
            List<Integer> shards = new ArrayList<>(administration.cachedCluster().shards().stream()
                    .map(ClusterView.Shard::id)
                    .toList());
            Collections.shuffle(shards, world.random());
            if (entry != null && shards.size() >= tenant.partitions()) {
                operator.wish(new Change.PlacementWanted(
                        entry.id(),
                        shards.getFirst(),
                        shards.stream().limit(tenant.partitions()).sorted().toList()));
            }
        });
    }

    /** The names of those that have nothing on any other shard, and are not to move to one. */
    List<String> tenantsWithin(Set<Integer> shards) {
        return names().stream()
                .filter(name -> operator.insist(
                                "a description of " + name,
                                node -> node.service()
                                        .tenant(name)
                                        .thenCompose(entry -> node.service()
                                                .describe(entry)
                                                .thenApply(info ->
                                                        shards.containsAll(List.of(info.home(), entry.wantedHome()))
                                                                && shards.containsAll(info.shards())
                                                                && shards.containsAll(entry.wantedShards()))))
                        .orElseThrow())
                .toList();
    }

    /** For a cluster that is not whole. */
    void demandService(List<String> names, List<SimulatedNode> via) {
        tenants.stream()
                .filter(tenant -> names.contains(tenant.name()))
                .forEach(tenant -> patience.answered(
                        "a write of " + tenant.name(),
                        () -> tenant.register().addPerson(world.pick(via), world.pick(via))));
    }

    void demandHealth() {
        for (Holding tenant : tenants) {
            patience.answered("a write", () -> tenant.register().addPerson(anyNode(), anyNode()));
            cluster.nodes()
                    .forEach(node ->
                            patience.answered("a read", () -> tenant.register().audit(node)));
        }
        addEvents();
        tenants.forEach(tenant ->
                patience.answered("an export", () -> tenant.households().compareWithModel(anyNode())));
        tenants.forEach(tenant ->
                patience.answered("a redelivery", () -> tenant.forgotten().audit(anyNode())));
        eraseSomebody();
        keys.rotate();
        leavers.rotate();
        patience.eventually(cluster::ailment);
        world.runFor(world.random().nextInt(3_000));
    }

    private void eraseSomebody() {
        Map<String, Long> positions = new HashMap<>();
        tenants.forEach(tenant -> patience.answered(
                "an erasure",
                () -> tenant.forgotten()
                        .eraseOneAndAddOne(anyNode(), position -> positions.put(tenant.name(), position))));
        if (hasArchive) {
            operator.insist(
                    "backup status",
                    node -> node.backups().status(TimeLimit.NONE).thenApply(status -> {
                        Operator.require(
                                status.tenants().stream()
                                                .filter(tenant -> tenant.removalsArchivedTo()
                                                        >= positions.getOrDefault(tenant.name(), Long.MAX_VALUE))
                                                .count()
                                        == positions.size(),
                                "erasures are not archived: " + status);
                        return status;
                    }));
        }
    }

    private void sendTraffic() {
        Futures.detach(world.pick(tenants).register().addPerson(anyNode(), anyNode()));
        world.schedule(TRAFFIC_GAP_MILLIS, this::sendTraffic);
    }

    private SimulatedNode anyNode() {
        return world.pick(cluster.members());
    }
}
