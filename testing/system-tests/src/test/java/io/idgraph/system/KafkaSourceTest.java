package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Change;
import io.idgraph.client.Quota;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
@Timeout(180)
@Tag("long")
class KafkaSourceTest extends KafkaSourceFixture {
    private static final int PEOPLE = 6_000;

    @Test
    void killingTheSourceMidStreamLosesNothingAndChangesNothingTwice() throws Exception {
        Tenant tenant = SharedCluster.newTenant("killed", Map.of());
        // It leaves time for the kills.
        tenant.setQuota(new Quota(1_000L, null, null));
        List<String> events = new ArrayList<>();
        for (int person = 0; person < PEOPLE; person++) {
            String pair = "\"identifiers\":[\"login:u%1$d\",\"cookie:c%1$d\"]}".formatted(person);
            events.add("{\"ts\":1," + pair);
            events.add("{\"op\":\"unlink\",\"id\":\"x\",\"ts\":2," + pair);
        }
        broker.produce("killed", events);

        for (int kill = 0; kill < 2; kill++) {
            long before = tenant.info().position();
            startSource("killed", "native", broker.address());
            await(() -> tenant.info().position() > before + 500);
            killSource();
            assertThat(broker.committed("killed"))
                    .as("offsets are behind what is saved, and the stream is not over")
                    .isLessThanOrEqualTo(tenant.info().identifiers())
                    .isLessThan(events.size());
        }
        startSource("killed", "native", broker.address());
        await(() -> broker.committed("killed") == events.size());

        assertThat(tenant.info().profiles()).isEqualTo(2L * PEOPLE);
        List<Change> changes = new ArrayList<>();
        for (var page = tenant.changes(0, Duration.ZERO);
                !page.isEmpty();
                page = tenant.changes(page.getLast().position(), Duration.ZERO)) {
            changes.addAll(page);
        }
        assertThat(changes).hasSize(2 * PEOPLE);
        assertThat(changes).filteredOn(change -> change.kind().equals("split")).hasSize(PEOPLE);
    }

    @Test
    void segmentEventsAreLinkedAndRefusalsGoToTheDeadLetterTopic() throws Exception {
        Tenant tenant = SharedCluster.newTenant("segment", Map.of());
        String identify = """
                {"type": "identify", "userId": 42, "anonymousId": "a1",
                 "traits": {"email": "Ada@Example.com"}, "timestamp": "2026-01-01T00:00:00Z"}""";
        String nobody = "{\"type\":\"track\",\"userId\":\"null\"}";
        broker.produce("segment", Arrays.asList("not json", null, identify, nobody));

        startSource(
                "segment",
                "segment",
                broker.saslAddress(),
                "security.protocol=SASL_PLAINTEXT",
                "sasl.mechanism=PLAIN",
                "sasl.jaas.config=" + Broker.PLAIN_LOGIN + " username=ada password=secret;",
                "interceptor.classes=" + OldInterceptor.class.getName());
        await(() -> broker.committed("segment") == 4);
        source.destroy();
        source.waitFor();

        assertThat(tenant.resolveAll(List.of("cookie:a1"), true)
                        .getFirst()
                        .orElseThrow()
                        .identifiers())
                .containsExactlyInAnyOrder("login:42", "email:ada@example.com", "cookie:a1");
        List<ConsumerRecord<String, String>> letters = broker.consume("idgraph-segment-refused");
        assertThat(letters).extracting(ConsumerRecord::value).containsExactly("not json", nobody);
        assertThat(header(letters.getFirst(), "idgraph.reason")).isEqualTo("malformed_json");
        assertThat(header(letters.getLast(), "idgraph.offset")).isEqualTo("3");
        assertThat(Files.readString(directory.resolve("segment.log"))).contains("3 events: 1 applied, 2 refused");
    }

    @Test
    void oneSourceFeedsEveryTenantInOrderAndOneThatIsUnknownStopsNoOther() throws Exception {
        List<Tenant> tenants = Stream.of("many-0", "many-1")
                .map(name -> SharedCluster.newTenant(name, Map.of()))
                .toList();
        List<String> events = new ArrayList<>(List.of(link("untold"), inField("many-9", link("unknown"))));
        for (int i = 0; i < 400; i++) {
            String pair = "\"identifiers\":[\"login:u%1$d\",\"cookie:c%1$d\"]}".formatted(i);
            events.add(inField("many-" + i % 2, "{\"op\":\"unlink\",\"id\":\"x\",\"ts\":1," + pair));
            events.add(inField("many-" + i % 2, "{\"ts\":2," + pair));
        }
        broker.produce("many", events);

        startForAll("many", "--tenant-from=field:context.shop", "--topic=many");
        await(() -> broker.committed("many") == events.size());

        assertThat(tenants)
                .allMatch(tenant ->
                        tenant.info().identifiers() == 400 && tenant.info().profiles() == 200);
        assertThat(broker.consume("idgraph-many-refused"))
                .map(letter -> header(letter, "idgraph.reason"))
                .containsExactly("missing_tenant", "unknown_tenant");
        assertThat(log("many")).contains("found no tenant in the JSON field context.shop");
    }

    @Test
    void theTopicNamesTheTenantAndARecordThatNamesAnotherIsRefused() throws Exception {
        Tenant named = SharedCluster.newTenant("by-topic", Map.of());
        Tenant other = SharedCluster.newTenant("not-by-topic", Map.of());
        broker.create("in.by-topic", "in.refused");
        var withHeader = new ProducerRecord<String, String>("in.by-topic", link("b"));
        withHeader.headers().add("Tenant", "not-by-topic".getBytes(UTF_8));
        broker.send(List.of(
                withHeader,
                new ProducerRecord<>("in.by-topic", "{\"schema\":null,\"payload\":" + link("c") + "}"),
                new ProducerRecord<>("in.by-topic", "not json"),
                new ProducerRecord<>("in.by-topic", link("a").replace("{", "{\"tenant\":\"not-by-topic\","))));

        start(
                "topics",
                List.of(),
                SharedCluster.command(
                        "--tenant-from=topic:in.",
                        "--topic-pattern=in\\..*",
                        "--group=idgraph-topics",
                        "--dead-letter-topic=in.refused"));
        await(() -> broker.committed("topics") == 4);

        assertThat(List.of(named.info().identifiers(), other.info().identifiers()))
                .containsExactly(1L, 0L);
        assertThat(named.resolve("login:c")).isPresent();
        assertThat(broker.consume("in.refused"))
                .map(letter -> header(letter, "idgraph.reason"))
                .containsExactly("other_tenant", "malformed_json", "other_tenant");
    }

    @Test
    void aTenantInTroubleHoldsBackTheOffsetButNoOtherTenant() throws Exception {
        broker.produce("trouble", List.of());
        Set<String> saved = ConcurrentHashMap.newKeySet();
        AtomicBoolean isSick = new AtomicBoolean(true);
        try (var node = new StandIn(
                200,
                body -> body.lines()
                        .map(event -> {
                            if (isSick.get() && event.contains("\"sick\"")) {
                                return "{\"status\":\"retry\",\"reason\":\"unavailable\"}";
                            }
                            saved.add(event.replaceAll(".*login:(\\w+).*", "$1"));
                            return "{\"status\":\"saved\",\"position\":1}";
                        })
                        .collect(Collectors.joining(",", "{\"results\":[", "]}")))) {
            broker.send(List.of(withHeader("well", "a"), withHeader("sick", "b"), withHeader("well", "c")));
            start(
                    "trouble",
                    List.of(),
                    "--tenant-from=header",
                    "--topic=trouble",
                    "--group=idgraph-trouble",
                    "--dead-letter-topic=idgraph-trouble-refused",
                    "--url=" + node.url(),
                    "--key=k");
            await(() -> broker.committed("trouble") == 1);
            broker.send(List.of(withHeader("well", "d")));
            await(() -> saved.equals(Set.of("a", "c", "d")));
            assertThat(broker.committed("trouble")).isOne();

            isSick.set(false);
            await(() -> broker.committed("trouble") == 4);
            assertThat(saved).contains("b");
        }
    }

    @Test
    void aTenantAtItsQuotaHoldsBackNoOtherAndLosesNothingThroughAKillAndRebalances() throws Exception {
        int people = 75_000;
        Tenant full = SharedCluster.newTenant("shared-full", Map.of());
        Tenant well = SharedCluster.newTenant("shared-well", Map.of());
        full.setQuota(new Quota(null, null, 1_000L));
        List<ProducerRecord<String, String>> events = new ArrayList<>();
        for (int i = 0; i < people; i++) {
            // The cookie stays with the login that comes first.
            for (String login : List.of("first", "second")) {
                events.add(new ProducerRecord<>(
                        "shared",
                        i % 40,
                        null,
                        inField(
                                "shared-full",
                                "{\"ts\":1,\"identifiers\":[\"login:%s%d\",\"cookie:c%d\"]}".formatted(login, i, i))));
            }
            if (i % 250 == 249) {
                events.add(new ProducerRecord<>("shared", i / 250 % 40, null, inField("shared-well", link("w" + i))));
            }
        }
        broker.produce("shared", List.of());
        broker.setPartitions("shared", 40);
        broker.send(events);
        URI metrics = LocalCluster.onFreePorts(directory, 3).url(0);
        String[] options = SharedCluster.command(
                "--tenant-from=field:context.shop",
                "--topic=shared",
                "--group=idgraph-shared",
                "--dead-letter-topic=idgraph-shared-refused",
                "--metrics=" + metrics.getAuthority());

        start("shared", List.of(), options);
        await(() -> well.info().identifiers() == people / 250);
        await(() -> scrape(metrics).contains("idgraph_kafka_tenant_lag_records{tenant=\"shared-full\"}"));
        killSource();
        broker.send(List.of(new ProducerRecord<>("shared", inField("shared-well", link("later")))));
        start("shared", List.of(), options);
        await(() -> well.resolve("login:later").isPresent());
        assertThat(full.info().identifiers()).isLessThan(people);

        full.setQuota(new Quota(5_000L, null, null));
        Process first = source;
        try {
            start(
                    "joined",
                    List.of("group.instance.id=second"),
                    Arrays.stream(options)
                            .filter(option -> !option.startsWith("--metrics"))
                            .toArray(String[]::new));
            await(() -> scrape(metrics).contains("idgraph_kafka_partitions 20"));
            full.setQuota(Quota.NONE);
            await(() -> broker.committed("shared") == events.size() + 1);
        } finally {
            first.destroyForcibly().waitFor();
        }
        assertThat(full.info().identifiers()).isEqualTo(3L * people);
        for (int from = 0; from < people; from += 1_000) {
            assertThat(full.resolveAll(
                            IntStream.range(from, from + 1_000)
                                    .mapToObj(i -> "login:first" + i)
                                    .toList(),
                            false))
                    .allMatch(profile -> profile.orElseThrow().size() == 2);
        }
    }

    @Test
    void aProxysRefusalStopsTheSourceAndCommitsNothing() throws Exception {
        broker.produce("proxied", List.of(link("a"), link("b")));
        try (var proxy = new StandIn(400, _ -> "The plain HTTP request was sent to HTTPS port")) {
            Run run = Run.of(
                    "kafka",
                    "-t=proxied",
                    "--topic=proxied",
                    "--brokers=" + broker.address(),
                    "--url=" + proxy.url(),
                    "--key=k");

            assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
            assertThat(run.err()).contains("400");
        }
        assertThat(broker.committed("proxied")).isZero();
        assertThat(broker.consume("idgraph-proxied-refused")).isEmpty();
    }

    @Test
    void aMisspeltTopicIsAnError() {
        SharedCluster.newTenant("misspelt-topic", Map.of());
        Run run = Run.onSharedCluster("kafka", "-t=misspelt-topic", "--topic=evnets", "--brokers=" + broker.address());

        assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(run.err()).contains("there is no topic evnets");
    }

    @Test
    void logsInByOAuthReadsFramedJsonAndSaysWhatRetentionTook() throws Exception {
        Tenant tenant = SharedCluster.newTenant("framed", Map.of());
        broker.produce(
                "framed",
                List.of(
                        link("read"),
                        link("lost"),
                        link("lost"),
                        "\ufeff" + link("marked"),
                        "\0\0\0\0\7" + link("registered"),
                        "\0\0\0\0\7\2avro"));
        broker.commit("framed", new OffsetAndMetadata(1));
        broker.deleteBefore("framed", 3);

        startSource(
                "framed",
                "native",
                broker.saslAddress(),
                "security.protocol=SASL_PLAINTEXT",
                "sasl.mechanism=OAUTHBEARER",
                "sasl.jaas.config=" + Broker.OAUTH_LOGIN + ";",
                "sasl.login.callback.handler.class=" + OAuthBearerLoginCallbackHandler.class.getName(),
                "sasl.oauthbearer.token.endpoint.url=file:"
                        + Files.writeString(directory.resolve("token"), Broker.TOKEN));
        await(() -> broker.committed("framed") == 6);

        assertThat(tenant.resolveAll(List.of("login:marked", "login:registered"), false))
                .allMatch(Optional::isPresent);
        assertThat(broker.consume("idgraph-framed-refused"))
                .map(letter -> header(letter, "idgraph.reason"))
                .containsExactly("not_json");
        assertThat(log("framed")).contains("Kafka deleted offsets 1 to 2 of framed-0", "Avro or Protobuf");
    }

    @Test
    void saysWhatRetentionTookFromAGroupWithoutOffsets() throws Exception {
        SharedCluster.newTenant("expired", Map.of());
        broker.produce("expired", List.of(link("lost"), link("lost"), link("left")));
        broker.deleteBefore("expired", 2);

        startSource("expired", "native", broker.address());
        await(() -> broker.committed("expired") == 3);

        assertThat(log("expired")).contains("Kafka deleted offsets 0 to 1 of expired-0");
    }

    @Test
    void aRefusedRecordTooLargeForItsDeadLetterIsCutAndTheSourceGoesOn() throws Exception {
        Tenant tenant = SharedCluster.newTenant("large", Map.of());
        String large = "not json ".repeat(116_490);
        broker.produce("large", List.of(large, link("later")));

        startSource("large", "native", broker.address());
        await(() -> broker.committed("large") == 2);

        assertThat(tenant.resolve("login:later")).isPresent();
        assertThat(broker.consume("idgraph-large-refused")).singleElement().satisfies(letter -> {
            assertThat(large).startsWith(letter.value());
            assertThat(header(letter, "idgraph.cut"))
                    .isEqualTo("" + letter.value().length());
        });
    }

    @Test
    void anOffsetOfAnEarlierTopicOfThatNameIsNotBelieved() throws Exception {
        Tenant tenant = SharedCluster.newTenant("anew", Map.of());
        broker.produce("anew", List.of(link("first"), link("second")));
        broker.commit("anew", new OffsetAndMetadata(1, "topic-id=earlier"));

        startSource("anew", "native", broker.address());
        await(() -> broker.committed("anew") == 2);

        assertThat(tenant.resolve("login:first")).isPresent();
        assertThat(log("anew")).contains("anew-0 was made anew");
    }

    @Test
    void aTopicThatIsRemadeWhileNoSourceRunsIsReadFromItsStartDespiteLatest() throws Exception {
        Tenant tenant = SharedCluster.newTenant("remade", Map.of());
        broker.produce("remade", List.of(link("old")));
        startSource("remade", "native", broker.address(), "auto.offset.reset=latest");
        await(() -> broker.committed("remade") == 1);
        killSource();
        broker.delete("remade");
        while (!broker.offsets("remade").isEmpty()) {
            Thread.sleep(20);
        }
        broker.create("remade");
        broker.send(
                List.of(new ProducerRecord<>("remade", link("first")), new ProducerRecord<>("remade", link("second"))));

        startSource("remade", "native", broker.address(), "auto.offset.reset=latest");
        await(() -> broker.committed("remade") == 2);

        assertThat(tenant.resolveAll(List.of("login:old", "login:first", "login:second"), false))
                .map(Optional::isPresent)
                .containsExactly(false, true, true);
    }

    @Test
    void recordsThatReplaceALostTailAreReadThoughAToolSetTheOffset() throws Exception {
        Tenant tenant = SharedCluster.newTenant("cut", Map.of());
        broker.produce("cut", List.of(link("kept")));
        long kept = broker.bytesOf("cut");
        broker.send(List.of(new ProducerRecord<>("cut", link("lost"))));
        broker.commit("cut", new OffsetAndMetadata(2));
        startSource("cut", "native", broker.address());
        await(() -> broker.offsets("cut").stream()
                .anyMatch(offset -> offset.metadata().contains("leader-epoch")));
        killSource();
        broker.restartWithOnly("cut", kept);
        broker.send(List.of(new ProducerRecord<>("cut", link("instead")), new ProducerRecord<>("cut", link("after"))));

        startSource("cut", "native", broker.address());
        await(() -> broker.committed("cut") == 3);

        assertThat(tenant.resolve("login:instead")).isPresent();
    }

    @Test
    void saysThatAnOpenTransactionHoldsAPartitionBack() throws Exception {
        SharedCluster.newTenant("open", Map.of());
        broker.produce("open", List.of(link("before")));
        try (var producer = broker.inTransaction("open")) {
            producer.send(new ProducerRecord<>("open", link("within"))).get();

            startSource("open", "native", broker.address());
            await(() -> log("open").contains("An open transaction holds open-0 back at offset 1"));
            await(() -> broker.committed("open") > 0);
            assertThat(broker.committed("open")).isOne();

            producer.commitTransaction();
        }
        await(() -> broker.committed("open") == 3);
    }

    private static String header(ConsumerRecord<?, ?> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    /** Answers every POST on loopback, in a node's place. */
    private static final class StandIn implements AutoCloseable {
        private final HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

        StandIn(int status, UnaryOperator<String> answer) throws IOException {
            server.createContext("/", exchange -> {
                try (exchange) {
                    byte[] body = answer.apply(
                                    new String(exchange.getRequestBody().readAllBytes(), UTF_8))
                            .getBytes(UTF_8);
                    exchange.sendResponseHeaders(
                            exchange.getRequestMethod().equals("POST") ? status : 404, body.length);
                    exchange.getResponseBody().write(body);
                }
            });
            server.start();
        }

        String url() {
            return "http://127.0.0.1:" + server.getAddress().getPort();
        }

        @Override
        public void close() {
            server.stop(0);
        }
    }
}
