package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sink's topics back. A broker that has lost its leadership unawares still answers, from its old log. Only a
 * write shows who leads, so an end is believed only if it lies past all that the sink has written there. Any thread.
 */
record TopicReader(
        Function<String, Map<TopicPartition, Long>> endsOf,
        Function<IsolationLevel, Consumer<byte[], byte[]>> consumers,
        Transactions out) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration STALL_MAX = Duration.ofMinutes(1);

    /** Shows at least all that the topic has now, but for records without a key. The sink must have written to each partition. */
    void read(String topic, IsolationLevel isolation, BiConsumer<byte[], byte @Nullable []> keyAndValue) {
        Map<TopicPartition, Long> written = out.lastOffsets();
        Map<TopicPartition, Long> ends = endsOf.apply(topic);
        written.forEach((partition, offset) -> {
            if (partition.topic().equals(topic) && ends.getOrDefault(partition, 0L) <= offset) {
                throw new NotLeaderOrFollowerException("a broker that is out of date answered for " + partition);
            }
        });
        try (var consumer = consumers.apply(isolation)) {
            ends.forEach((partition, end) -> read(consumer, partition, end, keyAndValue));
        }
    }

    private static void read(
            Consumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long end,
            BiConsumer<byte[], byte @Nullable []> keyAndValue) {
        consumer.assign(List.of(partition));
        long movedAt = System.nanoTime();
        for (long position = consumer.position(partition); position < end; ) {
            for (var record : consumer.poll(POLL_TIMEOUT)) {
                if (record.key() != null) {
                    keyAndValue.accept(record.key(), record.value());
                }
            }
            if (consumer.position(partition) > position) {
                position = consumer.position(partition);
                movedAt = System.nanoTime();
            } else if (System.nanoTime() - movedAt > STALL_MAX.toNanos()) {
                throw new TimeoutException(partition + " was not read in time");
            }
        }
    }
}
