package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Makes one poll of several with small records. Confirming a poll's topics takes a round trip, longer than the poll. */
final class JoinedPolls {
    private static final int BYTES_WANTED = 4 << 20;

    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new LinkedHashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
    private final int recordsPerPoll;
    private long bytes;

    JoinedPolls(int recordsPerPoll) {
        this.recordsPerPoll = Math.min(recordsPerPoll, KafkaSettings.RECORDS_PER_POLL);
    }

    /** If it throws, the records of the earlier polls can still be {@linkplain #take taken}. */
    void poll(Consumer<byte[], byte[]> consumer, Duration timeout) {
        boolean mayHaveMore = add(consumer.poll(timeout));
        while (mayHaveMore) {
            mayHaveMore = add(consumer.poll(Duration.ZERO));
        }
    }

    /** Says whether another is worth adding. */
    private boolean add(ConsumerRecords<byte[], byte[]> poll) {
        for (TopicPartition partition : poll.partitions()) {
            records.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(poll.records(partition));
        }
        nextOffsets.putAll(poll.nextOffsets());
        poll.forEach(record -> bytes += Shares.bytesOf(record));
        return poll.count() >= recordsPerPoll && bytes < BYTES_WANTED;
    }

    /** Their next owner reads those records again. */
    void revoke(Collection<TopicPartition> partitions) {
        partitions.forEach(records::remove);
        partitions.forEach(nextOffsets::remove);
    }

    ConsumerRecords<byte[], byte[]> take() {
        var joined = new ConsumerRecords<>(new LinkedHashMap<>(records), Map.copyOf(nextOffsets));
        records.clear();
        nextOffsets.clear();
        bytes = 0;
        return joined;
    }
}
