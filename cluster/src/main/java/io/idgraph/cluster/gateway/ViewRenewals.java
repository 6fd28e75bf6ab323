package io.idgraph.cluster.gateway;

import io.idgraph.cluster.read.Publisher;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.state.Publication;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link KnownViews} recent in the background. Any replica of a home can give a proof, since it knows how far
 * behind it may be. One message a second to a node serves all its tenants, and one that nobody reads costs nothing.
 */
final class ViewRenewals {
    private static final long RENEW_MILLIS = 1_000;
    private static final int IDLE_RENEWALS_MAX = 300;

    /** A replica that is further behind is passed over, well before its proofs would be useless. */
    private static final long LAGGING_MILLIS = 2_000;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final HomeRouter router;
    private final Map<Integer, Subscription> subscriptions = new LinkedHashMap<>();

    ViewRenewals(Loop loop, Calls calls, Directory directory, HomeRouter router) {
        this.loop = loop;
        this.calls = calls;
        this.directory = directory;
        this.router = router;
        loop.every(RENEW_MILLIS, this::renewAll);
    }

    /** One tenant's claim to renewals, which lapses when it is not used. */
    final class Subscription {
        private final TenantEntry tenant;
        private final KnownViews views;
        private CompletableFuture<?> firstRenewal = CompletableFuture.completedFuture(null);
        private int renewalsLeft;
        private int failures;

        Subscription(TenantEntry tenant, KnownViews views) {
            this.tenant = tenant;
            this.views = views;
        }

        /** Completes once the home has been asked since the subscription last lapsed, whatever came of it. */
        CompletableFuture<?> firstRenewal() {
            return firstRenewal;
        }

        void use() {
            boolean lapsed = renewalsLeft == 0;
            renewalsLeft = IDLE_RENEWALS_MAX;
            if (lapsed) {
                subscriptions.put(tenant.id(), this);
                firstRenewal = renew(source(), List.of(this));
            }
        }

        /** This node first, if it has a replica. */
        private String source() {
            List<String> nodes = directory.nodesOf(router.lastKnown(tenant).shard());
            int local = nodes.indexOf(calls.localNode());
            int first = local >= 0 ? local : calls.localNode().hashCode();
            return nodes.isEmpty() ? calls.localNode() : nodes.get(Math.floorMod(first + failures, nodes.size()));
        }

        private void take(ByteReader reply, @Nullable Publication known, long askedAt) {
            switch (reply.constant(Publisher.Reply.values())) {
                case UNKNOWN -> failures++;
                case WHOLE -> {
                    views.clear();
                    renewalsLeft = 0;
                }
                case SPREAD -> {
                    long ageMillis = reply.varint();
                    views.addProof(Publication.read(reply, known), askedAt - ageMillis);
                    failures += ageMillis > LAGGING_MILLIS ? 1 : 0;
                }
            }
        }
    }

    private void renewAll() {
        subscriptions.values().removeIf(subscription -> subscription.renewalsLeft == 0);
        Map<String, List<Subscription>> bySource = new TreeMap<>();
        for (Subscription subscription : subscriptions.values()) {
            subscription.renewalsLeft--;
            bySource.computeIfAbsent(subscription.source(), _ -> new ArrayList<>())
                    .add(subscription);
        }
        bySource.forEach((node, batch) -> Futures.detach(renew(node, batch)));
    }

    private CompletableFuture<?> renew(String node, List<Subscription> batch) {
        var request = new ByteWriter().varint(batch.size());
        List<@Nullable Publication> known = new ArrayList<>();
        for (Subscription subscription : batch) {
            known.add(subscription.views.furthest());
            router.lastKnown(subscription.tenant).writeTo(request).zigzag(Publication.placedEpochOf(known.getLast()));
        }
        long askedAt = loop.millis();
        return calls.call(node, Method.PUBLISH, request, RENEW_MILLIS)
                .thenAccept(reply -> {
                    for (int i = 0; i < batch.size(); i++) {
                        batch.get(i).take(reply, known.get(i), askedAt);
                    }
                })
                .exceptionally(_ -> {
                    batch.forEach(subscription -> subscription.failures++);
                    return null;
                });
    }
}
