package io.idgraph.connectors.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;

/**
 * What a {@link KafkaSource} reads and where its refusals go.
 *
 * @param properties Kafka's own client settings, at least {@code bootstrap.servers}
 */
public record KafkaSettings(List<String> topics, String group, String deadLetterTopic, Map<String, String> properties) {
    public KafkaSettings {
        if (topics.contains(deadLetterTopic)) {
            throw new IllegalArgumentException("the dead-letter topic cannot be one of the topics that are read");
        }
    }

    Map<String, Object> consumer() {
        Map<String, Object> config = new HashMap<>();
        config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        config.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 50_000);
        config.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, 4 << 20);
        config.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 16 << 20);
        config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        config.putAll(properties);
        // The promise that nothing is lost rests on these, so the user's settings cannot change them.
        config.put(ConsumerConfig.GROUP_ID_CONFIG, group);
        config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        return config;
    }

    Map<String, Object> producer() {
        Map<String, Object> config = new HashMap<>();
        config.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 16 << 20);
        config.putAll(properties);
        // Both clients have this setting, but a consumer's interceptor would keep the producer from starting.
        config.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        return config;
    }
}
