package io.idgraph.simulator;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.node.Node;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A large cluster forms, takes its tenants from clients on every node at once, and loses power. One node stays away, and
 * only the shards that it has a replica of may wait for it.
 */
final class LargeCluster {
    private static final int CLIENTS_PER_NODE = 4;
    private static final int ZONES = 3;
    private static final long STAGE_MILLIS_MAX = 600_000;
    private static final long LOOK_MILLIS = 500;
    private static final long REPORT_MILLIS = 5_000;
    private static final long OUTAGE_MILLIS = 30_000;
    private static final long RETRY_MILLIS = 200;
    private static final PolicyChange NO_CHANGE = new PolicyChange(null, null, null, null, null, null);

    private final World world;
    private final Observer observer;
    private final Consumer<String> progress;
    private final List<SimulatedNode> nodes;
    /** By tenant. */
    private final int[] homes;

    private long stageBegan;

    LargeCluster(World world, Observer observer, int nodeCount, int tenantCount, Consumer<String> progress) {
        this.world = world;
        this.observer = observer;
        this.progress = progress;
        homes = new int[tenantCount];
        nodes = Cluster.unwatched(world, observer, nodeCount, ZONES);
    }

    void play() {
        await(nodes.size() + " nodes formed", this::isFormed);
        forTenants("took " + homes.length + " tenants, each with a key and a link", _ -> true, nodes, this::create);

        SimulatedNode missing = world.pick(nodes.stream()
                .filter(node -> !groupsOn(node).isEmpty() && !groupsOn(node).contains(ShardEntry.CONTROL_GROUP))
                .toList());
        Set<Integer> mayWait = groupsOn(missing);
        Set<Integer> all = ledGroups();
        List<SimulatedNode> others =
                nodes.stream().filter(node -> !node.equals(missing)).toList();
        nodes.forEach(SimulatedNode::losePower);
        world.runFor(OUTAGE_MILLIS);
        stageBegan = world.millis();
        others.forEach(node -> world.schedule(world.random().nextInt(2_000), node::start));
        await("all lost power, and every group without " + missing.name() + " has a leader again", () -> {
            Set<Integer> led = ledGroups();
            return all.stream().allMatch(group -> led.contains(group) || mayWait.contains(group))
                    && others.stream().allMatch(SimulatedNode::isReady);
        });
        forTenants("their tenants answered", tenant -> !mayWait.contains(homes[tenant]), others, this::check);
        progress.accept("%d of %d groups wait, and %s has replicas of %d"
                .formatted(all.size() - ledGroups().size(), all.size(), missing.name(), mayWait.size()));

        missing.start();
        forTenants("it returned, and the rest answered", tenant -> mayWait.contains(homes[tenant]), nodes, this::check);
    }

    private boolean isFormed() {
        return nodes.stream().allMatch(SimulatedNode::isReady)
                && ledGroups().size() > nodes.size()
                && leaders().allMatch(Group::isSettled);
    }

    private CompletableFuture<?> create(SimulatedNode node, int tenant) {
        String name = nameOf(tenant);
        var link = EventBatch.of(List.of(new Event(Op.LINK, null, node.machine().wallMillis(), pairOf(tenant))));
        return insist(node, at -> at.service().putTenant(name, NO_CHANGE))
                .thenAccept(info -> homes[tenant] = info.home())
                .thenCompose(_ ->
                        insist(node, at -> at.administration().createKey(name, KeyHash.of(name), KeyScope.WRITE, "")))
                .thenCompose(_ -> insist(node, at -> at.service().tenant(name)))
                .thenCompose(entry -> insist(node, at -> at.service().write(entry, "", link)));
    }

    private CompletableFuture<?> check(SimulatedNode node, int tenant) {
        var query = Query.resolve(pairOf(tenant).subList(0, 1), true);
        return insist(node, at -> at.administration().key(KeyHash.of(nameOf(tenant))))
                .thenCompose(key -> insist(node, at -> at.service().tenant(key.tenant())))
                .thenCompose(entry -> insist(node, at -> at.service().read(entry, query, IdentityService.LATEST)))
                .thenAccept(found -> {
                    var profile = found.profiles().getFirst();
                    if (profile == null || profile.size() != 2) {
                        observer.fail(nameOf(tenant) + " has lost its link: " + found, null);
                    }
                    observer.count("tenants checked", 1);
                });
    }

    /** Each client takes the next tenant when it is done with one. */
    private void forTenants(String stage, IntPredicate wanted, List<SimulatedNode> through, Errand errand) {
        PrimitiveIterator.OfInt tenants =
                IntStream.range(0, homes.length).filter(wanted).iterator();
        List<CompletableFuture<Void>> clients = new ArrayList<>();
        for (int i = 0; i < CLIENTS_PER_NODE * through.size(); i++) {
            clients.add(runClient(world.pick(through), tenants, errand));
        }
        CompletableFuture<Void> done = Futures.all(clients);
        await(stage, done::isDone);
        done.join();
    }

    private CompletableFuture<Void> runClient(SimulatedNode node, PrimitiveIterator.OfInt tenants, Errand errand) {
        return tenants.hasNext()
                ? errand.run(node, tenants.nextInt()).thenCompose(_ -> runClient(node, tenants, errand))
                : CompletableFuture.completedFuture(null);
    }

    private <T> CompletableFuture<T> insist(SimulatedNode node, Function<Node, CompletableFuture<T>> request) {
        return node.call("a call", request).exceptionallyCompose(thrown -> {
            ServiceException error = ServiceException.of(thrown);
            if (error.failure() != Failure.UNAVAILABLE && error.failure() != Failure.OVERLOADED) {
                throw error;
            }
            observer.count("retried: " + error.getMessage(), 1);
            var rested = new CompletableFuture<Void>();
            world.schedule(RETRY_MILLIS, () -> rested.complete(null));
            return rested.thenCompose(_ -> insist(node, request));
        });
    }

    private void await(String stage, BooleanSupplier isReached) {
        while (!isReached.getAsBoolean()) {
            if (world.millis() - stageBegan > STAGE_MILLIS_MAX) {
                throw new AssertionError("never reached: " + stage);
            }
            world.runFor(LOOK_MILLIS);
            if ((world.millis() - stageBegan) % REPORT_MILLIS == 0) {
                progress.accept(
                        "  so far %d nodes are ready, %d groups have leaders, %d are settled, and %d tenants are made"
                                .formatted(
                                        nodes.stream()
                                                .filter(SimulatedNode::isReady)
                                                .count(),
                                        ledGroups().size(),
                                        leaders().filter(Group::isSettled).count(),
                                        IntStream.of(homes)
                                                .filter(home -> home != 0)
                                                .count()));
            }
        }
        progress.accept("%s, in %.1f simulated seconds".formatted(stage, (world.millis() - stageBegan) / 1e3));
        stageBegan = world.millis();
    }

    private Stream<Group> leaders() {
        return nodes.stream().flatMap(node -> node.groups().stream()).filter(Group::isLeader);
    }

    private Set<Integer> ledGroups() {
        return leaders().map(Group::id).collect(Collectors.toSet());
    }

    private static Set<Integer> groupsOn(SimulatedNode node) {
        return node.groups().stream().map(Group::id).collect(Collectors.toSet());
    }

    private static String nameOf(int tenant) {
        return "tenant-" + tenant;
    }

    private static List<Identifier> pairOf(int tenant) {
        return List.of(Identifier.of("login:user-" + tenant), Identifier.of("cookie:browser-" + tenant));
    }

    private interface Errand {
        CompletableFuture<?> run(SimulatedNode through, int tenant);
    }
}
