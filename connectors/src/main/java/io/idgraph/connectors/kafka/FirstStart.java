package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code auto.offset.reset} once in a group's life, to all partitions at once. Applied to each partition that has
 * no offset, it would pass over what is written to a new one, or after the group's offsets have expired.
 */
final class FirstStart {
    private final Consumer<?, ?> consumer;
    private final PartitionEnds ends;
    private final SeenTopics seen;
    private final Function<Set<TopicPartition>, Map<TopicPartition, String>> labelsOf;
    private final KafkaSettings settings;
    private final InstantSource clock;

    /** Kept between attempts, so that a wait for one partition costs the others no records. */
    private final Map<TopicPartition, OffsetAndMetadata> found = new HashMap<>();

    private @Nullable Map<TopicPartition, OffsetAndMetadata> offsets;

    FirstStart(
            Consumer<?, ?> consumer,
            PartitionEnds ends,
            SeenTopics seen,
            Function<Set<TopicPartition>, Map<TopicPartition, String>> labelsOf,
            KafkaSettings settings,
            InstantSource clock) {
        this.consumer = consumer;
        this.ends = ends;
        this.seen = seen;
        this.labelsOf = labelsOf;
        this.settings = settings;
        this.clock = clock;
    }

    /** In the form of committed offsets. Any other partition begins at its first record. May time out. */
    Map<TopicPartition, OffsetAndMetadata> offsets() {
        if (offsets == null) {
            offsets = settings.skipsOldRecords() ? seen.firstStart().orElseGet(this::propose) : Map.of();
        }
        return offsets;
    }

    private Map<TopicPartition, OffsetAndMetadata> propose() {
        Set<TopicPartition> all = consumer.listTopics(KafkaSettings.CALL_TIMEOUT).values().stream()
                .flatMap(List::stream)
                .filter(partition -> settings.reads(partition.topic()))
                .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                .collect(Collectors.toSet());
        // With another setting, or in an earlier release, the group has started without noting where.
        Map<TopicPartition, OffsetAndMetadata> reached =
                new HashMap<>(consumer.committed(all, KafkaSettings.CALL_TIMEOUT));
        reached.values().removeIf(offset -> offset == null || !Positions.isOfASource(offset));
        seen.proposeFirstStart(reached.isEmpty() && !seen.hasAny() ? bySetting(all) : reached);
        return seen.firstStart().orElseThrow(() -> new TimeoutException("the group's first start cannot be read yet"));
    }

    private Map<TopicPartition, OffsetAndMetadata> bySetting(Set<TopicPartition> partitions) {
        // Asked for first, so that no offset counts for a topic that is made anew meanwhile.
        Map<TopicPartition, String> labels = labelsOf.apply(partitions);
        Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>(ends.of(labels.keySet()));
        Duration age = settings.startingAge();
        if (age != null) {
            long since = Math.max(0, clock.millis() - age.toMillis());
            var times = starts.keySet().stream().collect(Collectors.toMap(partition -> partition, _ -> since));
            consumer.offsetsForTimes(times, KafkaSettings.CALL_TIMEOUT).forEach((partition, first) -> {
                if (first != null) {
                    starts.put(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), ""));
                }
            });
        }
        starts.forEach((partition, at) -> found.putIfAbsent(
                partition,
                Positions.toStored(new OffsetAndMetadata(at.offset(), at.leaderEpoch(), labels.get(partition)), null)));
        List<TopicPartition> missing =
                partitions.stream().filter(it -> !found.containsKey(it)).toList();
        if (!missing.isEmpty()) {
            throw new TimeoutException("the brokers do not say where these end: " + missing);
        }
        return found;
    }
}
