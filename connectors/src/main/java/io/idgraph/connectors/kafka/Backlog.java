package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** The records that have been read, from each partition's first without a result, and the offsets before those. */
final class Backlog {
    /** Never passed, so a writer with a buffer of this size never blocks the thread that polls for all tenants. */
    static final int BYTES_MAX = 128 << 20;

    private static final int PAUSE_BYTES = BYTES_MAX / 4;

    /** The last of the room is divided among the partitions, so that those in trouble cannot take the others'. */
    private static final int DIVIDED_BYTES = BYTES_MAX / 2;

    private static final int RECORD_OVERHEAD_BYTES = 400;
    private static final int HEADER_OVERHEAD_BYTES = 100;

    private record Sent(ConsumerRecord<byte[], byte[]> record, CompletableFuture<Result> result) {}

    /** With nothing sent, it passes over offsets that hold no event. */
    private record Step(@Nullable Sent sent, OffsetAndMetadata after) {
        long bytes() {
            return sent == null ? RECORD_OVERHEAD_BYTES : bytesOf(sent.record());
        }
    }

    private static final class Line {
        final Deque<Step> steps = new ArrayDeque<>();
        long bytes;
        /** This many of the first steps are another owner's to report and commit, but the writer still holds them. */
        int revoked;
    }

    private final Map<TopicPartition, Line> waiting = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> uncommitted = new HashMap<>();
    private long bytes;

    boolean hasRoom(TopicPartition partition, ConsumerRecord<byte[], byte[]> record, int partitions) {
        Line line = waiting.get(partition);
        return bytes + bytesOf(record) <= BYTES_MAX
                && (bytes < BYTES_MAX - DIVIDED_BYTES || line == null || line.bytes < DIVIDED_BYTES / partitions);
    }

    void add(
            TopicPartition partition,
            ConsumerRecord<byte[], byte[]> record,
            CompletableFuture<Result> result,
            OffsetAndMetadata after) {
        add(partition, new Step(new Sent(record, result), after));
    }

    /** Says that every event before this offset has been added. */
    void readTo(TopicPartition partition, OffsetAndMetadata next) {
        add(partition, new Step(null, next));
    }

    private void add(TopicPartition partition, Step step) {
        Line line = waiting.computeIfAbsent(partition, _ -> new Line());
        line.steps.add(step);
        line.bytes += step.bytes();
        bytes += step.bytes();
    }

    /** Passes on the results that are next in their partitions. Throws a failure. */
    void takeFinished(BiConsumer<ConsumerRecord<byte[], byte[]>, Result> listener) {
        waiting.forEach((partition, line) -> {
            while (!line.steps.isEmpty() && isFinished(line.steps.getFirst())) {
                Step step = line.steps.removeFirst();
                line.bytes -= step.bytes();
                bytes -= step.bytes();
                if (line.revoked > 0) {
                    line.revoked--;
                    continue;
                }
                if (step.sent() instanceof Sent(var record, var result)) {
                    listener.accept(record, resultOf(result));
                }
                uncommitted.put(partition, step.after());
            }
        });
        waiting.values().removeIf(line -> line.steps.isEmpty());
    }

    /** The only offsets that are safe to commit: every record before them has been taken. */
    Map<TopicPartition, OffsetAndMetadata> uncommitted() {
        return Map.copyOf(uncommitted);
    }

    void committed(Set<TopicPartition> partitions) {
        uncommitted.keySet().removeAll(partitions);
    }

    /** Their next owner reads these records again. */
    void revoke(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            uncommitted.remove(partition);
            Line line = waiting.get(partition);
            if (line != null) {
                line.revoked = line.steps.size();
            }
        }
    }

    Set<TopicPartition> partitionsToPause() {
        return isLong() ? waiting.keySet() : Set.of();
    }

    /** Only a few partitions can have so much waiting. */
    boolean isAmongLongest(TopicPartition partition) {
        Line line = waiting.get(partition);
        return line != null && line.bytes > PAUSE_BYTES / 2;
    }

    boolean isLong() {
        return bytes > PAUSE_BYTES;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    private static boolean isFinished(Step step) {
        Sent sent = step.sent();
        return sent == null || sent.result().isDone();
    }

    private static Result resultOf(CompletableFuture<Result> result) {
        if (result.state() == Future.State.FAILED && result.exceptionNow() instanceof RuntimeException e) {
            throw e;
        }
        return result.join();
    }

    static long bytesOf(ConsumerRecord<byte[], byte[]> record) {
        long headerBytes = 0;
        for (Header header : record.headers()) {
            byte[] value = header.value();
            headerBytes += HEADER_OVERHEAD_BYTES + header.key().length() + (value == null ? 0 : value.length);
        }
        // However many headers a record has, there is room for it in the end.
        return Math.min(headerBytes, PAUSE_BYTES)
                + RECORD_OVERHEAD_BYTES
                + (record.value() == null ? 0 : record.value().length)
                + Math.max(0, record.serializedKeySize());
    }
}
