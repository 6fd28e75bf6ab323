package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A real broker, and a source in a process of its own. */
abstract class KafkaSourceFixture {
    @TempDir
    static Path directory;

    @AutoClose
    static Broker broker;

    Process source;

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

    static String link(String login) {
        return "{\"ts\":1,\"identifiers\":[\"login:" + login + "\"]}";
    }

    static String inField(String tenant, String event) {
        return event.replace("]}", "],\"context\":{\"shop\":\"" + tenant + "\"}}");
    }

    static ProducerRecord<String, String> withHeader(String tenant, String login) {
        var record = new ProducerRecord<String, String>("trouble", link(login));
        record.headers().add("tenant", tenant.getBytes(UTF_8));
        return record;
    }

    static String scrape(URI source) throws IOException {
        try (var page = source.resolve("/metrics").toURL().openStream()) {
            return new String(page.readAllBytes(), UTF_8);
        }
    }

    static String log(String name) throws IOException {
        return Files.readString(directory.resolve(name + ".log"));
    }

    void startSource(String name, String format, String brokers, String... settings) throws IOException {
        start(
                name,
                List.of(settings),
                SharedCluster.command(
                        "--tenant=" + name, "--topic=" + name, "--format=" + format, "--brokers=" + brokers));
    }

    void startForAll(String name, String tenantFrom, String topic) throws IOException {
        start(
                name,
                List.of(),
                SharedCluster.command(
                        tenantFrom,
                        topic,
                        "--group=idgraph-" + name,
                        "--dead-letter-topic=idgraph-" + name + "-refused"));
    }

    /** A fixed instance ID lets the next process take over at once. */
    void start(String name, List<String> settings, String... options) throws IOException {
        Path config = Files.writeString(directory.resolve("source.properties"), """
                max.poll.records=200
                group.instance.id=only
                """ + String.join("\n", settings));
        List<String> arguments = new ArrayList<>(List.of("kafka", "--config=" + config));
        arguments.addAll(List.of(options));
        if (arguments.stream().noneMatch(option -> option.startsWith("--brokers"))) {
            arguments.add("--brokers=" + broker.address());
        }
        source = Run.process(SharedCluster.SHORT_LIVED_JVM, arguments)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start();
    }

    void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            assertThat(source.isAlive()).as("the source is running").isTrue();
            Thread.sleep(20);
        }
    }
}
