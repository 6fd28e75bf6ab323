package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.request;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Requests with enough tenants to have a call of their own for each shard. An event's position is its time. */
class CollectorRequestTest {
    private static final int TENANTS = 60;
    private static final int SHARDS = 3;
    private static final int EVENTS = 3 * TENANTS;

    @AutoClose
    private final StandInNode node = new StandInNode();

    @AutoClose
    private final RawClient connection = node.connect();

    private final Map<String, TenantEntry> directory = new ConcurrentHashMap<>();

    /** By tenant, how its next write ends, unless it is saved at once. */
    private final Map<String, CompletableFuture<Outcomes>> nextEnds = new ConcurrentHashMap<>();

    private final List<Integer> tenantsWritten = new CopyOnWriteArrayList<>();
    private final List<Integer> shardsCalled = new CopyOnWriteArrayList<>();

    CollectorRequestTest() throws IOException {
        IntStream.range(0, TENANTS).forEach(id -> list("t" + id, id, 1 + id % SHARDS));
        node.knowKeysOfEachScope();
        node.answer("cachedTenant", arguments -> directory.get((String) arguments[0]));
        node.answer("write", arguments -> write((TenantEntry) arguments[0], (EventBatch) arguments[2]));
        node.answer("writeTogether", arguments -> {
            var write = (ShardWrite) arguments[0];
            shardsCalled.add(write.shard());
            for (int part = 0; part < write.parts(); part++) {
                assertThat(write.tenant(part).home()).isEqualTo(write.shard());
                write.endWith(part, write(write.tenant(part), write.events(part)));
            }
            return null;
        });
    }

    @Test
    void eachEventGetsItsOwnResultWhateverBecomesOfOtherTenants() throws IOException {
        nextEnds.put("t1", ServiceException.failed(Failure.OVERLOADED, ""));
        nextEnds.put("t2", ServiceException.failed(Failure.UNKNOWN_TENANT, ""));
        nextEnds.put("t3", ServiceException.failed(Failure.UNAVAILABLE, ""));
        String invalid = "{\"tenant\":\"t4\",\"identifiers\":[\"cookie:t4\"]}\n";
        JsonNode answer = post("/v1/events", invalid + events());

        JsonNode results = answer.get("results");
        assertThat(results.get(0).get("reason").asText()).isEqualTo("missing_ts");
        for (int event = 0; event < EVENTS; event++) {
            assertThat(results.get(1 + event).toString())
                    .contains(
                            switch (event % TENANTS) {
                                case 1 -> "\"retry\",\"reason\":\"overloaded\"";
                                case 2 -> "\"refused\",\"reason\":\"unknown_tenant\"";
                                case 3 -> "\"retry\",\"reason\":\"unavailable\"";
                                default -> "\"saved\",\"position\":" + (event + 1) + "}";
                            });
        }
        assertThat(answer.get("retry").intValue()).isEqualTo(6);
        assertThat(shardsCalled).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void aNameThatGoesToAnotherTenantIsFollowedAtOnce() throws IOException {
        post("/v1/events", events());
        list("t0", 99, 7);
        node.returns.put("tenantsVersion", 1L);
        post("/v1/events", events());
        assertThat(tenantsWritten).containsOnlyOnce(0, 99);
        assertThat(shardsCalled).containsOnlyOnce(7);
    }

    @Test
    void aTenantsKeyReachesNoneThatAnotherKeyHasUsed() throws IOException {

        post("/v1/events", events());
        assertThat(connection
                        .send(request("POST", "/v1/events", "write", events()))
                        .read()
                        .body())
                .contains("unknown_tenant")
                .doesNotContain("position");
        assertThat(tenantsWritten).hasSize(TENANTS);
    }

    @Test
    void onlyATenantWhoseWriteHasOutlivedItsTimeoutWaitsForIt() throws IOException {
        var late = new CompletableFuture<Outcomes>();
        nextEnds.put("t5", late);
        // On a busy machine the time can be over before anything is sent.
        for (int millis = 100; tenantsWritten.isEmpty(); millis *= 2) {
            post("/v1/events?timeout=" + millis, events());
            CompletableFuture.runAsync(() -> {}, node.loop).join();
        }

        connection.send(request("POST", "/v1/events", "collector", events()));
        TestCluster.await(() -> tenantsWritten.size() >= 2 * TENANTS - 1);
        CompletableFuture.runAsync(() -> {}, node.loop).join();
        assertThat(tenantsWritten).containsOnlyOnce(5);
        node.loop.execute(() -> late.completeExceptionally(new ServiceException(Failure.SET_ASIDE, "")));
        assertThat(connection.read().body()).contains("\"retry\":0");
        assertThat(tenantsWritten).hasSize(2 * TENANTS);
        TestCluster.await(() -> node.listener.inFlightBytes() == 0);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNAVAILABLE", "OVERLOADED"})
    void nothingOfATenantIsSentThatIsPipelinedBehindItsFailure(Failure failure) throws IOException {
        var first = new CompletableFuture<Outcomes>();
        nextEnds.put("t5", first);
        connection.send(request("POST", "/v1/events", "key", events()).repeat(2));
        TestCluster.await(() -> !tenantsWritten.isEmpty());
        node.loop.execute(() -> first.completeExceptionally(new ServiceException(failure, "")));

        assertThat(connection.read().body()).contains("\"retry\":3");
        connection.readToEnd();
        assertThat(tenantsWritten).containsOnlyOnce(5);
    }

    private void list(String name, int id, int home) {
        directory.put(name, new TenantEntry(id, name, 0, home, home, List.of(home)));
    }

    private CompletableFuture<Outcomes> write(TenantEntry tenant, EventBatch batch) {
        batch.check();
        tenantsWritten.add(tenant.id());
        List<Outcomes> each = batch.events().stream()
                .map(event -> {
                    assertThat(event.identifiers()).hasToString("[cookie:" + tenant.name() + "]");
                    var outcomes = new Outcomes.Builder();
                    outcomes.start(event.ts());
                    outcomes.add(Status.APPLIED);
                    return outcomes.build();
                })
                .toList();
        CompletableFuture<Outcomes> chosen = nextEnds.remove(tenant.name());
        return chosen != null ? chosen : CompletableFuture.completedFuture(Outcomes.concat(each));
    }

    private JsonNode post(String target, String body) throws IOException {
        return new ObjectMapper()
                .readTree(connection
                        .send(request("POST", target, "collector", body))
                        .read()
                        .body());
    }

    private static String events() {
        return IntStream.range(0, EVENTS)
                .mapToObj(event -> "{\"tenant\":\"t%1$d\",\"ts\":%2$d,\"identifiers\":[\"cookie:t%1$d\"]}"
                        .formatted(event % TENANTS, event + 1))
                .collect(joining("\n"));
    }
}
