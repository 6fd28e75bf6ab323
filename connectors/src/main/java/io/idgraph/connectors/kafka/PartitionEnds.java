package io.idgraph.connectors.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Where partitions end, with their leaders' epochs, which a consumer does not show. */
interface PartitionEnds {
    /** Leaves out a partition that the brokers do not describe in time or to this source. */
    Map<TopicPartition, OffsetAndMetadata> of(Set<TopicPartition> partitions);

    static PartitionEnds askedOf(Admin admin, IsolationLevel isolation) {
        var options = new ListOffsetsOptions(isolation).timeoutMs((int) KafkaSettings.CALL_TIMEOUT.toMillis());
        return partitions -> {
            var answers = admin.listOffsets(
                    partitions.stream().collect(Collectors.toMap(it -> it, _ -> OffsetSpec.latest())), options);
            Map<TopicPartition, OffsetAndMetadata> ends = new HashMap<>();
            for (TopicPartition partition : partitions) {
                try {
                    var end = answers.partitionResult(partition)
                            .toCompletionStage()
                            .toCompletableFuture()
                            .join();
                    ends.put(partition, new OffsetAndMetadata(end.offset(), end.leaderEpoch(), ""));
                } catch (CompletionException e) {
                    if (!(e.getCause() instanceof RetriableException
                            || e.getCause() instanceof TopicAuthorizationException)) {
                        throw new KafkaException("cannot find the end of " + partition, e.getCause());
                    }
                }
            }
            return ends;
        };
    }
}
