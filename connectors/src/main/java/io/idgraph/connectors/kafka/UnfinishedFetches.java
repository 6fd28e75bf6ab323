package io.idgraph.connectors.kafka;

import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * The partitions of which the consumer may still hold part of a fetch. It would keep that, and the whole response, for
 * as long as they were paused. Another poll uses it up, or drops it if the partition was set back.
 */
final class UnfinishedFetches {
    private final Set<TopicPartition> partitions = new HashSet<>();
    private Set<TopicPartition> setBackBefore = Set.of();

    /** One that is set back twice running has been fetched again, so no other had records, and it would never end. */
    void afterPoll(Set<TopicPartition> ofFullPoll, Set<TopicPartition> setBack) {
        partitions.clear();
        partitions.addAll(ofFullPoll);
        partitions.removeIf(partition -> setBack.contains(partition) && setBackBefore.contains(partition));
        setBackBefore = setBack;
    }

    boolean contains(TopicPartition partition) {
        return partitions.contains(partition);
    }
}
