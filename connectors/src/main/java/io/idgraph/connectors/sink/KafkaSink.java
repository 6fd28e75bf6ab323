package io.idgraph.connectors.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.connectors.kafka.KafkaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.UnknownServerException;

/**
 * Publishes every tenant's changes, and keeps a map of identifiers to profiles. Records and positions are committed
 * together, so after any failure it starts again from what Kafka has. See journal/kafka-sink.md.
 */
public final class KafkaSink {
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);

    /** What an outage can cause. A transaction that has timed out looks like one that another sink has ended. */
    private static final List<Class<?>> PASSING = List.of(
            RetriableException.class,
            ProducerFencedException.class,
            InvalidProducerEpochException.class,
            InvalidPidMappingException.class,
            InvalidTxnStateException.class,
            TransactionAbortableException.class,
            OutOfOrderSequenceException.class,
            TopicExistsException.class,
            UnknownServerException.class);

    private final SinkSettings settings;
    private final IdgraphClient client;
    private final Consumer<String> onTrouble;
    private final String id = UUID.randomUUID().toString();
    private boolean hasOwned;
    private volatile boolean isStopped;

    /** @param onTrouble is told of failures that the sink waits out */
    public KafkaSink(SinkSettings settings, IdgraphClient client, Consumer<String> onTrouble) {
        this.settings = settings;
        this.client = client;
        this.onTrouble = onTrouble;
    }

    /** Runs until it is stopped, and tells how many changes each commit has published. */
    public void run(LongConsumer onCommit) throws InterruptedException {
        awaitCluster();
        KafkaSettings.allowOAuthEndpointOf(settings.properties());
        while (!isStopped) {
            try (var topics = new SinkTopics(settings);
                    var out = new Transactions(settings)) {
                resume(topics, out, onCommit);
            } catch (KafkaException e) {
                if (Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                        .noneMatch(cause -> PASSING.stream().anyMatch(type -> type.isInstance(cause)))) {
                    throw e;
                }
                onTrouble.accept("Kafka: " + e.getMessage());
                Thread.sleep(PAUSE_AFTER_FAILURE);
            }
        }
    }

    /** Any thread. */
    public void stop() {
        isStopped = true;
    }

    /** A sink with a wrong key or address must not displace one that works. */
    private void awaitCluster() throws InterruptedException {
        while (!isStopped) {
            try {
                client.tenantNames();
                return;
            } catch (IdgraphException failure) {
                if (!Follower.mayPass(failure)) {
                    throw failure;
                }
                onTrouble.accept(String.valueOf(failure.getMessage()));
                Thread.sleep(PAUSE_AFTER_FAILURE);
            }
        }
    }

    private void resume(SinkTopics topics, Transactions out, LongConsumer onCommit) throws InterruptedException {
        topics.prepare();
        var records = new SinkRecords(settings, topics.idOfMap());
        TopicReader reader = topics.readerBeside(out);
        if (hasOwned) {
            List<String> owners =
                    saved(reader, records, IsolationLevel.READ_UNCOMMITTED).owners();
            if (!owners.isEmpty() && !owners.getLast().startsWith(id)) {
                throw new KafkaException("another sink has taken over the topic " + settings.topic());
            }
        }
        out.takeOver();
        out.send(List.of(records.owner(id)));
        out.commit();
        hasOwned = true;
        Saved saved = saved(reader, records, IsolationLevel.READ_COMMITTED);
        String map = settings.mapTopic();
        if (map != null) {
            out.probe(map, SinkRecords.mapKey("", ""));
            String mark = " " + records.idOfMap();
            var leftovers = new Leftovers(topics, records, out, saved.cursors());
            if (saved.owners().size() < 2) {
                leftovers.reload(map);
            } else if (!saved.owners().reversed().get(1).endsWith(mark)) {
                leftovers.remove(map);
            }
            out.send(List.of(records.owner(id + mark)));
            out.commit();
        }
        new Follower(client, topics, records, out, onTrouble).run(saved.cursors(), () -> isStopped, onCommit);
    }

    /** @param owners oldest first. Each is a sink's ID, which its map's follows once that has no {@link Leftovers} */
    private record Saved(Map<String, String> cursors, List<String> owners) {}

    private Saved saved(TopicReader reader, SinkRecords records, IsolationLevel isolation) {
        var saved = new Saved(new HashMap<>(), new ArrayList<>());
        reader.read(settings.positionsTopic(), isolation, (key, value) -> {
            String name = new String(key, UTF_8);
            if (!name.equals(SinkRecords.OWNER_KEY)) {
                saved.cursors().compute(name, (_, _) -> value == null ? null : records.cursorOf(value));
            } else if (value != null) {
                saved.owners().add(new String(value, UTF_8));
            }
        });
        return saved;
    }
}
