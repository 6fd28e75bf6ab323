package io.idgraph.connectors.kafka;

import io.idgraph.connectors.kafka.PartitionBacklog.Progress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/** What is unfinished of all partitions, and what of their progress is not committed. */
final class Backlog {
    private final Shares shares;
    private final Destination destination;
    private final ReadRecords read;
    private final Map<TopicPartition, PartitionBacklog> current = new HashMap<>();
    private final Map<TopicPartition, Progress> committed = new HashMap<>();

    /** These are another owner's to report and commit, but the writer still holds their records. */
    private final List<PartitionBacklog> revoked = new ArrayList<>();

    /** Their offsets no longer count, and Kafka may no longer have their records. */
    private final List<PartitionBacklog> replaced = new ArrayList<>();

    Backlog(Shares shares, Destination destination, ReadRecords read) {
        this.shares = shares;
        this.destination = destination;
        this.read = read;
    }

    PartitionBacklog of(TopicPartition partition) {
        return current.computeIfAbsent(partition, _ -> new PartitionBacklog(shares, destination, read));
    }

    Map<TopicPartition, PartitionBacklog> byPartition() {
        return Collections.unmodifiableMap(current);
    }

    void start(TopicPartition partition, Positions.Start start) {
        retire(partition, replaced);
        of(partition).readTo(start.offset());
        of(partition).resumeFrom(start.behind());
    }

    /** Their next owner reads the unfinished records again. */
    void revoke(Collection<TopicPartition> partitions) {
        partitions.forEach(partition -> retire(partition, revoked));
    }

    /** Passes on the results that have come. Throws a failure. */
    void takeFinished(PartitionBacklog.Listener listener) {
        revoked.forEach(partition -> partition.takeFinished((_, _) -> null));
        revoked.removeIf(PartitionBacklog::awaitsNothing);
        replaced.forEach(partition -> partition.takeFinished(listener));
        replaced.removeIf(PartitionBacklog::awaitsNothing);
        current.values().forEach(partition -> partition.takeFinished(listener));
    }

    Map<TopicPartition, Progress> uncommitted() {
        Map<TopicPartition, Progress> moved = new HashMap<>();
        current.forEach((partition, backlog) -> {
            Progress progress = backlog.progress();
            if (progress != null && !progress.equals(committed.get(partition))) {
                moved.put(partition, progress);
            }
        });
        return moved;
    }

    void committed(Map<TopicPartition, Progress> progress) {
        committed.putAll(progress);
        committed.keySet().retainAll(current.keySet());
    }

    /** By tenant, over all partitions. See {@link PartitionBacklog#forEachWaiting}. */
    Map<String, Long> lagOfWaiting() {
        Map<String, Long> lags = new HashMap<>();
        current.values()
                .forEach(partition -> partition.forEachWaiting((tenant, lag) -> lags.merge(tenant, lag, Long::sum)));
        return lags;
    }

    private void retire(TopicPartition partition, List<PartitionBacklog> to) {
        committed.remove(partition);
        Optional.ofNullable(current.remove(partition)).ifPresent(to::add);
    }
}
