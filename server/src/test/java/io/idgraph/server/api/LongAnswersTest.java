package io.idgraph.server.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that are far larger than their requests come whole and in parts, or are refused. */
@ExtendWith(TestCluster.Shared.class)
class LongAnswersTest {
    private final TestCluster cluster;
    private final TestClient admin;

    LongAnswersTest(TestCluster cluster) {
        this.cluster = cluster;
        this.admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aProfileIsListedForEachOfItsMembers(int partitions) {
        String tenant = cluster.newTenant("{partitions: " + partitions + "}");
        chain(tenant, 0, 99, 400);

        JsonNode profiles = streamed(admin.post(
                        tenant + "/resolve", "{members: true, identifiers: " + list(100, i -> cookie(i, 400)) + "}"))
                .get("profiles");

        assertThat(profiles)
                .hasSize(100)
                .allMatch(profile -> profile.get("identifiers").size() == 100);
        assertThat(streamed(admin.get(tenant + "/log")).get("events")).hasSize(100);
        assertThat(streamed(admin.get(tenant + "/changes")).get("changes")).hasSize(99);
    }

    @Test
    void everyHeldPairIsListed() {
        String events = list(
                10,
                event -> "{ts:1, identifiers:" + list(16, i -> "'login:" + event + "!" + i + "~".repeat(400) + "'")
                        + "}");

        JsonNode results = streamed(admin.post(cluster.newTenant("{}") + "/events", events))
                .get("results");

        assertThat(results).hasSize(10).allMatch(result -> result.get("held").size() == 120);
    }

    @Test
    void aProfileTooLargeToListOrExplainCanBeExported() throws IOException {
        String tenant = cluster.newTenant("{max_profile_size: 250000}");
        for (int from = 0; from < 35_000; from += 5_000) {
            chain(tenant, from, 5_000, 500);
        }
        String first = cookie(0, 500).replace("'", "");

        admin.get(tenant + "/resolve?members=true&identifier=" + first).fails(413, "too_large");
        admin.get(tenant + "/explain?from=" + first + "&to="
                        + cookie(10_001, 500).replace("'", ""))
                .fails(413, "too_large");
        assertThat(admin.get(tenant + "/resolve?identifier=" + first)
                        .ok()
                        .get("size")
                        .intValue())
                .isEqualTo(35_001);

        List<String> lines = admin.get(tenant + "/export").body().lines().toList();
        assertThat(lines).hasSize(2);
        assertThat(new ObjectMapper()
                        .readTree(lines.getLast())
                        .get("identifiers")
                        .valueStream()
                        .distinct())
                .hasSize(35_001);

        admin.post(tenant + "/events", "{op:'block', id:'b', identifiers:[" + cookie(1, 500) + "]}")
                .ok();
        admin.get(tenant + "/changes?after=35001").fails(410, "gone");
        assertThat(admin.get(tenant + "/changes?after=35002").ok().get("changes"))
                .isEmpty();
    }

    @Test
    void manyPollsAreWokenByOneChangeAndNotByRepeats() {
        String tenant = cluster.newTenant("{}");
        chain(tenant, 0, 1, 1);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<JsonNode>> polls = IntStream.range(0, 40)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> admin.get(tenant + "/changes?after=2&wait=30").ok(), threads))
                    .toList();
            chain(tenant, 0, 1, 1);
            assertThat(admin.get(tenant + "/changes?after=2&wait=1").ok().get("changes"))
                    .isEmpty();
            chain(tenant, 1, 1, 1);

            assertThat(polls)
                    .allMatch(poll -> poll.join().at("/changes/0/position").intValue() == 4);
        }
    }

    @Test
    void anExportEndsWithItsCountIfAsked() {
        String tenant = cluster.newTenant("{}");
        assertThat(admin.get(tenant + "/export?end=true").body().lines()).endsWith("{\"end\":true,\"profiles\":0}");
        chain(tenant, 0, 3, 1);
        chain(tenant, 10, 3, 1);

        assertThat(admin.get(tenant + "/export?end=true").body().lines())
                .hasSize(4)
                .endsWith("{\"end\":true,\"profiles\":2}");
        assertThat(admin.get(tenant + "/export").body().lines()).hasSize(3);
    }

    @Test
    void aPollWhoseKeyIsRevokedWhileItWaitsGetsNoChange() throws IOException {
        String tenant = cluster.newTenant("{}");
        JsonNode key = admin.post(tenant + "/keys", "{scope:'read'}").ok();
        URI node = URI.create(admin.url());
        try (var poll = new RawClient(new Socket(), new InetSocketAddress(node.getHost(), node.getPort()))) {
            poll.send(StandInNode.request(
                    "GET", tenant + "/changes?wait=30", key.get("key").asText(), ""));
            admin.send("DELETE", tenant + "/keys/" + key.get("key_id").asText(), "{}")
                    .ok();
            chain(tenant, 0, 1, 1);

            assertThat(poll.read().status()).isEqualTo(401);
        }
    }

    private void chain(String tenant, int from, int links, int padding) {
        String events = list(
                links,
                i -> "{ts:1, identifiers:[" + cookie(from + i, padding) + "," + cookie(from + i + 1, padding) + "]}");
        admin.post(tenant + "/events", events).ok();
    }

    private static JsonNode streamed(TestClient.Reply reply) {
        assertThat(reply.headers().firstValue("transfer-encoding")).contains("chunked");
        return reply.ok();
    }

    private static String cookie(int number, int padding) {
        return "'cookie:" + number + "~".repeat(padding) + "'";
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(",", "[", "]"));
    }
}
