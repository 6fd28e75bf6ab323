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

/** The records that have been read, from each partition's first without a result. */
final class Backlog {
    private static final int RECORD_OVERHEAD_BYTES = 400;

    private record Sent(ConsumerRecord<byte[], byte[]> record, CompletableFuture<Result> result) {
        long bytes() {
            return (long) RECORD_OVERHEAD_BYTES + record.value().length;
        }
    }

    private final Map<TopicPartition, Deque<Sent>> waiting = new HashMap<>();
    private long bytes;

    void add(TopicPartition partition, ConsumerRecord<byte[], byte[]> record, CompletableFuture<Result> result) {
        Sent sent = new Sent(record, result);
        waiting.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(sent);
        bytes += sent.bytes();
    }

    /** Passes on the results that are next in their partitions, and returns the offsets after them. Throws a failure. */
    Map<TopicPartition, OffsetAndMetadata> takeFinished(BiConsumer<ConsumerRecord<byte[], byte[]>, Result> listener) {
        Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>();
        waiting.forEach((partition, queue) -> {
            Sent last = null;
            while (!queue.isEmpty() && queue.getFirst().result().isDone()) {
                last = queue.removeFirst();
                bytes -= last.bytes();
                if (last.result().state() == Future.State.FAILED
                        && last.result().exceptionNow() instanceof RuntimeException e) {
                    throw e;
                }
                listener.accept(last.record(), last.result().join());
            }
            if (last != null) {
                reached.put(
                        partition,
                        new OffsetAndMetadata(
                                last.record().offset() + 1, last.record().leaderEpoch(), ""));
            }
        });
        waiting.values().removeIf(Deque::isEmpty);
        return reached;
    }

    /** Their next owner reads these records again. */
    void forget(Collection<TopicPartition> partitions) {
        for (TopicPartition partition : partitions) {
            Deque<Sent> queue = waiting.remove(partition);
            bytes -= queue == null ? 0 : queue.stream().mapToLong(Sent::bytes).sum();
        }
    }

    Set<TopicPartition> partitions() {
        return waiting.keySet();
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    long bytes() {
        return bytes;
    }
}
