package io.idgraph.simulator;

import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.ClusterView;
import io.idgraph.graph.answer.Link;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import io.idgraph.simulator.traffic.Client;
import io.idgraph.simulator.traffic.Tenant;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a healed cluster must do with no operator's help. It also collects what the checker still needs. */
record Recovery(World world, Observer observer, Cluster cluster, Patience patience) {
    private static final long CLIENTS_RUN_ON_MILLIS = 1_000;
    private static final long STILL_MILLIS = 2_000;
    private static final int IDENTIFIERS_COMPARED = 16;
    private static final int PAGE = 5_000;

    void demand(List<Tenant> tenants, List<Client> clients) {
        world.runFor(CLIENTS_RUN_ON_MILLIS);
        clients.forEach(Client::stop);
        patience.eventually(() -> clients.stream().allMatch(Client::isIdle) ? null : "a call never ended");
        for (Tenant tenant : tenants) {
            if (tenant.lastInfo() == null) {
                patience.answered(
                        "a new tenant",
                        () -> tenant.put(anyNode(), 0, tenant.plan().partitions()));
            }
        }
        for (Client client : clients) {
            patience.answered("a write", () -> client.write(anyNode()));
            for (SimulatedNode node : cluster.members()) {
                patience.answered("a read", () -> client.resolve(node, 8, world.chance(0.5) ? Read.LATEST : 0));
            }
        }
        patience.eventually(cluster::ailment);
        patience.eventually(this::nodeNotUp);
        tenants.forEach(this::demandSweep);
        awaitStillness(tenants);
        tenants.forEach(tenant -> finish(tenant, 0));
        demandEqualRecords();
        world.runFor(1);
    }

    /** A difference is logged as an error, which ends the run. */
    private void demandEqualRecords() {
        long[] id = {0};
        patience.eventually(() -> {
            var asked = anyNode().call("a comparison", node -> node.service().compareReplicas(id[0]));
            List<Comparison> shards = world.await(asked.exceptionally(_ -> List.of()), 10_000);
            if (shards.stream().anyMatch(shard -> shard.state() == Comparison.State.INCOMPLETE)) {
                id[0]++;
            }
            boolean areEqual =
                    !shards.isEmpty() && shards.stream().allMatch(shard -> shard.state() == Comparison.State.EQUAL);
            return areEqual ? null : "the replicas are not shown to be equal: " + shards;
        });
    }

    /** Jumps can leave no majority that agrees on the time, and then rightly nothing expires. */
    private void setClocks() {
        long present = cluster.members().getFirst().machine().wallMillis();
        cluster.nodes()
                .forEach(node ->
                        node.machine().jumpWallClock(present - node.machine().wallMillis()));
    }

    /** A sweep of a quiet tenant misses nothing. Each type gets a day less, which starts one. */
    private void demandSweep(Tenant tenant) {
        Map<String, @Nullable Integer> days = new TreeMap<>();
        Objects.requireNonNull(tenant.lastInfo())
                .policy()
                .expireAfterDays()
                .forEach((type, was) -> days.put(type, Math.max(1, was - 1)));
        if (days.isEmpty()) {
            return;
        }
        setClocks();
        patience.answered("a change of expiry", () -> tenant.expire(anyNode(), days));
        patience.eventually(() -> {
            readToEnd(tenant, tenant.history());
            var model = new Model();
            tenant.history().plainLog().forEach(logged -> model.apply(logged.position(), logged.entry()));
            Map<String, Long> swept = tenant.expiries().horizonsUnderLastPolicy();
            List<String> overdue = model.lastSeenBefore(swept);
            return swept.keySet().containsAll(days.keySet()) && overdue.isEmpty()
                    ? null
                    : "a sweep has left " + overdue + " below " + swept + " under " + days;
        });
    }

    /** Until the tenants have spread, and repair has nothing more to say. */
    void awaitStillness(List<Tenant> tenants) {
        patience.eventually(() -> {
            List<Long> before = tenants.stream().map(this::positionOnceSpread).toList();
            world.runFor(STILL_MILLIS);
            return before.equals(tenants.stream().map(this::positionOnceSpread).toList())
                    ? null
                    : "repair does not end";
        });
    }

    private long positionOnceSpread(Tenant tenant) {
        patience.eventually(() -> {
            TenantInfo info = patience.succeeds(tenant.describe(anyNode())) ? tenant.lastInfo() : null;
            return info != null && info.shards().size() >= info.policy().partitions()
                    ? null
                    : "a tenant did not spread: " + info;
        });
        return tenant.position();
    }

    /** Reads all that a still tenant has after this position. */
    void finish(Tenant tenant, long after) {
        patience.answered("the held pairs", () -> tenant.held(anyNode(), Read.LATEST));
        patience.answered("an export", () -> tenant.export(anyNode()));
        readAllChanges(tenant, after);

        History pieced = tenant.history();
        History reread = new History();
        reread.addLog(pieced.log().stream()
                .filter(logged -> logged.position() <= after)
                .toList());
        readToEnd(tenant, reread);
        readToEnd(tenant, pieced);
        if (pieced.logEnd() < reread.logEnd()
                || !pieced.log().subList(0, reread.log().size()).equals(reread.log())) {
            throw new AssertionError("the log is not what it was when read during the faults: "
                    + tenant.plan().name());
        }
        pieced.markSettled();
        compareReplicas(tenant);
    }

    /** A wrong mark on a follower shows in no other answer until it leads, and then only after a retraction. */
    private void compareReplicas(Tenant tenant) {
        List<String> newest = tenant.history().plainLog().reversed().stream()
                .flatMap(logged -> logged.entry() instanceof Event event && !event.isFromSystem()
                        ? event.identifiers().stream()
                        : Stream.empty())
                .distinct()
                .limit(IDENTIFIERS_COMPARED)
                .toList();
        for (String identifier : newest) {
            Map<Long, Set<Link>> linksByPosition = new HashMap<>();
            for (SimulatedNode node : cluster.members()) {
                patience.answered(
                        "the links",
                        () -> tenant.links(node, identifier, found -> {
                            Set<Link> links = Set.copyOf(found.links());
                            Set<Link> elsewhere = linksByPosition.computeIfAbsent(found.asOf(), _ -> links);
                            if (!found.truncated() && !links.equals(elsewhere)) {
                                observer.fail(
                                        "a promise was broken: replicas differ on the links of " + identifier, null);
                            }
                        }));
            }
        }
    }

    private void readAllChanges(Tenant tenant, long start) {
        for (long after = start; ; ) {
            long from = after;
            patience.answered("the changes", () -> tenant.changes(anyNode(), from, PAGE));
            var page = tenant.history().changePages().getLast().changes();
            if (page.isEmpty()) {
                return;
            }
            after = page.getLast().position();
        }
    }

    private void readToEnd(Tenant tenant, History copy) {
        long end;
        do {
            end = copy.logEnd();
            patience.answered("the log", () -> tenant.extendLog(anyNode(), copy, PAGE));
        } while (copy.logEnd() > end);
    }

    private @Nullable String nodeNotUp() {
        var view = anyNode().call("cluster", node -> node.administration().cluster());
        if (!patience.succeeds(view.handle((_, thrown) -> thrown == null))) {
            return "no view of the cluster";
        }
        List<String> up = view.join().nodes().stream()
                .filter(node -> node.state() == ClusterView.State.UP)
                .map(ClusterView.Node::id)
                .toList();
        return cluster.members().stream().allMatch(node -> node.isReady() && up.contains(node.name()))
                ? null
                : "a node is not up and ready: " + view.join();
    }

    private SimulatedNode anyNode() {
        return world.pick(cluster.members());
    }
}
