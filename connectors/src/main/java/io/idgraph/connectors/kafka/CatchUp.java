package io.idgraph.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads partitions again, with a consumer outside the group, for the tenants that are behind and have room. They take
 * turns, and each read also serves all others that are behind in the same place.
 */
final class CatchUp {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

    /** The group's consumer waits meanwhile. */
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(5);

    private static final int READS_PER_TURN = 8;
    private static final long FRUITLESS_TURN_MILLIS = 2_000;

    private final Consumer<byte[], byte[]> reader;
    private final Positions positions;
    private final Backlog backlog;
    private final Shares shares;
    private final JoinedPolls polls;
    private Map<Lane, Long> lastTurns = new HashMap<>();
    private @Nullable Lane lane;
    private long turns;
    private int readsLeft;
    private long movedAt;

    /** Where the reader is in the lane's partition. */
    private long position;

    private record Lane(TopicPartition partition, String tenant) {}

    CatchUp(Consumer<byte[], byte[]> reader, Positions positions, Backlog backlog, Shares shares, int recordsPerPoll) {
        this.reader = reader;
        this.positions = positions;
        this.backlog = backlog;
        this.shares = shares;
        polls = new JoinedPolls(recordsPerPoll);
    }

    /** Says whether any tenant wanted records. */
    boolean step(long now) {
        if (lane == null
                || offsetOf(lane) != position
                || readsLeft == 0
                || !shares.isHalfEmpty(lane.tenant)
                || Math.abs(now - movedAt) > FRUITLESS_TURN_MILLIS) {
            beginTurn(now);
        }
        Lane reading = lane;
        if (reading == null) {
            return false;
        }
        try {
            read(reading.partition, now);
        } catch (InvalidOffsetException e) {
            goOnFromOldest(reading.partition, e);
            lane = null;
        } catch (TopicAuthorizationException e) {
            // The group's consumer meets it too, and decides.
            lane = null;
        }
        return lane != null;
    }

    private void beginTurn(long now) {
        Map<Lane, Long> all = new HashMap<>();
        backlog.byPartition()
                .forEach((partition, unfinished) -> unfinished.behind().keySet().forEach(tenant -> {
                    var each = new Lane(partition, tenant);
                    all.put(each, lastTurns.getOrDefault(each, turns));
                }));
        lastTurns = all;
        lane = all.entrySet().stream()
                .filter(each -> shares.isHalfEmpty(each.getKey().tenant))
                .min(Map.Entry.<Lane, Long>comparingByValue().thenComparingLong(each -> offsetOf(each.getKey())))
                .map(Map.Entry::getKey)
                .orElse(null);
        if (lane != null) {
            lastTurns.put(lane, ++turns);
            readsLeft = READS_PER_TURN;
            movedAt = now;
            position = offsetOf(lane);
            // With one partition at a time, the consumer keeps one fetch.
            reader.assign(List.of(lane.partition));
            reader.seek(lane.partition, positions.earlier(lane.partition, position));
        }
    }

    private void read(TopicPartition partition, long now) {
        ConsumerRecords<byte[], byte[]> records;
        try {
            polls.poll(reader, POLL_TIMEOUT);
        } finally {
            records = polls.take();
        }
        List<ConsumerRecord<byte[], byte[]>> read = records.records(partition);
        OffsetAndMetadata next = records.nextOffsets().get(partition);
        long end = Math.max(
                next == null ? position : next.offset(),
                read.isEmpty() ? position : read.getLast().offset() + 1);
        if (end == position) {
            return;
        }
        if (!positions.isSameTopic(partition)) {
            lane = null;
            return;
        }
        backlog.of(partition)
                .catchUp(position, end, read)
                .forEach(tenant -> lastTurns.put(new Lane(partition, tenant), turns));
        position = end;
        movedAt = now;
        readsLeft--;
    }

    private void goOnFromOldest(TopicPartition partition, InvalidOffsetException failure) {
        try {
            reader.beginningOffsets(List.of(partition), KafkaSettings.CALL_TIMEOUT)
                    .values()
                    .forEach(oldest -> {
                        positions.acceptGap(partition, position, oldest, failure);
                        backlog.of(partition).goOnFromOldest(position, oldest);
                    });
        } catch (TimeoutException e) {
            LOG.warn("The oldest offset of {} is not known yet: {}", partition, e.getMessage());
        }
    }

    /** -1 unless it is behind. */
    private long offsetOf(Lane wanted) {
        PartitionBacklog unfinished = backlog.byPartition().get(wanted.partition);
        return unfinished == null ? -1 : unfinished.behind().getOrDefault(wanted.tenant, -1L);
    }
}
