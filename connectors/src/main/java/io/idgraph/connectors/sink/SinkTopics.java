package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Makes the sink's topics, and describes them. Any thread. */
final class SinkTopics implements AutoCloseable {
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

    TopicReader readerBeside(Transactions out) {
        return new TopicReader(
                this::endsOf,
                isolation -> new KafkaConsumer<>(
                        settings.consumer(isolation), new ByteArrayDeserializer(), new ByteArrayDeserializer()),
                out);
    }

    private Map<TopicPartition, Long> endsOf(String topic) {
        Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
        describe(topic)
                .partitions()
                .forEach(one -> partitions.put(new TopicPartition(topic, one.partition()), OffsetSpec.latest()));
        // A consumer's own ends would leave out a committed transaction whose markers are still on their way.
        return await(admin.listOffsets(partitions).all()).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, end -> end.getValue().offset()));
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

    static <T> T await(Future<T> answer) {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
