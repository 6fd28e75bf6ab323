package io.idgraph.connectors.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** Makes one poll of several with small records. Confirming a poll's topics takes a round trip, longer than the poll. */
final class JoinedPolls {
    private static final int BYTES_WANTED = 4 << 20;

    private final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new LinkedHashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
    private long bytes;

    /** Says whether another is worth adding. */
    boolean add(ConsumerRecords<byte[], byte[]> poll) {
        for (TopicPartition partition : poll.partitions()) {
            records.computeIfAbsent(partition, _ -> new ArrayList<>()).addAll(poll.records(partition));
        }
        nextOffsets.putAll(poll.nextOffsets());
        poll.forEach(record -> bytes += Backlog.bytesOf(record));
        return poll.count() >= KafkaSettings.RECORDS_PER_POLL && bytes < BYTES_WANTED;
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
