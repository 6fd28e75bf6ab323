package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * Copies saved records to the output topic, with their profiles in headers. All of an input partition go to one output
 * partition, and none is written after one that has failed, so their order is kept.
 */
final class StampedRecords {
    private static final String PROFILE_ID = "idgraph-profile-id";
    private static final String VERSION = "idgraph-version";
    private static final String STATUS = "idgraph-status";
    private static final List<Header> STATUSES = Arrays.stream(Result.Status.values())
            .map(status -> header(STATUS, status.label()))
            .toList();

    private record Saved(ConsumerRecord<byte[], byte[]> record, Result result, CompletableFuture<Void> written) {}

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final int partitions;
    private final Executor sender;
    private final AtomicReference<@Nullable KafkaException> failure = new AtomicReference<>();
    private final AtomicLong added = new AtomicLong();
    private final AtomicLong written = new AtomicLong();
    private List<Saved> unsent = new ArrayList<>();

    /** @param sender one thread, which may block as a send does while its topic cannot be reached */
    StampedRecords(Producer<byte[], byte[]> producer, String topic, int partitions, Executor sender) {
        this.producer = producer;
        this.topic = topic;
        this.partitions = partitions;
        this.sender = sender;
    }

    /** Completes once the brokers hold the copy, however long they are down. After a failure it never does. */
    CompletableFuture<Void> add(ConsumerRecord<byte[], byte[]> record, Result result) {
        var saved = new Saved(record, result, new CompletableFuture<>());
        unsent.add(saved);
        return saved.written;
    }

    /** Sends what has been added, or throws why an earlier record was not written. */
    void send() {
        KafkaException failed = failure.get();
        if (failed != null) {
            throw failed;
        }
        if (!unsent.isEmpty()) {
            List<Saved> batch = unsent;
            unsent = new ArrayList<>();
            added.addAndGet(batch.size());
            sender.execute(() -> batch.forEach(this::send));
        }
    }

    /** How many have been sent off. This and the next two may be called from any thread. */
    long sent() {
        return added.get();
    }

    long written() {
        return written.get();
    }

    /** The producer would go on with the batches after one that has failed. */
    void fail(String message, @Nullable Throwable cause) {
        var latest =
                new KafkaException(message + ". Nothing is lost, since no offset has passed what is unwritten", cause);
        // A batch fails as a whole, and only its invalid record is told the reason.
        KafkaException earlier = failure.getAndUpdate(
                first -> first == null || (isInvalid(latest) && !isInvalid(first)) ? latest : first);
        if (earlier == null) {
            producer.close(Duration.ZERO);
        }
    }

    private static boolean isInvalid(KafkaException failure) {
        return failure.getCause() instanceof InvalidRecordException;
    }

    private void send(Saved saved) {
        try {
            if (failure.get() == null) {
                var _ = producer.send(copyOf(saved), (_, refusal) -> answered(saved, refusal));
            }
        } catch (RuntimeException e) {
            answered(saved, e);
        }
    }

    private void answered(Saved saved, @Nullable Exception refusal) {
        if (refusal == null) {
            written.incrementAndGet();
            saved.written.complete(null);
        } else {
            fail(
                    "the output topic %s does not take the records from offset %d of %s-%d"
                            .formatted(topic, saved.record.offset(), saved.record.topic(), saved.record.partition()),
                    refusal);
        }
    }

    private ProducerRecord<byte[], byte[]> copyOf(Saved saved) {
        ConsumerRecord<byte[], byte[]> record = saved.record;
        List<Header> headers = new ArrayList<>();
        for (Header header : record.headers()) {
            // A stamp that came with the record may be stale or forged, and would pass for ours if we add none.
            if (!header.key().equals(PROFILE_ID)
                    && !header.key().equals(VERSION)
                    && !header.key().equals(STATUS)) {
                headers.add(header);
            }
        }
        String profileId = saved.result.profileId();
        if (profileId != null) {
            headers.add(header(PROFILE_ID, profileId));
            headers.add(header(VERSION, Long.toString(saved.result.version())));
        }
        headers.add(STATUSES.get(saved.result.status().ordinal()));
        Long time = record.timestamp() < 0 ? null : record.timestamp();
        return new ProducerRecord<>(
                topic, record.partition() % partitions, time, record.key(), record.value(), headers);
    }

    private static Header header(String name, String value) {
        return new RecordHeader(name, value.getBytes(UTF_8));
    }
}
