package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where each partition is read from, and passes over no record in silence. Every offset that is committed names
 * the ID of its topic, so that it never counts for a later topic of that name. Offsets also keep their leader
 * epoch: without one, Kafka does not check whether the partition has lost its tail and been written anew from there.
 */
final class Positions {
    static final Duration TOPIC_CHECK_INTERVAL = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(Positions.class);
    private static final String ID_PREFIX = "topic-id=";
    private static final String BOOKMARKS = ";bookmarks=";
    private static final String EPOCH = ";leader-epoch=";
    private static final Pattern WITH_EPOCH = Pattern.compile("(.*)" + EPOCH + "(\\d{1,9})");

    /** A leading zero marks an epoch that {@linkplain RecordEpochs#isFloor is a floor}, and keeps it readable for 0.6.0. */
    private static final Pattern FLOOR_EPOCH = Pattern.compile(EPOCH + "0\\d");

    /** Not the oldest that is left: if Kafka has deleted any, the next poll then says so. */
    private static final OffsetAndMetadata FIRST_OFFSET = new OffsetAndMetadata(0);

    private final Consumer<?, ?> consumer;
    private final TopicIds topicIds;
    private final PartitionEnds ends;
    private final SeenTopics seen;
    private final FirstStart firstStart;
    private final KafkaSettings settings;
    private final String naming;
    private final InstantSource clock;
    private final RecordEpochs epochs = new RecordEpochs();
    private final Set<TopicPartition> unchecked = new HashSet<>();
    /** Unchecked ones whose brokers did not answer. Asking at every poll would hold up the others. */
    private final Set<TopicPartition> offline = new HashSet<>();
    /** For each partition that is being read, the metadata of its offsets. */
    private final Map<TopicPartition, String> labels = new HashMap<>();

    private final Map<TopicPartition, Start> starts = new HashMap<>();
    /** How far each partition has been passed on. The consumer's own position may be a poll ahead. */
    private final Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>();

    private Instant checkedAt = Instant.EPOCH;
    private Instant foundOfflineAt = Instant.EPOCH;

    /** Where a partition is read from, and the tenants that go on from before that. */
    record Start(OffsetAndMetadata offset, Map<String, Long> behind) {}

    /** @param naming see {@link Destination#naming} */
    Positions(
            Consumer<?, ?> consumer,
            TopicIds topicIds,
            PartitionEnds ends,
            SeenTopics seen,
            KafkaSettings settings,
            String naming,
            InstantSource clock) {
        this.consumer = consumer;
        this.topicIds = topicIds;
        this.ends = ends;
        this.seen = seen;
        this.settings = settings;
        // An interceptor can change what a record says of its tenant.
        this.naming = naming + '\n' + settings.properties().get(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG);
        this.clock = clock;
        firstStart = new FirstStart(consumer, ends, seen, this::labelsOf, settings, clock);
    }

    void assigned(Collection<TopicPartition> partitions) {
        unchecked.addAll(partitions);
        Membership.forThoseAssigned(partitions, consumer::pause);
    }

    void revoked(Collection<TopicPartition> partitions) {
        partitions.forEach(unchecked::remove);
        partitions.forEach(offline::remove);
        partitions.forEach(labels::remove);
        partitions.forEach(starts::remove);
        partitions.forEach(reached::remove);
        partitions.forEach(epochs::forget);
    }

    /** These must stay paused. */
    Set<TopicPartition> unchecked() {
        return unchecked;
    }

    /** Notes that the record has been passed on, and gives the offset to commit once it is finished. */
    OffsetAndMetadata pass(TopicPartition partition, ConsumerRecord<?, ?> record) {
        return reach(partition, record.offset() + 1, record.leaderEpoch());
    }

    OffsetAndMetadata reach(TopicPartition partition, long offset, Optional<Integer> leaderEpoch) {
        OffsetAndMetadata last = reached.get(partition);
        // A fetch that brought nothing reports the same offset again, with no epoch.
        Optional<Integer> epoch =
                leaderEpoch.isEmpty() && last != null && last.offset() == offset ? last.leaderEpoch() : leaderEpoch;
        var next = new OffsetAndMetadata(offset, epoch, labels.getOrDefault(partition, ""));
        reached.put(partition, next);
        return next;
    }

    /**
     * Has the first record that was not passed on fetched again. An earlier epoch may end before that record's offset, so
     * this goes back to the offset that was reached with it. If none is known, the record's own epoch shows a cut too.
     */
    private void goBackFor(TopicPartition partition, ConsumerRecord<?, ?> record) {
        OffsetAndMetadata last = reached.get(partition);
        OffsetAndMetadata back = last != null && last.leaderEpoch().isPresent()
                ? last
                : new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
        Membership.ifAssigned(() -> consumer.seek(partition, back));
    }

    /** Where partitions have begun since the last call. Uncommitted, the next owner might begin later. */
    Map<TopicPartition, Start> takeStarts() {
        Map<TopicPartition, Start> taken = Map.copyOf(starts);
        starts.clear();
        return taken;
    }

    /**
     * An offset may be committed to a later topic of its name. If it had its epoch in Kafka's own field, the consumer
     * would then take that topic's leader for an outdated one, and never fetch from it.
     */
    static OffsetAndMetadata toStored(OffsetAndMetadata offset, boolean isFloor, String further) {
        String epoch = offset.leaderEpoch()
                .map(it -> EPOCH + (isFloor ? "0" : "") + it)
                .orElse("");
        return new OffsetAndMetadata(offset.offset(), offset.metadata() + epoch + further);
    }

    OffsetAndMetadata toStored(TopicPartition partition, OffsetAndMetadata offset, @Nullable Bookmarks bookmarks) {
        String further = bookmarks == null || bookmarks.behind().isEmpty() ? "" : BOOKMARKS + bookmarks.toText(naming);
        return toStored(offset, epochs.isFloor(partition, offset), further);
    }

    private static OffsetAndMetadata fromStored(OffsetAndMetadata stored) {
        String metadata = stored.metadata().split(BOOKMARKS, 2)[0];
        Matcher parts = WITH_EPOCH.matcher(metadata);
        return parts.matches()
                ? new OffsetAndMetadata(stored.offset(), Optional.of(Integer.valueOf(parts.group(2))), parts.group(1))
                : new OffsetAndMetadata(stored.offset(), stored.leaderEpoch(), metadata);
    }

    private void resume(TopicPartition partition, OffsetAndMetadata stored) {
        OffsetAndMetadata offset = fromStored(stored);
        String[] parts = stored.metadata().split(BOOKMARKS, 2);
        Bookmarks bookmarks = parts.length == 1 ? null : Bookmarks.parse(parts[1], naming);
        if (bookmarks == null) {
            // The consumer may have taken its own position from an offset that has since gone with its topic.
            Membership.ifAssigned(() -> seek(partition, offset));
        } else {
            startAt(partition, new OffsetAndMetadata(bookmarks.ahead(), offset.leaderEpoch(), ""), bookmarks.behind());
        }
        if (FLOOR_EPOCH.matcher(parts[0]).find()) {
            epochs.resumeAt(partition, offset);
        }
    }

    /** Starts the partitions that are new here, and starts again those whose topics were made anew. */
    void check() {
        startUnchecked();
        if (!labels.isEmpty() && isDueSince(checkedAt)) {
            labelsOf(labels.keySet()).forEach(this::relabel);
            checkedAt = clock.instant();
        }
    }

    private boolean isDueSince(Instant last) {
        return Duration.between(last, clock.instant()).abs().compareTo(TOPIC_CHECK_INTERVAL) >= 0;
    }

    /**
     * The partitions whose records are known to follow those before them. The others are fetched again: a topic that was
     * made anew answers from the old one's position, and its events would be saved ahead of its first.
     */
    Set<TopicPartition> confirm(ConsumerRecords<?, ?> records) {
        Set<TopicPartition> confirmed = new HashSet<>();
        Map<TopicPartition, String> present = records.isEmpty() ? Map.of() : labelsOf(records.partitions());
        for (TopicPartition partition : records.partitions()) {
            String label = present.get(partition);
            if (label == null || !labels.containsKey(partition)) {
                goBackFor(partition, records.records(partition).getFirst());
            } else if (!relabel(partition, label) && isSameHistory(partition, records.records(partition))) {
                confirmed.add(partition);
            }
        }
        return confirmed;
    }

    private boolean isSameHistory(TopicPartition partition, List<? extends ConsumerRecord<?, ?>> records) {
        if (epochs.admit(partition, records)) {
            return true;
        }
        goBackFor(partition, records.getFirst());
        reset(new OffsetOutOfRangeException(Map.of(partition, records.getFirst().offset())));
        return false;
    }

    /** For reading a partition again. The epoch that was reached since shows a cut before this offset too. */
    OffsetAndMetadata earlier(TopicPartition partition, long offset) {
        return new OffsetAndMetadata(
                offset, Optional.ofNullable(reached.get(partition)).flatMap(OffsetAndMetadata::leaderEpoch), "");
    }

    /** Whether records that were just read again are known to be of the topic that is being read. */
    boolean isSameTopic(TopicPartition partition) {
        String label = labelsOf(Set.of(partition)).get(partition);
        return label != null && label.equals(labels.get(partition));
    }

    /** For an offset that is gone when it is to be read again. */
    void acceptGap(TopicPartition partition, long missing, long oldest, InvalidOffsetException failure) {
        if (settings.stopsWithoutOffset()) {
            throw failure;
        }
        warnOfGap(partition, missing, oldest);
    }

    /** Kafka's own reset would pass over deleted records in silence, and one to the latest over those that are left too. */
    void reset(InvalidOffsetException failure) {
        if (settings.stopsWithoutOffset()) {
            throw failure;
        }
        if (!(failure instanceof OffsetOutOfRangeException gap)) {
            // They stay paused until they have their real start. The newer protocol may report one that has it by now.
            failure.partitions().stream()
                    .filter(partition -> !labels.containsKey(partition))
                    .forEach(partition -> startAt(partition, FIRST_OFFSET));
            return;
        }
        try {
            consumer.beginningOffsets(gap.partitions(), KafkaSettings.CALL_TIMEOUT)
                    .forEach((partition, oldest) -> {
                        warnOfGap(partition, gap.offsetOutOfRangePartitions().getOrDefault(partition, 0L), oldest);
                        startAt(partition, new OffsetAndMetadata(oldest));
                    });
        } catch (TimeoutException e) {
            LOG.warn("The oldest offsets of {} are not known yet: {}", failure.partitions(), e.getMessage());
        }
    }

    /** The offsets are asked for first: a topic that is made anew between the two calls then shows as such. */
    private void startUnchecked() {
        try {
            Map<TopicPartition, OffsetAndMetadata> first = firstStart.offsets();
            if (unchecked.isEmpty() || (offline.containsAll(unchecked) && !isDueSince(foundOfflineAt))) {
                return;
            }
            Map<TopicPartition, OffsetAndMetadata> committed =
                    consumer.committed(Set.copyOf(unchecked), KafkaSettings.CALL_TIMEOUT);
            Map<TopicPartition, String> present = labelsOf(unchecked);
            Set<String> remade = remadeAmong(present);
            Map<TopicPartition, OffsetAndMetadata> withoutEpoch = new HashMap<>();
            Map<TopicPartition, OffsetAndMetadata> times = new HashMap<>();
            present.forEach((partition, label) -> {
                OffsetAndMetadata stored = committed.get(partition);
                OffsetAndMetadata offset = stored == null ? null : fromStored(stored);
                OffsetAndMetadata start = first.get(partition);
                if (offset == null ? remade.contains(partition.topic()) : isOfOtherTopic(offset, label)) {
                    checked(partition, label);
                    startAnew(partition);
                } else if (offset == null && start != null && FirstStart.isTime(start)) {
                    times.put(partition, start);
                } else if (offset == null) {
                    checked(partition, label);
                    startWithoutOffset(partition, label, start);
                } else if (offset.leaderEpoch().isEmpty() && offset.offset() > 0) {
                    withoutEpoch.put(partition, offset);
                } else {
                    checked(partition, label);
                    resume(partition, Objects.requireNonNull(stored));
                }
            });
            if (!times.isEmpty()) {
                startAtTimes(times, present);
            }
            if (!withoutEpoch.isEmpty()) {
                // As after a tool's reset. The present leader's epoch vouches for all that is before its end.
                ends.of(withoutEpoch.keySet()).forEach((partition, end) -> {
                    checked(partition, Objects.requireNonNull(present.get(partition)));
                    long offset =
                            Objects.requireNonNull(withoutEpoch.get(partition)).offset();
                    startAt(partition, new OffsetAndMetadata(offset, end.leaderEpoch(), ""));
                });
            }
        } catch (TimeoutException e) {
            LOG.warn("The group's offsets are not known yet: {}", e.getMessage());
        }
    }

    private void startAtTimes(Map<TopicPartition, OffsetAndMetadata> times, Map<TopicPartition, String> present) {
        offline.addAll(times.keySet());
        firstStart.ofLatecomers(times).forEach((partition, offset) -> {
            checked(partition, Objects.requireNonNull(present.get(partition)));
            startAt(partition, offset);
        });
        foundOfflineAt = clock.instant();
    }

    private void checked(TopicPartition partition, String label) {
        labels.put(partition, label);
        unchecked.remove(partition);
        offline.remove(partition);
    }

    /** And not of a tool that resets groups. */
    static boolean isOfASource(OffsetAndMetadata committed) {
        return committed.metadata().startsWith(ID_PREFIX);
    }

    private static boolean isOfOtherTopic(OffsetAndMetadata committed, String label) {
        return isOfASource(committed) && !committed.metadata().equals(label);
    }

    private Set<String> remadeAmong(Map<TopicPartition, String> present) {
        Map<String, String> byTopic = new HashMap<>();
        present.forEach((partition, label) -> byTopic.put(partition.topic(), label));
        return byTopic.isEmpty() ? Set.of() : seen.remadeAmong(byTopic);
    }

    private void startWithoutOffset(TopicPartition partition, String label, @Nullable OffsetAndMetadata first) {
        if (settings.stopsWithoutOffset()) {
            throw new NoOffsetForPartitionException(partition);
        }
        OffsetAndMetadata offset = first == null ? FIRST_OFFSET : fromStored(first);
        startAt(partition, isOfOtherTopic(offset, label) ? FIRST_OFFSET : offset);
    }

    private Map<TopicPartition, String> labelsOf(Set<TopicPartition> partitions) {
        Map<String, String> ids =
                topicIds.of(partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()));
        return partitions.stream()
                .filter(partition -> ids.containsKey(partition.topic()))
                .collect(Collectors.toMap(partition -> partition, partition -> ID_PREFIX + ids.get(partition.topic())));
    }

    /** Says whether the topic is another than before. */
    private boolean relabel(TopicPartition partition, String label) {
        boolean isAnother = !label.equals(labels.put(partition, label));
        if (isAnother) {
            startAnew(partition);
        }
        return isAnother;
    }

    private void startAnew(TopicPartition partition) {
        if (settings.stopsWithoutOffset()) {
            throw new KafkaException(partition + " was made anew, so the group's offset is not in it");
        }
        LOG.warn("{} was made anew. Reading it from its start", partition);
        startAt(partition, FIRST_OFFSET);
    }

    private void startAt(TopicPartition partition, OffsetAndMetadata offset) {
        startAt(partition, offset, Map.of());
    }

    private void startAt(TopicPartition partition, OffsetAndMetadata offset, Map<String, Long> behind) {
        if (Membership.ifAssigned(() -> seek(partition, offset)) && labels.containsKey(partition)) {
            starts.put(partition, new Start(Objects.requireNonNull(reached.get(partition)), behind));
        }
    }

    private void seek(TopicPartition partition, OffsetAndMetadata offset) {
        consumer.seek(partition, offset);
        reached.remove(partition);
        epochs.forget(partition);
        reach(partition, offset.offset(), offset.leaderEpoch());
    }

    private static void warnOfGap(TopicPartition partition, long next, long oldest) {
        if (next == 0) {
            LOG.warn(
                    "Events were lost, unless they were read earlier: Kafka deleted offsets 0 to {} of {}, and the group has no offset past them",
                    oldest - 1,
                    partition);
        } else if (next < oldest) {
            LOG.warn(
                    "Events were lost: Kafka deleted offsets {} to {} of {} before they were read",
                    next,
                    oldest - 1,
                    partition);
        } else {
            LOG.warn("{} was cut short or made anew, and has no offset {}. Reading it from its start", partition, next);
        }
    }
}
