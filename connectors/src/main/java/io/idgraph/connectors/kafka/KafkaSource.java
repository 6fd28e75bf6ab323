package io.idgraph.connectors.kafka;

import io.idgraph.connectors.Tally;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads events from Kafka into the cluster. An offset is committed only once every record before it is acknowledged by
 * the cluster, and is in the output topic if there is one, or is in the dead-letter topic. After a crash some records are sent again, which changes nothing.
 */
public final class KafkaSource {
    /** With a smaller buffer in its writer, one tenant in trouble could stop the others. */
    public static final int WRITER_BUFFER_BYTES = Shares.BYTES_MAX;

    private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

    private static final long METRICS_NANOS = Duration.ofSeconds(1).toNanos();

    private final KafkaSettings settings;
    private final Destination destination;
    private final SourceMetrics metrics = new SourceMetrics();
    private volatile boolean stopping;
    private volatile Set<TopicPartition> assigned = Set.of();

    public KafkaSource(KafkaSettings settings, Destination destination) {
        this.settings = settings;
        this.destination = destination;
    }

    /** Runs until {@link #stop} or a failure, and tells {@code progress} after each commit. */
    public Tally run(Consumer<Tally> progress) {
        KafkaSettings.allowOAuthEndpointOf(settings.properties());
        String outputTopic = settings.outputTopic();
        ExecutorService letterThread = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("dead-letters").daemon().factory());
        try (var producer =
                        new KafkaProducer<>(settings.producer(), new ByteArraySerializer(), new ByteArraySerializer());
                Admin admin = Admin.create(settings.admin());
                var output = outputTopic == null ? null : new OutputTopic(outputTopic, settings, admin);
                var rereader = new KafkaConsumer<>(
                        settings.rereader(), new ByteArrayDeserializer(), new ByteArrayDeserializer());
                var consumer = new KafkaConsumer<>(
                        settings.consumer(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            DeadLetters deadLetters = new DeadLetters(producer, settings.deadLetterTopic(), letterThread);
            Positions positions = new Positions(
                    consumer,
                    TopicIds.askedOf(admin),
                    PartitionEnds.askedOf(admin, settings.isolation()),
                    settings.skipsOldRecords()
                            ? new SeenTopics(new SeenTopicsTopic(settings, admin, producer))
                            : SeenTopics.inMemory(),
                    settings,
                    destination.naming(),
                    InstantSource.system());
            Feed feed = new Feed(
                    consumer,
                    rereader,
                    positions,
                    destination,
                    deadLetters,
                    output == null ? null : output.records(),
                    settings,
                    InstantSource.system());
            subscribe(consumer, feed);
            deadLetters.requireTopic();
            Thread watcher = Thread.ofVirtual().start(() -> watchTransactions(admin));
            try {
                long measuredAt = System.nanoTime();
                while (!stopping) {
                    if (feed.step()) {
                        progress.accept(feed.tally());
                    }
                    assigned = Set.copyOf(consumer.assignment());
                    if (System.nanoTime() - measuredAt >= METRICS_NANOS) {
                        measuredAt = System.nanoTime();
                        metrics.update(feed, assigned.size(), unreadRecords(consumer));
                    }
                }
                feed.finish();
            } finally {
                watcher.interrupt();
                letterThread.shutdownNow();
                // No offset has passed the letters that still wait.
                producer.close(Duration.ZERO);
            }
            return feed.tally();
        }
    }

    public SourceMetrics metrics() {
        return metrics;
    }

    private long unreadRecords(KafkaConsumer<byte[], byte[]> consumer) {
        var unread = new LongAdder();
        assigned.forEach(partition ->
                Membership.ifAssigned(() -> consumer.currentLag(partition).ifPresent(unread::add)));
        return unread.sum();
    }

    /** Makes {@link #run} return after the records in hand. May be called from any thread. */
    public void stop() {
        stopping = true;
    }

    /** On a thread of its own, so that a broker which is slow to answer holds no records up. */
    private void watchTransactions(Admin admin) {
        var transactions = new OpenTransactions(
                PartitionEnds.askedOf(admin, IsolationLevel.READ_COMMITTED),
                PartitionEnds.askedOf(admin, IsolationLevel.READ_UNCOMMITTED),
                LOG::warn);
        while (settings.isolation() == IsolationLevel.READ_COMMITTED) {
            try {
                Thread.sleep(OpenTransactions.CHECK_INTERVAL);
                transactions.check(assigned);
            } catch (KafkaException e) {
                LOG.debug("Open transactions are not known", e);
            } catch (InterruptedException sourceHasEnded) {
                return;
            }
        }
    }

    /** Kafka itself would wait for ever for a topic whose name is misspelt. */
    private void subscribe(KafkaConsumer<byte[], byte[]> consumer, ConsumerRebalanceListener listener) {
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
}
