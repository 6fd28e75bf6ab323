package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;

/** A real Kafka broker on loopback, in this JVM. */
final class Broker implements AutoCloseable {
    static final String PLAIN_LOGIN = PlainLoginModule.class.getName() + " required";

    private final KafkaRaftServer server;
    private final String address;
    private final String saslAddress;

    Broker(Path directory) throws IOException {
        String controller;
        try (ServerSocket first = anyPort();
                ServerSocket second = anyPort();
                ServerSocket third = anyPort()) {
            saslAddress = "127.0.0.1:" + third.getLocalPort();
            address = "127.0.0.1:" + first.getLocalPort();
            controller = "127.0.0.1:" + second.getLocalPort();
        }
        Properties config = new Properties();
        config.setProperty("process.roles", "broker,controller");
        config.setProperty("node.id", "1");
        config.setProperty("controller.quorum.voters", "1@" + controller);
        config.setProperty("controller.listener.names", "CONTROLLER");
        config.setProperty(
                "listeners",
                "PLAINTEXT://" + address + ",SASL_PLAINTEXT://" + saslAddress + ",CONTROLLER://" + controller);
        config.setProperty(
                "listener.security.protocol.map",
                "PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT");
        config.setProperty("sasl.enabled.mechanisms", "PLAIN");
        config.setProperty("listener.name.sasl_plaintext.plain.sasl.jaas.config", PLAIN_LOGIN + " user_ada=secret;");
        config.setProperty("log.dirs", directory.resolve("log").toString());
        config.setProperty("log.cleaner.dedupe.buffer.size", "2097152");
        config.setProperty("offsets.topic.replication.factor", "1");
        config.setProperty("offsets.topic.num.partitions", "1");
        config.setProperty("group.initial.rebalance.delay.ms", "0");
        Path file = directory.resolve("broker.properties");
        try (Writer out = Files.newBufferedWriter(file)) {
            config.store(out, null);
        }
        String[] format = {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file};
        assertThat(StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream())))
                .isZero();
        server = new KafkaRaftServer(KafkaConfig.fromProps(config), Time.SYSTEM);
        server.startup();
    }

    String address() {
        return address;
    }

    /** For the user ada, whose password is "secret". */
    String saslAddress() {
        return saslAddress;
    }

    private Map<String, Object> config() {
        return Map.of("bootstrap.servers", address);
    }

    /** Makes a topic with these records, and the dead-letter topic of the tenant of the same name. */
    void produce(String topic, List<String> values) throws Exception {
        // A new topic may refuse the first request and take the second, after which the first is out of order for ever.
        Map<String, Object> oneAtATime = Map.of(
                "bootstrap.servers", address, "max.in.flight.requests.per.connection", 1, "compression.type", "zstd");
        try (Admin admin = Admin.create(config());
                var producer = new KafkaProducer<>(oneAtATime, new StringSerializer(), new StringSerializer())) {
            admin.createTopics(List.of(
                            new NewTopic(topic, 1, (short) 1),
                            new NewTopic("idgraph-" + topic + "-refused", 1, (short) 1)))
                    .all()
                    .get();
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, value));
            }
        }
    }

    long committed(String tenant) throws Exception {
        try (Admin admin = Admin.create(config())) {
            return admin
                    .listConsumerGroupOffsets("idgraph-" + tenant)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .values()
                    .stream()
                    .mapToLong(OffsetAndMetadata::offset)
                    .sum();
        }
    }

    List<ConsumerRecord<String, String>> consume(String topic) {
        TopicPartition partition = new TopicPartition(topic, 0);
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(config(), new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            while (consumer.position(partition) < end) {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            }
        }
        return records;
    }

    @Override
    public void close() {
        server.shutdown();
        server.awaitShutdown();
    }

    private static ServerSocket anyPort() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }
}
