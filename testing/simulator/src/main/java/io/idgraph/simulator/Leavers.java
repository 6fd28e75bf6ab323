package io.idgraph.simulator;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.node.Node;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.traffic.Households;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Tenants that come and go under one name. Once a deletion is confirmed, no node may list that tenant, by any name. */
final class Leavers {
    private static final String NAME = "leaver";
    private static final long WATCH_MILLIS = 100;

    private final World world;
    private final Observer observer;
    private final Operator operator;
    // Tenants are known by their seeds, which a census keeps when it has to give one a name.
    private final Set<Long> made = new HashSet<>();
    private final Set<Long> confirmed = new HashSet<>();

    Leavers(World world, Observer observer, Cluster cluster, Operator operator) {
        this.world = world;
        this.observer = observer;
        this.operator = operator;
        watch(cluster);
    }

    /** Deletes the last, and makes the next, so that every backup has one that is deleted later. */
    void rotate() {
        deleteAll();
        PolicyChange policy = Households.policy(1 + world.random().nextInt(2));
        EventBatch events = EventBatch.of(List.of(new Event(Op.LINK, null, 1, List.of(Identifier.of("login:leaver")))));
        operator.insist(
                        "a tenant that will leave",
                        node -> node.service()
                                .putTenant(NAME, policy)
                                .thenCompose(_ -> node.service().tenant(NAME))
                                .thenCompose(tenant -> node.service()
                                        .spelling(tenant)
                                        .thenCompose(spelling -> node.service().write(tenant, spelling, events))
                                        .thenApply(_ -> tenant.seed())))
                .ifPresent(made::add);
    }

    /** For a whole cluster that goes back without an archive, or without being marked. */
    void excuseUntilDeletedAgain() {
        confirmed.clear();
    }

    /** Also those that a loss has set aside or renamed. */
    void deleteAll() {
        for (TenantEntry tenant : operator.insist(
                        "the tenants", node -> node.administration().tenants())
                .orElseThrow()) {
            requireNotConfirmed(tenant);
            if (made.contains(tenant.seed())) {
                delete(tenant);
            }
        }
    }

    private void delete(TenantEntry tenant) {
        boolean isKnownToAll = operator.insist(
                        "a deletion",
                        node -> node.service()
                                .deleteTenant(tenant.name())
                                .thenApply(List::isEmpty)
                                .exceptionallyCompose(
                                        thrown -> ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                                                ? CompletableFuture.completedFuture(false)
                                                : CompletableFuture.failedFuture(thrown)))
                .orElseThrow();
        operator.insist(
                "an archived deletion",
                node -> node.backups()
                        .areKeysArchived(TimeLimit.NONE)
                        .thenAccept(isArchived -> Operator.require(isArchived.orElse(true), "not archived")));
        if (isKnownToAll) {
            confirmed.add(tenant.seed());
        }
    }

    private void watch(Cluster cluster) {
        cluster.nodes()
                .forEach(node -> node.peek(Node::administration)
                        .map(administration -> administration.cachedTenant(NAME))
                        .ifPresent(this::requireNotConfirmed));
        world.schedule(WATCH_MILLIS, () -> watch(cluster));
    }

    private void requireNotConfirmed(TenantEntry tenant) {
        if (confirmed.contains(tenant.seed())) {
            observer.fail("a promise was broken: a deleted tenant is back as " + tenant.name(), null);
        }
    }
}
