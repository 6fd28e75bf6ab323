package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import io.idgraph.connectors.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads events from Kafka into the cluster. An offset is committed only once every record before it is acknowledged by
 * the cluster or is in the dead-letter topic. After a crash some records are sent again, which changes nothing.
 */
public final class KafkaSource {
    /** A writer's buffer should be larger than this, or one tenant in trouble could fill it and stop the others. */
    public static final int BACKLOG_BYTES_MAX = 32 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

    /** How long a poll's results are awaited. Later ones hold back their partition's offset, but no other tenant. */
    private static final long PATIENCE_MILLIS = 2_000;

    private static final long PATIENCE_WITH_BACKLOG_MILLIS = 50;

    private final KafkaSettings settings;
    private final Destination destination;
    private final Backlog backlog = new Backlog();
    private final Tally tally = new Tally();
    private final Set<String> reasonsLogged = new HashSet<>();
    private volatile boolean stopping;

    public KafkaSource(KafkaSettings settings, Destination destination) {
        this.settings = settings;
        this.destination = destination;
    }

    /** Runs until {@link #stop} or a failure, and tells {@code progress} after each commit. */
    public Tally run(Consumer<Tally> progress) {
        settings.allowOwnOAuthEndpoint();
        try (DeadLetters deadLetters = new DeadLetters(settings);
                KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(
                        settings.consumer(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            subscribe(consumer);
            deadLetters.requireTopic();
            while (!stopping) {
                ConsumerRecords<byte[], byte[]> records = poll(consumer);
                send(records);
                var reached = backlog.takeFinished((record, result) -> finished(record, result, deadLetters));
                // Offsets can advance without records, and an interceptor can pass on records without offsets.
                if (!reached.isEmpty()
                        || !records.isEmpty()
                        || !records.nextOffsets().isEmpty()) {
                    deadLetters.confirm();
                    commit(consumer, reached);
                    progress.accept(tally);
                }
                limitBacklog(consumer);
            }
        }
        return tally;
    }

    /** Makes {@link #run} return after the records in hand. May be called from any thread. */
    public void stop() {
        stopping = true;
    }

    /** Kafka itself would wait for ever for a topic whose name is misspelt. */
    private void subscribe(KafkaConsumer<byte[], byte[]> consumer) {
        ConsumerRebalanceListener listener = new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
                backlog.forget(partitions);
            }

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
        };
        Pattern pattern = settings.subscription();
        if (pattern != null) {
            if (consumer.listTopics().keySet().stream().noneMatch(pattern.asMatchPredicate())) {
                throw new KafkaException("no topic matches " + settings.topicPattern());
            }
            consumer.subscribe(pattern, listener);
            return;
        }
        List<String> missing = settings.topics().stream()
                .filter(topic -> consumer.partitionsFor(topic).isEmpty())
                .toList();
        if (!missing.isEmpty()) {
            throw new KafkaException("there is no topic " + String.join(", ", missing));
        }
        consumer.subscribe(settings.topics(), listener);
    }

    /** Kafka's own reset to the earliest offset would pass over deleted records in silence. */
    private ConsumerRecords<byte[], byte[]> poll(KafkaConsumer<byte[], byte[]> consumer) {
        try {
            return consumer.poll(POLL_TIMEOUT);
        } catch (NoOffsetForPartitionException | OffsetOutOfRangeException e) {
            if (!settings.startsAtOldest()) {
                throw e;
            }
            if (e instanceof OffsetOutOfRangeException gap) {
                Map<TopicPartition, Long> oldest = consumer.beginningOffsets(gap.partitions());
                gap.offsetOutOfRangePartitions()
                        .forEach((partition, next) -> warnOfGap(partition, next, oldest.getOrDefault(partition, 0L)));
            }
            consumer.seekToBeginning(e.partitions());
            return ConsumerRecords.empty();
        }
    }

    private static void warnOfGap(TopicPartition partition, long next, long oldest) {
        if (next < oldest) {
            LOG.warn(
                    "Events were lost: Kafka deleted offsets {} to {} of {} before they were read",
                    next,
                    oldest - 1,
                    partition);
        } else {
            LOG.warn("{} was cut short or made anew, and has no offset {}. Reading it from its start", partition, next);
        }
    }

    private void send(ConsumerRecords<byte[], byte[]> records) {
        long patience = backlog.isEmpty() ? PATIENCE_MILLIS : PATIENCE_WITH_BACKLOG_MILLIS;
        List<CompletableFuture<Result>> results = new ArrayList<>(records.count());
        for (TopicPartition partition : records.partitions()) {
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                // A record with no value is a compacted topic's tombstone, not an event.
                if (record.value() != null) {
                    byte[] event = Framing.unwrap(record.value());
                    results.add(
                            event == null
                                    ? CompletableFuture.completedFuture(Framing.NOT_JSON)
                                    : destination.add(record, event));
                    backlog.add(partition, record, results.getLast());
                }
            }
        }
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, patience, TimeUnit.MILLISECONDS)
                .join();
    }

    private void finished(ConsumerRecord<byte[], byte[]> record, Result result, DeadLetters deadLetters) {
        tally.add(result);
        if (!result.isSaved()) {
            deadLetters.add(record, result);
            logFirst("record refused as " + result.reason(), record, ": " + result.message());
        }
        result.ignored().forEach(value -> logFirst("value ignored as " + value.reason(), record, ""));
    }

    private void logFirst(String what, ConsumerRecord<byte[], byte[]> record, String detail) {
        if (reasonsLogged.add(what)) {
            LOG.warn(
                    "The first {} is at offset {} of {}-{}{}",
                    what,
                    record.offset(),
                    record.topic(),
                    record.partition(),
                    detail);
        }
    }

    private void commit(KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, OffsetAndMetadata> reached) {
        try {
            if (backlog.isEmpty()) {
                consumer.commitSync();
            } else {
                consumer.commitSync(reached);
            }
        } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
            LOG.warn("Offsets were not committed, so some events may be sent again: {}", e.getMessage());
        }
    }

    private void limitBacklog(KafkaConsumer<byte[], byte[]> consumer) {
        consumer.resume(consumer.paused());
        if (backlog.bytes() > BACKLOG_BYTES_MAX) {
            consumer.pause(backlog.partitions());
        }
    }
}
