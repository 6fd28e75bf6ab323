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
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@code auto.offset.reset} once in a group's life, to all partitions at once. Applied to each partition that has
 * no offset, it would pass over what is written to a new one, or after the group's offsets have expired.
 */
final class FirstStart {
    private static final String TIME = "time";

    private final Consumer<?, ?> consumer;
    private final PartitionEnds ends;
    private final SeenTopics seen;
    private final Function<Set<TopicPartition>, Map<TopicPartition, String>> labelsOf;
    private final KafkaSettings settings;
    private final InstantSource clock;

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

    /** Times, or in the form of committed offsets. Any other partition begins at its first record. May time out. */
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

    /** Waits for no partition: the others' ends would be forgotten in a restart, and what came meanwhile passed over. */
    private Map<TopicPartition, OffsetAndMetadata> bySetting(Set<TopicPartition> partitions) {
        Duration age = settings.startingAge();
        long since = Math.max(0, clock.millis() - (age == null ? 0 : age.toMillis()));
        Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>();
        partitions.forEach(partition -> starts.put(partition, new OffsetAndMetadata(since, TIME)));
        // Asked for first, so that no offset counts for a topic that is made anew meanwhile.
        Map<TopicPartition, String> labels = labelsOf.apply(partitions);
        (age == null ? ends.of(partitions) : atTimes(starts)).forEach((partition, at) -> {
            String label = labels.get(partition);
            if (label != null) {
                starts.put(
                        partition,
                        Positions.toStored(new OffsetAndMetadata(at.offset(), at.leaderEpoch(), label), false, ""));
            }
        });
        return starts;
    }

    /** A partition that was offline at the first start has that time in place of an offset. */
    static boolean isTime(OffsetAndMetadata start) {
        return start.metadata().equals(TIME);
    }

    /** Where partitions that were offline begin. Producers set the timestamps, so those do not show what {@code latest} may pass over. */
    Map<TopicPartition, OffsetAndMetadata> ofLatecomers(Map<TopicPartition, OffsetAndMetadata> times) {
        Map<TopicPartition, OffsetAndMetadata> starts = atTimes(times);
        if (settings.startingAge() == null) {
            Map<TopicPartition, Long> oldest = consumer.beginningOffsets(starts.keySet(), KafkaSettings.CALL_TIMEOUT);
            starts.forEach((partition, start) -> {
                if (start.offset() > oldest.getOrDefault(partition, 0L)) {
                    throw new KafkaException(partition
                            + " was offline at the group's first start, and its records before offset " + start.offset()
                            + " may have come since, though their timestamps are older. To read them, run once with auto.offset.reset=earliest."
                            + " To skip them, set that offset with kafka-consumer-groups --reset-offsets");
                }
            });
        }
        return starts;
    }

    /** The offsets of these times. Leaves out a partition that is offline. */
    private Map<TopicPartition, OffsetAndMetadata> atTimes(Map<TopicPartition, OffsetAndMetadata> times) {
        Map<TopicPartition, OffsetAndMetadata> starts = new HashMap<>(ends.of(times.keySet()));
        Map<TopicPartition, Long> online = times.entrySet().stream()
                .filter(time -> starts.containsKey(time.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, time -> time.getValue().offset()));
        consumer.offsetsForTimes(online, KafkaSettings.CALL_TIMEOUT).forEach((partition, first) -> {
            if (first != null) {
                starts.put(partition, new OffsetAndMetadata(first.offset(), first.leaderEpoch(), ""));
            }
        });
        return starts;
    }
}
