package io.idgraph.connectors.kafka;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedMemberEpochException;
import org.apache.kafka.common.errors.StaleMemberEpochException;
import org.apache.kafka.common.errors.UnknownMemberIdException;

/**
 * With Kafka's newer protocol, another thread takes partitions away and loses the place in the group, between any two
 * calls. Neither is a failure: the consumer joins again, and whoever gets a partition starts at its committed offset.
 */
final class Membership {
    private Membership() {}

    /** For a call about one partition, which Kafka refuses if that is no longer assigned. Says whether it was. */
    static boolean ifAssigned(Runnable call) {
        try {
            call.run();
            return true;
        } catch (IllegalStateException notAssigned) {
            return false;
        }
    }

    /** For a call that may be repeated. */
    static void forThoseAssigned(Collection<TopicPartition> partitions, Consumer<Collection<TopicPartition>> call) {
        if (!ifAssigned(() -> call.accept(partitions))) {
            partitions.forEach(partition -> ifAssigned(() -> call.accept(List.of(partition))));
        }
    }

    static boolean isLost(KafkaException failure) {
        return failure instanceof UnknownMemberIdException
                || failure instanceof StaleMemberEpochException
                || failure instanceof FencedMemberEpochException;
    }
}
