package io.idgraph.connectors.sink;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * Where a {@link KafkaSink} writes.
 *
 * @param properties Kafka's own client settings, at least {@code bootstrap.servers}
 */
public record SinkSettings(String topic, @Nullable String mapTopic, Map<String, String> properties) {
    private static final String POSITIONS_SUFFIX = "-positions";

    public SinkSettings {
        if (topic.equals(mapTopic) || (topic + POSITIONS_SUFFIX).equals(mapTopic)) {
            throw new IllegalArgumentException("the map needs a topic of its own");
        }
    }

    String positionsTopic() {
        return topic + POSITIONS_SUFFIX;
    }

    Map<String, Object> producer() {
        Map<String, Object> config = new HashMap<>();
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "idgraph-sink-" + topic);
        config.put(ProducerConfig.BATCH_SIZE_CONFIG, 128 << 10);
        config.put(ProducerConfig.LINGER_MS_CONFIG, 50);
        config.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
        // A new topic may refuse the first request and take the second, after which the first is out of order for ever.
        config.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        config.putAll(properties);
        // Order and completeness rest on these, so the user's settings cannot change them.
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        config.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
        return config;
    }

    Map<String, Object> consumer(IsolationLevel isolation) {
        Map<String, Object> config = new HashMap<>(properties);
        config.keySet()
                .removeIf(name -> name.startsWith("group.") || name.equals(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG));
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        return config;
    }
}
