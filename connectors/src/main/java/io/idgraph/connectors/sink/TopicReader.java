package io.idgraph.connectors.sink;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sink's topics back. A broker that has lost its leadership unawares still answers, from its old log. Only a
 * write shows who leads, so each partition is read past all that the sink has written there. Any thread.
 */
record TopicReader(
        Function<String, Map<TopicPartition, Long>> endsOf,
        Function<IsolationLevel, Consumer<byte[], byte[]>> consumers,
        Transactions out) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final int IDLE_POLLS = 50;
    private static final int IDLE_CONSUMERS_MAX = 5;

    /** Shows at least all that the topic has now, but for records without a key. The sink must have written to each partition. */
    void read(String topic, IsolationLevel isolation, BiConsumer<byte[], byte @Nullable []> keyAndValue) {
        Map<TopicPartition, Long> ends = new HashMap<>(endsOf.apply(topic));
        out.lastOffsets().forEach((partition, offset) -> {
            if (partition.topic().equals(topic)) {
                ends.merge(partition, offset + 1, Math::max);
            }
        });
        Map<TopicPartition, Long> reached = new HashMap<>();
        // A consumer may keep to such a broker for minutes. The next one chooses anew, and is more patient.
        for (int attempt = 1; !ends.isEmpty(); attempt++) {
            if (attempt > IDLE_CONSUMERS_MAX) {
                throw new TimeoutException(ends.keySet() + " was not read in time");
            }
            try (var consumer = consumers.apply(isolation)) {
                for (var end : Map.copyOf(ends).entrySet()) {
                    TopicPartition partition = end.getKey();
                    consumer.assign(List.of(partition));
                    Optional.ofNullable(reached.get(partition)).ifPresent(offset -> consumer.seek(partition, offset));
                    long position = read(consumer, partition, end.getValue(), attempt * IDLE_POLLS, keyAndValue);
                    if (position < end.getValue()) {
                        reached.put(partition, position);
                        break;
                    }
                    ends.remove(partition);
                }
            }
        }
    }

    /** Says how far it got. */
    private static long read(
            Consumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long end,
            int idlePollsMax,
            BiConsumer<byte[], byte @Nullable []> keyAndValue) {
        long position = consumer.position(partition);
        for (int idlePolls = 0; position < end && idlePolls < idlePollsMax; ) {
            for (var record : consumer.poll(POLL_TIMEOUT)) {
                if (record.key() != null) {
                    keyAndValue.accept(record.key(), record.value());
                }
            }
            idlePolls = consumer.position(partition) == position ? idlePolls + 1 : 0;
            position = consumer.position(partition);
        }
        return position;
    }
}
