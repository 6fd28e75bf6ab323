package io.idgraph.simulator;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import io.idgraph.simulator.run.Observer;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The keys of a drill. Once a revocation is confirmed, no node may take its key unless an operator has allowed that. */
final class Keys {
    private static final long WATCH_MILLIS = 100;

    private final World world;
    private final Observer observer;
    private final Operator operator;
    private final List<KeyHash> everRevoked = new ArrayList<>();
    private final Set<KeyHash> confirmed = new LinkedHashSet<>();
    private int made;

    Keys(World world, Observer observer, Cluster cluster, Operator operator) {
        this.world = world;
        this.observer = observer;
        this.operator = operator;
        watch(cluster);
    }

    /** Revokes the last key, and makes the next, so that every backup has one that is revoked later. */
    void rotate() {
        if (made > 0) {
            everRevoked.add(hashOf(made));
            revoke(hashOf(made));
        }
        KeyHash next = hashOf(++made);
        operator.insist(
                "a new key", node -> node.administration().createKey(KeyEntry.EVERY_TENANT, next, KeyScope.READ, ""));
    }

    /** For {@code --keep-keys}, and for snapshots that nobody marks. */
    void excuseUntilRevokedAgain() {
        confirmed.clear();
    }

    void revokeAgain() {
        everRevoked.forEach(this::revoke);
    }

    private void revoke(KeyHash key) {
        operator.insist(
                        "a revocation",
                        node -> node.administration()
                                .revokeKey(KeyEntry.EVERY_TENANT, key.id())
                                .exceptionallyCompose(
                                        thrown -> ServiceException.of(thrown).failure() == Failure.NOT_FOUND
                                                ? CompletableFuture.completedFuture(null)
                                                : CompletableFuture.failedFuture(thrown))
                                .thenApply(unconfirmed -> {
                                    Operator.require(
                                            unconfirmed == null || unconfirmed.isEmpty(),
                                            "unconfirmed by " + unconfirmed);
                                    return unconfirmed != null;
                                }))
                .ifPresent(isKnown -> {
                    if (isKnown) {
                        operator.insist(
                                "an archived revocation",
                                node -> node.backups()
                                        .areKeysArchived(TimeLimit.NONE)
                                        .thenAccept(isArchived ->
                                                Operator.require(isArchived.orElse(true), "not archived")));
                        confirmed.add(key);
                    }
                });
    }

    private void watch(Cluster cluster) {
        for (SimulatedNode node : cluster.nodes()) {
            if (node.peekAll(running -> confirmed.stream()
                            .anyMatch(key -> running.administration().cachedKey(key) != null))
                    .anyMatch(takes -> takes)) {
                observer.fail(
                        "a promise was broken: " + node.name() + " takes a key whose revocation was confirmed", null);
            }
        }
        world.schedule(WATCH_MILLIS, () -> watch(cluster));
    }

    private static KeyHash hashOf(int number) {
        return KeyHash.of("key " + number);
    }
}
