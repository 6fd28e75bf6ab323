package io.idgraph.connectors.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Notices that a former leader has brought back its own tail of a partition. Kafka's consumer does not, if that tail
 * reaches past its position. But in one history, the leader epochs of records never fall.
 */
final class RecordEpochs {
    /** No record from this offset on has a lower epoch. */
    private record Floor(int epoch, long from) {}

    private final Map<TopicPartition, Floor> floors = new HashMap<>();

    /** Takes the next records, unless they are of another history than the last. */
    boolean admit(TopicPartition partition, List<? extends ConsumerRecord<?, ?>> records) {
        Floor floor = floors.get(partition);
        if (floor != null && records.getFirst().leaderEpoch().orElse(floor.epoch) < floor.epoch) {
            return false;
        }
        records.getLast().leaderEpoch().ifPresent(last -> {
            if (floor == null || last > floor.epoch) {
                var first = records.stream()
                        .filter(record -> record.leaderEpoch().orElse(-1).equals(last))
                        .findFirst();
                floors.put(partition, new Floor(last, first.orElseThrow().offset()));
            }
        });
        return true;
    }

    /** Whether no record from the offset on has a lower epoch than it. Otherwise its epoch is only that of later records. */
    boolean isFloor(TopicPartition partition, OffsetAndMetadata offset) {
        Floor floor = floors.get(partition);
        return floor != null
                && offset.offset() >= floor.from
                && offset.leaderEpoch().orElse(-1) == floor.epoch;
    }

    void resumeAt(TopicPartition partition, OffsetAndMetadata floor) {
        floor.leaderEpoch().ifPresent(epoch -> floors.put(partition, new Floor(epoch, floor.offset())));
    }

    void forget(TopicPartition partition) {
        floors.remove(partition);
    }
}
