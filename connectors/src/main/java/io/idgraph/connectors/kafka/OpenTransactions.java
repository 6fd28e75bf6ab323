package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Notices the partitions whose committed records end at a transaction that stays open. They look merely idle. */
final class OpenTransactions {
    static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

    private final PartitionEnds committedEnds;
    private final PartitionEnds allEnds;
    private final Consumer<String> log;

    /** Where the last check found a transaction to begin. */
    private Map<TopicPartition, Long> openAt = Map.of();

    private final Set<TopicPartition> reported = new HashSet<>();

    OpenTransactions(PartitionEnds committedEnds, PartitionEnds allEnds, Consumer<String> log) {
        this.committedEnds = committedEnds;
        this.allEnds = allEnds;
        this.log = log;
    }

    /** Logs each transaction once, when a second check finds it. */
    void check(Set<TopicPartition> partitions) {
        // In this order, so that a record that arrives between the two calls does not pass for a transaction's.
        var all = allEnds.of(partitions);
        Map<TopicPartition, Long> open = new HashMap<>();
        committedEnds.of(partitions).forEach((partition, committed) -> {
            if (committed.offset() < all.getOrDefault(partition, committed).offset()) {
                open.put(partition, committed.offset());
            }
        });
        Set<TopicPartition> stuck = new HashSet<>(open.keySet());
        stuck.removeIf(partition -> !Objects.equals(open.get(partition), openAt.get(partition)));
        reported.retainAll(stuck);
        for (TopicPartition partition : stuck) {
            if (reported.add(partition)) {
                log.accept(
                        ("An open transaction holds %s back at offset %d. Later records are read once its producer commits"
                                        + " or aborts it, or it times out")
                                .formatted(partition, open.get(partition)));
            }
        }
        openAt = open;
    }
}
