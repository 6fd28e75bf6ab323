package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import io.idgraph.connectors.Tally;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a consumer's records on, a run of polls at a time, and commits the offsets of those that are finished. */
final class Feed implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(250);

    /** How long a step's results are awaited. Later ones hold back their partition's offset, but no other tenant. */
    private static final long PATIENCE_MILLIS = 2_000;

    private static final long PATIENCE_WITH_BACKLOG_MILLIS = 50;

    /** Polls that are set small can all be full though the records only trickle in. */
    private static final Duration RUN_OF_SMALL_POLLS_MAX = Duration.ofMillis(200);

    private final Consumer<byte[], byte[]> consumer;
    private final Positions positions;
    private final Destination destination;
    private final DeadLetters deadLetters;
    private final DeniedTopics denied;
    private final Backlog backlog = new Backlog();
    private final Tally tally = new Tally();
    private final Set<String> reasonsLogged = new HashSet<>();
    /** Those of which the last poll could not pass on even one record. They sit the next one out. */
    private final Set<TopicPartition> turnedAway = new HashSet<>();

    private final int recordsPerPoll;
    private final InstantSource clock;
    private final UnfinishedFetches unfinished = new UnfinishedFetches();
    private final JoinedPolls polls = new JoinedPolls();

    Feed(
            Consumer<byte[], byte[]> consumer,
            Positions positions,
            Destination destination,
            DeadLetters deadLetters,
            DeniedTopics denied,
            int recordsPerPoll,
            InstantSource clock) {
        this.clock = clock;
        this.denied = denied;
        this.recordsPerPoll = recordsPerPoll;
        this.consumer = consumer;
        this.positions = positions;
        this.destination = destination;
        this.deadLetters = deadLetters;
    }

    Tally tally() {
        return tally;
    }

    /** Says whether any offset moved. */
    boolean step() {
        long patience = backlog.isEmpty() ? PATIENCE_MILLIS : PATIENCE_WITH_BACKLOG_MILLIS;
        List<CompletableFuture<Result>> results = new ArrayList<>();
        Instant began = clock.instant();
        int before;
        do {
            before = results.size();
            asMember(positions::check);
            positions.takeStarts().forEach(backlog::readTo);
            pauseThoseThatMustWait();
            asMember(() -> pollAndSend(results));
        } while (goesOnAfter(results.subList(before, results.size()), began) && !backlog.isLong());
        CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, patience, TimeUnit.MILLISECONDS)
                .join();
        backlog.takeFinished(this::finished);
        deadLetters.confirm();
        return commit();
    }

    /** To wait for the results of each small poll would keep the rest of its fetch, and all other partitions, waiting. */
    private boolean goesOnAfter(List<CompletableFuture<Result>> ofPoll, Instant began) {
        return ofPoll.size() >= KafkaSettings.RECORDS_PER_POLL
                || (ofPoll.size() >= recordsPerPoll
                        && !ofPoll.stream().allMatch(CompletableFuture::isDone)
                        && Duration.between(began, clock.instant()).abs().compareTo(RUN_OF_SMALL_POLLS_MAX) < 0);
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        positions.assigned(partitions);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        polls.revoke(partitions);
        backlog.revoke(partitions);
        positions.revoked(partitions);
    }

    /** The next poll joins the group again, or goes on without a topic that was denied. */
    private void asMember(Runnable call) {
        try {
            call.run();
        } catch (TopicAuthorizationException e) {
            denied.note(e, consumer.assignment());
        } catch (KafkaException e) {
            if (!Membership.isLost(e)) {
                throw e;
            }
            LOG.warn("The group has dropped this source, which joins again: {}", e.getMessage());
        }
    }

    private void pauseThoseThatMustWait() {
        Set<TopicPartition> waiting = new HashSet<>(backlog.partitionsToPause());
        waiting.addAll(turnedAway);
        turnedAway.clear();
        waiting.removeIf(partition -> unfinished.contains(partition) && !backlog.isAmongLongest(partition));
        waiting.addAll(positions.unchecked());
        Set<TopicPartition> assigned = consumer.assignment();
        waiting.retainAll(assigned);
        assigned.stream().filter(denied::contains).forEach(waiting::add);
        Membership.forThoseAssigned(
                consumer.paused().stream().filter(it -> !waiting.contains(it)).toList(), consumer::resume);
        Membership.forThoseAssigned(waiting, consumer::pause);
    }

    private void pollAndSend(List<CompletableFuture<Result>> results) {
        ConsumerRecords<byte[], byte[]> last = ConsumerRecords.empty();
        InvalidOffsetException invalid = null;
        try {
            last = consumer.poll(POLL_TIMEOUT);
            while (polls.add(last)) {
                last = consumer.poll(Duration.ZERO);
            }
        } catch (InvalidOffsetException e) {
            invalid = e;
        } finally {
            // The consumer has moved past the earlier polls' records, even if a later poll has failed.
            send(polls.take(), last.count() >= recordsPerPoll ? last.partitions() : Set.of(), results);
        }
        if (invalid != null) {
            positions.reset(invalid);
        }
    }

    private void send(
            ConsumerRecords<byte[], byte[]> records,
            Set<TopicPartition> ofFullPoll,
            List<CompletableFuture<Result>> results) {
        int partitions = consumer.assignment().size();
        // Offsets can advance without records, and an interceptor can pass on records without offsets.
        Map<TopicPartition, OffsetAndMetadata> nextOffsets = records.nextOffsets();
        Set<TopicPartition> cutShort = new HashSet<>();
        Set<TopicPartition> confirmed = positions.confirm(records);
        for (TopicPartition partition : records.partitions()) {
            if (!confirmed.contains(partition)) {
                turnedAway.add(partition);
                cutShort.add(partition);
            } else if (!send(partition, records.records(partition), partitions, results)) {
                cutShort.add(partition);
            }
        }
        unfinished.afterPoll(ofFullPoll, cutShort);
        nextOffsets.forEach((partition, next) -> {
            if (!cutShort.contains(partition)) {
                backlog.readTo(partition, positions.reach(partition, next.offset(), next.leaderEpoch()));
            }
        });
    }

    /** Says whether there was room for all. The rest are fetched again. */
    private boolean send(
            TopicPartition partition,
            List<ConsumerRecord<byte[], byte[]>> records,
            int partitions,
            List<CompletableFuture<Result>> results) {
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.value() == null) {
                // A compacted topic's tombstone, not an event.
                backlog.readTo(partition, positions.pass(partition, record));
            } else if (backlog.hasRoom(partition, record, partitions)) {
                byte[] event = Framing.unwrap(record.value());
                results.add(
                        event == null
                                ? CompletableFuture.completedFuture(Framing.NOT_JSON)
                                : destination.add(record, event));
                backlog.add(partition, record, results.getLast(), positions.pass(partition, record));
            } else {
                positions.goBackFor(partition, record);
                if (record.offset() == records.getFirst().offset()) {
                    turnedAway.add(partition);
                }
                return false;
            }
        }
        return true;
    }

    private void finished(ConsumerRecord<byte[], byte[]> record, Result result) {
        tally.add(result);
        if (!result.isSaved()) {
            deadLetters.add(record, result);
            logFirst("record refused as " + result.reason(), record, ": " + result.message());
        }
        result.ignored().forEach(value -> logFirst("value ignored as " + value.reason(), record, ""));
    }

    private void logFirst(String what, ConsumerRecord<byte[], byte[]> record, String detail) {
        if (reasonsLogged.add(what)) {
            LOG.warn(
                    "The first {} is at offset {} of {}-{}{}",
                    what,
                    record.offset(),
                    record.topic(),
                    record.partition(),
                    detail);
        }
    }

    /** It names its offsets: the consumer's own positions are past what waits, even in a partition just revoked. */
    private boolean commit() {
        Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>(backlog.uncommitted());
        reached.keySet().removeIf(denied::contains);
        reached.replaceAll((_, offset) -> Positions.toStored(offset));
        if (reached.isEmpty()) {
            return false;
        }
        try {
            asMember(() -> {
                consumer.commitSync(reached, KafkaSettings.CALL_TIMEOUT);
                backlog.committed(reached.keySet());
            });
        } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
            LOG.warn("Offsets are not committed yet, so some events may be sent again: {}", e.getMessage());
        }
        return true;
    }
}
