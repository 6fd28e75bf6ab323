package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallback;
import org.apache.kafka.common.security.oauthbearer.internals.secured.BasicOAuthBearerToken;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;

/** A real Kafka broker on loopback. */
final class Broker implements AutoCloseable {
    static final String PLAIN_LOGIN = PlainLoginModule.class.getName() + " required";
    static final String OAUTH_LOGIN = OAuthBearerLoginModule.class.getName() + " required";

    /** The one token that is accepted. It is never checked beyond that. */
    static final String TOKEN = Stream.of(
                    "{\"alg\":\"RS256\"}", "{\"sub\":\"ada\",\"exp\":4102444800,\"iat\":1}", "signature")
            .map(part -> Base64.getUrlEncoder().withoutPadding().encodeToString(part.getBytes(UTF_8)))
            .collect(Collectors.joining("."));

    private final Properties config = new Properties();
    private KafkaRaftServer server;
    private Process process;
    private final Path file;
    private final String address;
    private final String saslAddress;

    Broker(Path directory) throws IOException {
        this(directory, false);
    }

    /** Only one in a process of its own can be killed. */
    Broker(Path directory, boolean inOwnProcess) throws IOException {
        // The system gives these to no other socket, as it might a port that it had chosen itself.
        LocalCluster free = LocalCluster.onFreePorts(directory, 3);
        address = free.url(0).getAuthority();
        saslAddress = free.url(1).getAuthority();
        String controller = free.url(2).getAuthority();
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
        config.setProperty("sasl.enabled.mechanisms", "PLAIN,OAUTHBEARER");
        config.setProperty(
                "listener.name.sasl_plaintext.oauthbearer.sasl.jaas.config",
                OAUTH_LOGIN + " unsecuredLoginStringClaim_sub=broker;");
        config.setProperty(
                "listener.name.sasl_plaintext.oauthbearer.sasl.server.callback.handler.class",
                OneToken.class.getName());
        config.setProperty("listener.name.sasl_plaintext.plain.sasl.jaas.config", PLAIN_LOGIN + " user_ada=secret;");
        config.setProperty("log.dirs", directory.resolve("log").toString());
        config.setProperty("log.cleaner.dedupe.buffer.size", "2097152");
        config.setProperty("offsets.topic.replication.factor", "1");
        config.setProperty("offsets.topic.num.partitions", "1");
        config.setProperty("transaction.state.log.replication.factor", "1");
        config.setProperty("transaction.state.log.min.isr", "1");
        config.setProperty("transaction.state.log.num.partitions", "1");
        config.setProperty("group.initial.rebalance.delay.ms", "0");
        file = directory.resolve("broker.properties");
        try (Writer out = Files.newBufferedWriter(file)) {
            config.store(out, null);
        }
        String[] format = {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file};
        assertThat(StorageTool.execute(format, new PrintStream(OutputStream.nullOutputStream())))
                .isZero();
        if (inOwnProcess) {
            startProcess();
        } else {
            server = new KafkaRaftServer(KafkaConfig.fromProps(config), Time.SYSTEM);
            server.startup();
        }
    }

    void killAndRestart() throws IOException {
        close();
        startProcess();
    }

    private void startProcess() throws IOException {
        process = Run.java(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), "kafka.Kafka", List.of(file.toString()))
                .redirectOutput(file.resolveSibling("broker.out").toFile())
                .start();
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
        create(topic, "idgraph-" + topic + "-refused");
        send(values.stream()
                .map(value -> new ProducerRecord<String, String>(topic, value))
                .toList());
    }

    void create(String... topics) throws Exception {
        try (Admin admin = Admin.create(config())) {
            admin.createTopics(Stream.of(topics)
                            .map(topic -> new NewTopic(topic, 1, (short) 1))
                            .toList())
                    .all()
                    .get();
        }
    }

    void setPartitions(String topic, int count) throws Exception {
        try (Admin admin = Admin.create(config())) {
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                    .all()
                    .get();
        }
    }

    /** Returns once the broker has the setting. */
    void configure(String topic, String name, String value) throws Exception {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
        try (Admin admin = Admin.create(config())) {
            admin.incrementalAlterConfigs(Map.of(resource, List.of(change)))
                    .all()
                    .get();
            while (!value.equals(admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .get(resource)
                    .get(name)
                    .value())) {
                Thread.sleep(20);
            }
        }
    }

    /** As if the source for the topic of this name had read so far. */
    void commit(String topic, OffsetAndMetadata offset) throws Exception {
        try (Admin admin = Admin.create(config())) {
            admin.alterConsumerGroupOffsets("idgraph-" + topic, Map.of(new TopicPartition(topic, 0), offset))
                    .all()
                    .get();
        }
    }

    void delete(String topic) throws Exception {
        try (Admin admin = Admin.create(config())) {
            admin.deleteTopics(List.of(topic)).all().get();
            while (admin.listTopics().names().get().contains(topic)) {
                Thread.sleep(20);
            }
        }
    }

    long bytesOf(String topic) throws IOException {
        return Files.size(segmentOf(topic));
    }

    /** Stops, loses all but the first bytes of the topic, as in a power loss, and starts again. */
    void restartWithOnly(String topic, long bytes) throws IOException {
        close();
        try (FileChannel segment = FileChannel.open(segmentOf(topic), StandardOpenOption.WRITE)) {
            segment.truncate(bytes);
        }
        for (String proofOfSync : List.of(".kafka_cleanshutdown", "recovery-point-offset-checkpoint")) {
            Files.delete(Path.of(config.getProperty("log.dirs"), proofOfSync));
        }
        server = new KafkaRaftServer(KafkaConfig.fromProps(config), Time.SYSTEM);
        server.startup();
    }

    private Path segmentOf(String topic) {
        return Path.of(config.getProperty("log.dirs"), topic + "-0", "0".repeat(20) + ".log");
    }

    KafkaProducer<String, String> inTransaction(String id) {
        var producer = new KafkaProducer<>(
                Map.<String, Object>of(
                        "bootstrap.servers", address, "transactional.id", id, "transaction.timeout.ms", 600_000),
                new StringSerializer(),
                new StringSerializer());
        producer.initTransactions();
        producer.beginTransaction();
        return producer;
    }

    /** As retention does. */
    void deleteBefore(String topic, long offset) throws Exception {
        try (Admin admin = Admin.create(config())) {
            admin.deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
                    .all()
                    .get();
        }
    }

    void send(List<ProducerRecord<String, String>> records) {
        // A new topic may refuse the first request and take the second, after which the first is out of order for ever.
        Map<String, Object> oneAtATime = Map.of(
                "bootstrap.servers", address, "max.in.flight.requests.per.connection", 1, "compression.type", "zstd");
        try (var producer = new KafkaProducer<>(oneAtATime, new StringSerializer(), new StringSerializer())) {
            records.forEach(producer::send);
        }
    }

    long committed(String tenant) throws Exception {
        return offsets(tenant).stream().mapToLong(OffsetAndMetadata::offset).sum();
    }

    Collection<OffsetAndMetadata> offsets(String tenant) throws Exception {
        try (Admin admin = Admin.create(config())) {
            return admin.listConsumerGroupOffsets("idgraph-" + tenant)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .values();
        }
    }

    List<ConsumerRecord<String, String>> consume(String topic) {
        return consume(topic, 0);
    }

    List<ConsumerRecord<String, String>> consume(String topic, int number) {
        TopicPartition partition = new TopicPartition(topic, number);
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
        if (process != null) {
            process.destroyForcibly().onExit().join();
        } else {
            server.shutdown();
            server.awaitShutdown();
        }
    }

    /** The broker's check of OAuth tokens. */
    public static final class OneToken implements AuthenticateCallbackHandler {
        @Override
        public void handle(Callback[] callbacks) {
            if (callbacks[0] instanceof OAuthBearerValidatorCallback check
                    && check.tokenValue().equals(TOKEN)) {
                check.token(new BasicOAuthBearerToken(TOKEN, Set.of(), 4_102_444_800_000L, "ada", 1L));
            }
        }

        @Override
        public void configure(Map<String, ?> settings, String mechanism, List<AppConfigurationEntry> entries) {}

        @Override
        public void close() {}
    }
}
