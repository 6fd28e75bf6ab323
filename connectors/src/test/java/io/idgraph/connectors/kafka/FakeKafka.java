package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** A consumer whose brokers keep their records, so that they can be read again. A fetch takes 4 MiB a partition. */
final class FakeKafka extends MockConsumer<byte[], byte[]> implements TopicIds {
    private static final int FETCH_BYTES = 4 << 20;

    final Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    int failedCommits;

    /** Runs once, just after the assignment is next read, as the newer protocol's own thread may. */
    Runnable meanwhile = () -> {};

    /** What the consumer's own settings say of a partition with no usable offset. */
    boolean resetsToLatest;

    /** The newer protocol reports these in the next poll, though they may have been given an offset since. */
    final Set<TopicPartition> hadNoOffset = new HashSet<>();

    /** These topics may be described, but neither read nor committed. */
    final Set<String> denied = new HashSet<>();

    /** No broker says where these end. */
    final Set<TopicPartition> leaderless = new HashSet<>();

    byte[] header = new byte[0];
    Headers moreHeaders = new RecordHeaders();
    /** How many times smaller the records travel than they are. */
    int compression = 1;

    int recordsPerPoll = Integer.MAX_VALUE;
    long bytesOfLargestFetch;
    boolean isFenced;
    boolean describesTopics = true;
    int descriptions;

    /** Each poll first runs the next of these. */
    final Queue<Runnable> inPolls = new ArrayDeque<>();

    /** Whether a poll's records are counted over all partitions, and the rest of each fetch is kept, as Kafka does. */
    boolean keepsFetches;

    /** What is left of each partition's fetch, oldest first. Only a poll in which it is not paused frees it. */
    final Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> kept = new LinkedHashMap<>();

    /** A poll also names the positions of these, with no epoch, as it does for a fetch that was answered with nothing. */
    final Set<TopicPartition> answeredEmpty = new HashSet<>();

    /** For each partition, the offset at which each leader epoch ended. */
    private final Map<TopicPartition, List<Long>> epochEnds = new HashMap<>();

    /** The newest leader epoch in any offset that the consumer has handled. It fetches from no leader of an older one. */
    private final Map<TopicPartition, Integer> epochsSeen = new HashMap<>();

    private final Map<TopicPartition, Integer> epochsOfPositions = new HashMap<>();
    private final List<TopicPartition> fetchOrder = new ArrayList<>();
    private final Map<TopicPartition, List<byte[]>> logs = new HashMap<>();
    private final Map<TopicPartition, Long> oldest = new HashMap<>();
    private final Map<String, String> ids = new HashMap<>();
    private int topicsMade;

    FakeKafka() {
        super("none");
    }

    TopicPartition create(String topic) {
        ids.put(topic, "id" + topicsMade++);
        return add(new TopicPartition(topic, 0));
    }

    TopicPartition add(TopicPartition partition) {
        logs.put(partition, new ArrayList<>());
        epochEnds.put(partition, new ArrayList<>());
        epochsSeen.remove(partition);
        fetchOrder.add(partition);
        return partition;
    }

    void delete(TopicPartition partition) {
        ids.remove(partition.topic());
        logs.remove(partition);
        offsets.remove(partition);
    }

    void produce(TopicPartition partition, int count, String value) {
        byte[] bytes = value.getBytes(UTF_8);
        for (int i = 0; i < count; i++) {
            logs.get(partition).add(bytes);
        }
    }

    void deleteBefore(TopicPartition partition, long offset) {
        oldest.put(partition, offset);
    }

    /** A new leader takes over, which has only the records before this offset. */
    void elect(TopicPartition partition, int end) {
        logs.get(partition).subList(end, logs.get(partition).size()).clear();
        epochEnds.get(partition).replaceAll(earlier -> Math.min(earlier, end));
        epochEnds.get(partition).add((long) end);
    }

    /** The first leader takes over again, with its own records from one offset to another. */
    void electFirstAgain(TopicPartition partition, int from, int end, String value) {
        elect(partition, from);
        produce(partition, end - from, value);
        epochEnds.get(partition).replaceAll(_ -> (long) end);
    }

    /** A second consumer of the same brokers, for one partition at a time. */
    MockConsumer<byte[], byte[]> rereader() {
        return new MockConsumer<>("none") {
            @Override
            public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
                TopicPartition partition = assignment().iterator().next();
                long from = position(partition);
                if (from < oldest.getOrDefault(partition, 0L)) {
                    throw new OffsetOutOfRangeException(Map.of(partition, from));
                }
                var records = recordsOf(partition, from, recordsPerPoll);
                var next = new OffsetAndMetadata(from + records.size());
                seek(partition, next);
                return new ConsumerRecords<>(Map.of(partition, records), Map.of(partition, next));
            }

            @Override
            public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> partitions) {
                return FakeKafka.this.beginningOffsets(partitions);
            }
        };
    }

    Set<String> topics() {
        return ids.keySet();
    }

    @Override
    public synchronized Map<String, List<PartitionInfo>> listTopics() {
        return logs.keySet().stream()
                .map(it -> new PartitionInfo(it.topic(), it.partition(), null, null, null))
                .collect(Collectors.groupingBy(PartitionInfo::topic));
    }

    long committed(TopicPartition partition) {
        return offsets.containsKey(partition) ? offsets.get(partition).offset() : -1;
    }

    /** As the classic protocol does, it first takes every partition away. */
    void rebalanceEagerly() {
        rebalance(List.of());
        rebalance(logs.keySet());
    }

    @Override
    public synchronized Set<TopicPartition> assignment() {
        Set<TopicPartition> assigned = Set.copyOf(super.assignment());
        Runnable once = meanwhile;
        meanwhile = () -> {};
        once.run();
        return assigned;
    }

    @Override
    public synchronized void seek(TopicPartition partition, long offset) {
        seek(partition, new OffsetAndMetadata(offset));
    }

    @Override
    public synchronized void seek(TopicPartition partition, OffsetAndMetadata offset) {
        super.seek(partition, offset);
        noteEpoch(partition, offset);
        epochsOfPositions.remove(partition);
        offset.leaderEpoch().ifPresent(epoch -> epochsOfPositions.put(partition, epoch));
    }

    @Override
    public Map<String, String> of(Set<String> topics) {
        descriptions++;
        return topics.stream()
                .filter(topic -> describesTopics && ids.containsKey(topic))
                .collect(Collectors.toMap(topic -> topic, ids::get));
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
        if (!inPolls.isEmpty()) {
            inPolls.remove().run();
        }
        requireMember();
        requireAccess(
                super.assignment().stream().filter(it -> !paused().contains(it)).toList());
        if (!hadNoOffset.isEmpty()) {
            var late = new NoOffsetForPartitionException(List.copyOf(hadNoOffset));
            hadNoOffset.clear();
            throw late;
        }
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
        Map<TopicPartition, OffsetAndMetadata> next = new HashMap<>();
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> ofKept = keepsFetches ? takeFromKept() : Map.of();
        for (TopicPartition partition : assignment()) {
            List<ConsumerRecord<byte[], byte[]>> fetched = keepsFetches || paused().contains(partition)
                    ? ofKept.getOrDefault(partition, List.of())
                    : fetch(partition, recordsPerPoll);
            if (!fetched.isEmpty()) {
                records.put(partition, fetched);
                var last = fetched.getLast();
                next.put(partition, new OffsetAndMetadata(last.offset() + 1, last.leaderEpoch(), ""));
            }
        }
        next.forEach(this::seek);
        answeredEmpty.forEach(it -> next.putIfAbsent(it, new OffsetAndMetadata(position(it))));
        return new ConsumerRecords<>(records, next);
    }

    @Override
    public synchronized long position(TopicPartition partition) {
        try {
            return super.position(partition);
        } catch (NoOffsetForPartitionException e) {
            if (offsets.containsKey(partition)) {
                return committed(partition);
            }
            return reset(partition, e);
        }
    }

    @Override
    public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> partitions) {
        return partitions.stream().collect(Collectors.toMap(it -> it, it -> oldest.getOrDefault(it, 0L)));
    }

    Map<TopicPartition, OffsetAndMetadata> ends(Set<TopicPartition> partitions) {
        return partitions.stream().filter(it -> !leaderless.contains(it)).collect(Collectors.toMap(it -> it, it -> {
            int end = logs.get(it).size();
            return new OffsetAndMetadata(end, epochAt(it, end), "");
        }));
    }

    /** A record's time is its offset, in seconds. */
    @Override
    public synchronized Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(Map<TopicPartition, Long> times) {
        Map<TopicPartition, OffsetAndTimestamp> found = new HashMap<>();
        times.forEach((it, millis) -> found.put(
                it,
                millis / 1000 < logs.get(it).size()
                        ? new OffsetAndTimestamp(millis / 1000, millis, epochAt(it, millis / 1000))
                        : null));
        return found;
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
        requireMember();
        offsets.forEach(this::noteEpoch);
        return Map.copyOf(offsets);
    }

    @Override
    public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> reached) {
        requireAccess(reached.keySet());
        if (!logs.keySet().containsAll(reached.keySet())) {
            failedCommits++;
            throw new TimeoutException("unknown topic");
        }
        reached.forEach(this::noteEpoch);
        offsets.putAll(reached);
    }

    private void noteEpoch(TopicPartition partition, OffsetAndMetadata offset) {
        offset.leaderEpoch().ifPresent(epoch -> epochsSeen.merge(partition, epoch, Math::max));
    }

    private long reset(TopicPartition partition, InvalidOffsetException failure) {
        if (!resetsToLatest) {
            throw failure;
        }
        seek(partition, logs.get(partition).size());
        return position(partition);
    }

    private Optional<Integer> epochAt(TopicPartition partition, long offset) {
        return Optional.of((int)
                epochEnds.get(partition).stream().filter(end -> end <= offset).count());
    }

    /** Kafka's check, which it leaves out for a position that has no epoch. */
    private void requireUncut(TopicPartition partition) {
        Integer epoch = epochsOfPositions.get(partition);
        List<Long> ends = epochEnds.get(partition);
        if (epoch != null && epoch < ends.size() && ends.get(epoch) < position(partition)) {
            throw new LogTruncationException(
                    Map.of(partition, position(partition)), Map.of(partition, new OffsetAndMetadata(ends.get(epoch))));
        }
    }

    private void requireAccess(Collection<TopicPartition> partitions) {
        Set<String> refused = partitions.stream()
                .map(TopicPartition::topic)
                .filter(denied::contains)
                .collect(Collectors.toSet());
        if (!refused.isEmpty()) {
            throw new TopicAuthorizationException(refused);
        }
    }

    private void requireMember() {
        if (isFenced) {
            throw new UnknownMemberIdException("fenced");
        }
    }

    private Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> takeFromKept() {
        kept.entrySet()
                .removeIf(rest -> !paused().contains(rest.getKey())
                        && rest.getValue().getFirst().offset() != position(rest.getKey()));
        if (paused().containsAll(kept.keySet())) {
            fetchForFour();
        }
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> taken = new HashMap<>();
        int room = recordsPerPoll;
        for (var rest : kept.entrySet()) {
            if (!paused().contains(rest.getKey())) {
                var first = rest.getValue()
                        .subList(0, Math.min(room, rest.getValue().size()));
                taken.put(rest.getKey(), List.copyOf(first));
                room -= first.size();
                first.clear();
            }
        }
        kept.values().removeIf(List::isEmpty);
        return taken;
    }

    private void fetchForFour() {
        List<TopicPartition> next = fetchOrder.stream()
                .filter(it ->
                        !paused().contains(it) && position(it) < logs.get(it).size())
                .limit(4)
                .toList();
        next.forEach(it -> kept.put(it, fetch(it, Integer.MAX_VALUE)));
        fetchOrder.removeAll(next);
        fetchOrder.addAll(next);
    }

    private List<ConsumerRecord<byte[], byte[]>> fetch(TopicPartition partition, int recordsMax) {
        if (epochsSeen.getOrDefault(partition, 0) > epochEnds.get(partition).size()) {
            return List.of();
        }
        requireUncut(partition);
        if (position(partition) < oldest.getOrDefault(partition, 0L)) {
            reset(partition, new OffsetOutOfRangeException(Map.of(partition, position(partition))));
        }
        return recordsOf(partition, position(partition), recordsMax);
    }

    private List<ConsumerRecord<byte[], byte[]>> recordsOf(TopicPartition partition, long from, int recordsMax) {
        List<byte[]> log = logs.getOrDefault(partition, List.of());
        List<ConsumerRecord<byte[], byte[]>> fetched = new ArrayList<>();
        for (int at = (int) from, bytes = 0;
                at < log.size() && bytes < FETCH_BYTES * compression && fetched.size() < recordsMax;
                at++) {
            fetched.add(new ConsumerRecord<>(
                    partition.topic(),
                    partition.partition(),
                    at,
                    -1,
                    TimestampType.NO_TIMESTAMP_TYPE,
                    -1,
                    -1,
                    null,
                    log.get(at),
                    new RecordHeaders(),
                    epochAt(partition, at)));
            fetched.getLast().headers().add("trace", header);
            moreHeaders.forEach(fetched.getLast().headers()::add);
            bytes += log.get(at).length + header.length;
            bytesOfLargestFetch = Math.max(bytesOfLargestFetch, bytes);
        }
        return fetched;
    }
}
