package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Change;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
@Timeout(180)
class KafkaSourceTest {
    private static final int PEOPLE = 6_000;

    @TempDir
    static Path directory;

    @AutoClose
    static Broker broker;

    private Process source;

    @BeforeAll
    static void startBroker() throws IOException {
        broker = new Broker(directory);
    }

    @AfterEach
    void killSource() throws InterruptedException {
        if (source != null) {
            source.destroyForcibly().waitFor();
        }
    }

    @Test
    void killingTheSourceMidStreamLosesNothingAndChangesNothingTwice() throws Exception {
        Tenant tenant = SharedCluster.newTenant("killed", Map.of());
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

    /** Small polls leave room for a kill, and a fixed instance ID lets the next process take over at once. */
    private void startSource(String name, String format, String brokers, String... settings) throws IOException {
        Path config = Files.writeString(directory.resolve("source.properties"), """
                max.poll.records=200
                group.instance.id=only
                """ + String.join("\n", settings));
        String[] arguments = SharedCluster.command(
                "kafka",
                "--tenant=" + name,
                "--topic=" + name,
                "--format=" + format,
                "--brokers=" + brokers,
                "--config=" + config);
        source = Run.process(SharedCluster.SHORT_LIVED_JVM, List.of(arguments))
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start();
    }

    private void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            assertThat(source.isAlive()).as("the source is running").isTrue();
            Thread.sleep(20);
        }
    }

    private static String header(ConsumerRecord<?, ?> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    /** As every interceptor did before Kafka 4, it passes on the records but not their next offsets. */
    public static final class OldInterceptor implements ConsumerInterceptor<byte[], byte[]> {
        @Override
        @SuppressWarnings("removal")
        public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
            return new ConsumerRecords<>(
                    records.partitions().stream().collect(Collectors.toMap(p -> p, records::records)));
        }

        @Override
        public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }
}
