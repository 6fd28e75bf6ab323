package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.server.TestClient;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/** The real API in front of a simulated cluster. */
abstract class StampFixture {
    static final String PHONE = "phone:+14155552671";
    static final String EMAIL = "email:ann@shop.org";
    static final long NOW = 1_700_000_000_000L;

    final MeteredCluster cluster = new MeteredCluster(1, 3);
    final IdentityService service = cluster.gateways.getFirst().node.service();
    final StandInNode node = new StandInNode();
    final TestClient client = node.client("key");
    final TenantEntry tenant;
    final AtomicLong time = new AtomicLong(NOW);

    StampFixture(int partitions) throws IOException {
        tenant = cluster.put("t", partitions);
        node.answer("nowMillis", _ -> time.get());
        node.answer("write", given -> simulate(() -> service.write(tenant, "", (EventBatch) given[2])));
    }

    @AfterEach
    void close() {
        node.close();
    }

    void changePolicy(PolicyChange change) {
        simulate(() -> service.putTenant("t", change)).join();
    }

    void send(String... events) {
        client.post("/v1/tenants/t/events", "[" + String.join(",", events) + "]")
                .ok();
    }

    String link(String... identifiers) {
        return op("link", identifiers);
    }

    /** An hour apart, so that an erasure keeps no later link out. */
    String op(String op, String... identifiers) {
        long ts = time.addAndGet(3_600_000);
        return "{op:'%s', id:'e%d', ts:%d, identifiers:['%s']}".formatted(op, ts, ts, String.join("','", identifiers));
    }

    @Nullable
    ProfileView profileOf(String identifier) {
        Identifier packed = Normaliser.of(Policy.DEFAULT.spelling()).parse(identifier);
        return simulate(() -> service.resolve(tenant, List.of(packed), false, IdentityService.LATEST))
                .join()
                .profiles()
                .getFirst();
    }

    synchronized <T> CompletableFuture<T> simulate(Supplier<CompletableFuture<T>> call) {
        return completedFuture(cluster.world.await(call.get(), 10_000));
    }

    /** Holds the link's lookup back until the others are done. */
    @SuppressWarnings("unchecked")
    JsonNode overtaken(String link, Runnable others) {
        var asked = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        node.answer("resolve", given -> {
            asked.complete(true);
            return released.thenComposeAsync(
                    _ -> simulate(
                            () -> service.resolve(tenant, (List<Identifier>) given[1], false, IdentityService.LATEST)),
                    node.loop);
        });
        var reply = CompletableFuture.supplyAsync(
                () -> client.post("/v1/tenants/t/events?profiles=true", "[" + link + "]")
                        .ok(),
                Thread::startVirtualThread);
        CompletableFuture.anyOf(asked, reply).join();
        others.run();
        released.complete(true);
        return reply.join().at("/results/0");
    }
}
