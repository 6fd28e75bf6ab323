package io.idgraph.connectors.kafka;

import io.idgraph.client.EventWriter;
import io.idgraph.client.Result;
import io.idgraph.connectors.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads events from Kafka into a tenant. An offset is committed only once its record is acknowledged by the cluster
 * or is in the dead-letter topic. After a crash some records are sent again, which changes nothing.
 */
public final class KafkaSource {
    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

    private record Sent(ConsumerRecord<byte[], byte[]> record, CompletableFuture<Result> result) {}

    private final KafkaSettings settings;
    private final EventWriter writer;
    private final Tally tally = new Tally();
    private volatile boolean stopping;

    public KafkaSource(KafkaSettings settings, EventWriter writer) {
        this.settings = settings;
        this.writer = writer;
    }

    /** Runs until {@link #stop} or a failure, and tells {@code progress} after each commit. */
    public Tally run(Consumer<Tally> progress) {
        try (DeadLetters deadLetters = new DeadLetters(settings);
                KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                        settings.consumer(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            deadLetters.requireTopic();
            consumer.subscribe(settings.topics());
            while (!stopping) {
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                // Offsets can advance without records, and an interceptor can pass on records without offsets.
                if (!records.isEmpty() || !records.nextOffsets().isEmpty()) {
                    deliver(records, deadLetters);
                    commit(consumer);
                    progress.accept(tally);
                }
            }
        }
        return tally;
    }

    /** Makes {@link #run} return once the records in hand are delivered. May be called from any thread. */
    public void stop() {
        stopping = true;
    }

    private void deliver(ConsumerRecords<byte[], byte[]> records, DeadLetters deadLetters) {
        List<Sent> sent = new ArrayList<>(records.count());
        for (ConsumerRecord<byte[], byte[]> record : records) {
            // A record with no value is a compacted topic's tombstone, not an event.
            if (record.value() != null) {
                sent.add(new Sent(record, writer.addJson(record.value())));
            }
        }
        writer.flush();
        for (Sent event : sent) {
            Result result = event.result().resultNow();
            tally.add(result);
            if (!result.isSaved()) {
                deadLetters.add(event.record(), result);
            }
        }
        deadLetters.confirm();
    }

    /** Commits all that has been polled. */
    private static void commit(KafkaConsumer<byte[], byte[]> consumer) {
        try {
            consumer.commitSync();
        } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
            LOG.warn("Offsets were not committed, so some events may be sent again: {}", e.getMessage());
        }
    }
}
