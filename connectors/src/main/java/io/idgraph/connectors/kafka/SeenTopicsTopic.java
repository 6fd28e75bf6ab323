package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Keeps {@link SeenTopics} as the keys of a compacted topic of the group's own, which all its members share. */
final class SeenTopicsTopic implements SeenTopics.Store {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final KafkaSettings settings;
    private final Producer<byte[], byte[]> producer;
    private final TopicPartition partition;

    /** Makes the topic, unless it exists. */
    SeenTopicsTopic(KafkaSettings settings, Admin admin, Producer<byte[], byte[]> producer) {
        this.settings = settings;
        this.producer = producer;
        this.partition = new TopicPartition(settings.seenTopicsTopic(), 0);
        if (!await(admin.listTopics().names()).contains(partition.topic())) {
            NewTopic topic = new NewTopic(partition.topic(), Optional.of(1), Optional.empty())
                    .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT));
            try {
                await(admin.createTopics(List.of(topic)).all());
            } catch (KafkaException e) {
                if (!(e.getCause() instanceof TopicExistsException)) {
                    throw e;
                }
            }
        }
    }

    @Override
    public Set<String> read() {
        Set<String> keys = new LinkedHashSet<>();
        try (Consumer<byte[], byte[]> reader = new KafkaConsumer<>(
                settings.readerOutsideGroup(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            reader.assign(List.of(partition));
            long end = reader.endOffsets(List.of(partition), KafkaSettings.CALL_TIMEOUT)
                    .getOrDefault(partition, 0L);
            long deadline = System.nanoTime() + KafkaSettings.CALL_TIMEOUT.toNanos();
            while (reader.position(partition, KafkaSettings.CALL_TIMEOUT) < end) {
                if (System.nanoTime() - deadline > 0) {
                    throw new TimeoutException(partition.topic() + " was not read in time");
                }
                reader.poll(POLL_TIMEOUT)
                        .forEach(record -> keys.add(record.key() == null ? "" : new String(record.key(), UTF_8)));
            }
        } catch (AuthorizationException e) {
            throw unusable(e);
        }
        return keys;
    }

    @Override
    public void add(Set<String> entries) {
        entries.stream()
                .map(key -> producer.send(new ProducerRecord<>(partition.topic(), 0, key.getBytes(UTF_8), new byte[0])))
                .toList()
                .forEach(this::await);
    }

    private <T> T await(Future<T> answer) {
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RetriableException
                    ? new TimeoutException(e.getCause())
                    : unusable(e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    private KafkaException unusable(@Nullable Throwable cause) {
        return new KafkaException(
                "with this auto.offset.reset the source must read and write the compacted topic " + partition.topic()
                        + ". Make it and allow that, or remove the setting",
                cause);
    }
}
