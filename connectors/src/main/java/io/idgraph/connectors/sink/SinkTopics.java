package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Makes the sink's topics, and reads them back. Any thread. */
final class SinkTopics implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration STALL_MAX = Duration.ofMinutes(1);

    private final SinkSettings settings;
    private final Admin admin;

    SinkTopics(SinkSettings settings) {
        this.settings = settings;
        admin = Admin.create(new HashMap<String, Object>(settings.properties()));
    }

    /** Makes those that are missing. */
    void prepare() {
        make(settings.topic(), Optional.empty(), Map.of());
        // Each start reads it all, and Kafka never compacts the newest segment.
        makeCompacted(settings.positionsTopic(), Optional.of(1), TopicConfig.SEGMENT_BYTES_CONFIG, 16 << 20);
        if (settings.mapTopic() != null) {
            // By default an erased identifier could wait for ever to be compacted away.
            makeCompacted(
                    settings.mapTopic(),
                    Optional.empty(),
                    TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG,
                    Duration.ofDays(1).toMillis());
        }
    }

    /** It tells the map topic from an earlier one of its name. Empty if there is to be none. */
    String idOfMap() {
        return settings.mapTopic() == null
                ? ""
                : settings.mapTopic() + "/" + describe(settings.mapTopic()).topicId();
    }

    /** Shows at least all that the topic has now, but for records without a key. */
    void read(String topic, IsolationLevel isolation, BiConsumer<byte[], byte @Nullable []> keyAndValue) {
        Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
        describe(topic)
                .partitions()
                .forEach(one -> partitions.put(new TopicPartition(topic, one.partition()), OffsetSpec.latest()));
        // A consumer's own ends would leave out a committed transaction whose markers are still on their way.
        var ends = await(admin.listOffsets(partitions).all());
        try (var reader = new KafkaConsumer<>(
                settings.consumer(isolation), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            for (var end : ends.entrySet()) {
                reader.assign(List.of(end.getKey()));
                long movedAt = System.nanoTime();
                for (long position = reader.position(end.getKey());
                        position < end.getValue().offset(); ) {
                    for (var record : reader.poll(POLL_TIMEOUT)) {
                        if (record.key() != null) {
                            keyAndValue.accept(record.key(), record.value());
                        }
                    }
                    if (reader.position(end.getKey()) > position) {
                        position = reader.position(end.getKey());
                        movedAt = System.nanoTime();
                    } else if (System.nanoTime() - movedAt > STALL_MAX.toNanos()) {
                        throw new TimeoutException(topic + " was not read in time");
                    }
                }
            }
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    private void makeCompacted(String topic, Optional<Integer> partitions, String setting, long value) {
        if (make(
                topic,
                partitions,
                Map.of(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        TopicConfig.CLEANUP_POLICY_COMPACT,
                        setting,
                        Long.toString(value)))) {
            return;
        }
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        for (var config : await(admin.describeConfigs(List.of(resource)).all()).values()) {
            if (!TopicConfig.CLEANUP_POLICY_COMPACT.equals(
                    config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value())) {
                throw new IllegalArgumentException("the topic " + topic
                        + " needs cleanup.policy=compact, or Kafka would delete records that still count");
            }
        }
    }

    /** Says whether it was missing. */
    private boolean make(String topic, Optional<Integer> partitions, Map<String, String> config) {
        if (await(admin.listTopics().names()).contains(topic)) {
            return false;
        }
        await(admin.createTopics(List.of(new NewTopic(topic, partitions, Optional.empty()).configs(config)))
                .all());
        return true;
    }

    private TopicDescription describe(String topic) {
        return Objects.requireNonNull(
                await(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic));
    }

    private static <T> T await(Future<T> answer) {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
