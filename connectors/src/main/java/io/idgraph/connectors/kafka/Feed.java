package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import io.idgraph.connectors.Tally;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a consumer's records on, and commits the offsets of those that are finished. It never waits for one tenant: the
 * records for which a tenant has no room stay in Kafka, for the {@link CatchUp}.
 */
final class Feed implements ConsumerRebalanceListener {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    private static final Duration IDLE_POLL = Duration.ofMillis(250);
    private static final Duration POLL_WITH_RESULTS_DUE = Duration.ofMillis(20);
    private static final Duration PROMPT_POLL = Duration.ofMillis(2);
    private static final long PROMPT_MILLIS = 50;
    private static final long COMMIT_MILLIS = 200;
    private static final int LAST_WAITS = 100;

    private final Consumer<byte[], byte[]> consumer;
    private final Positions positions;
    private final DeadLetters deadLetters;
    private final @Nullable StampedRecords output;
    private final DeniedTopics denied;
    private final Shares shares;
    private final Backlog backlog;
    private final CatchUp catchUp;
    private final Tally tally = new Tally();
    private final Set<String> reasonsLogged = new HashSet<>();

    /** Those whose topics the last poll could not confirm. They sit the next one out. */
    private final Set<TopicPartition> turnedAway = new HashSet<>();

    private final InstantSource clock;
    private final JoinedPolls polls;
    private long committedAt = -COMMIT_MILLIS;
    private long sentAt;
    private boolean storesBookmarks = true;

    /** @param rereader a consumer outside the group */
    Feed(
            Consumer<byte[], byte[]> consumer,
            Consumer<byte[], byte[]> rereader,
            Positions positions,
            Destination destination,
            DeadLetters deadLetters,
            @Nullable StampedRecords output,
            KafkaSettings settings,
            InstantSource clock) {
        this.clock = clock;
        this.denied = new DeniedTopics(settings, clock);
        this.consumer = consumer;
        this.positions = positions;
        this.deadLetters = deadLetters;
        this.output = output;
        polls = new JoinedPolls(settings.recordsPerPoll());
        shares = new Shares(destination.hasManyTenants());
        backlog = new Backlog(shares, destination, new ReadRecords(settings));
        catchUp = new CatchUp(rereader, positions, backlog, shares, settings.recordsPerPoll());
    }

    Tally tally() {
        return tally;
    }

    long heldBytes() {
        return shares.bytes();
    }

    /** See {@link Backlog#lagOfWaiting}. */
    Map<String, Long> lagOfWaiting() {
        return backlog.lagOfWaiting();
    }

    /** Says whether any offset moved. */
    boolean step() {
        asMember(positions::check);
        positions.takeStarts().forEach(backlog::start);
        shares.review(clock.millis());
        boolean isCatchingUp = !shares.isBusy() && catchUp.step(clock.millis());
        pauseThoseThatMustWait(!isCatchingUp && shares.isBusy());
        asMember(() -> pollAndSend(isCatchingUp ? Duration.ZERO : pollTimeout()));
        takeFinished();
        return Math.abs(clock.millis() - committedAt) >= COMMIT_MILLIS && commit();
    }

    /** Results are taken only between polls, which delays the records that others read from the output topic. */
    private Duration pollTimeout() {
        if (shares.bytes() == 0) {
            return IDLE_POLL;
        }
        return output != null && !shares.isBusy() && Math.abs(clock.millis() - sentAt) < PROMPT_MILLIS
                ? PROMPT_POLL
                : POLL_WITH_RESULTS_DUE;
    }

    /** Gives the records in hand two seconds, and commits. */
    void finish() {
        for (int i = 0; i < LAST_WAITS && shares.bytes() > 0; i++) {
            LockSupport.parkNanos(POLL_WITH_RESULTS_DUE.toNanos());
            takeFinished();
        }
        commit();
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

    private void pauseThoseThatMustWait(boolean all) {
        Set<TopicPartition> assigned = consumer.assignment();
        Set<TopicPartition> waiting = new HashSet<>(all ? assigned : turnedAway);
        turnedAway.clear();
        waiting.addAll(positions.unchecked());
        waiting.retainAll(assigned);
        assigned.stream().filter(denied::contains).forEach(waiting::add);
        Membership.forThoseAssigned(
                consumer.paused().stream().filter(it -> !waiting.contains(it)).toList(), consumer::resume);
        Membership.forThoseAssigned(waiting, consumer::pause);
    }

    private void pollAndSend(Duration timeout) {
        InvalidOffsetException invalid = null;
        try {
            polls.poll(consumer, timeout);
        } catch (InvalidOffsetException e) {
            invalid = e;
        } finally {
            // The consumer has moved past the earlier polls' records, even if a later poll has failed.
            send(polls.take());
        }
        if (invalid != null) {
            positions.reset(invalid);
        }
    }

    private void send(ConsumerRecords<byte[], byte[]> records) {
        Set<TopicPartition> confirmed = positions.confirm(records);
        for (TopicPartition partition : records.partitions()) {
            if (confirmed.contains(partition)) {
                sentAt = clock.millis();
                records.records(partition).forEach(backlog.of(partition)::offer);
                backlog.of(partition)
                        .readTo(positions.pass(
                                partition, records.records(partition).getLast()));
            } else {
                turnedAway.add(partition);
            }
        }
        // Offsets can advance without records, and an interceptor can pass on records without offsets.
        records.nextOffsets().forEach((partition, next) -> {
            if (!turnedAway.contains(partition)) {
                backlog.of(partition).readTo(positions.reach(partition, next.offset(), next.leaderEpoch()));
            }
        });
    }

    private void takeFinished() {
        backlog.takeFinished(this::finished);
        if (output != null) {
            output.send();
        }
    }

    private @Nullable CompletableFuture<Void> finished(ConsumerRecord<byte[], byte[]> record, Result result) {
        tally.add(result);
        result.ignored().forEach(value -> logFirst("value ignored as " + value.reason(), record, ""));
        if (result.isSaved()) {
            return output == null ? null : output.add(record, result);
        }
        logFirst("record refused as " + result.reason(), record, ": " + result.message());
        return deadLetters.add(record, result);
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
        committedAt = clock.millis();
        Map<TopicPartition, PartitionBacklog.Progress> reached = backlog.uncommitted();
        reached.keySet().removeIf(denied::contains);
        if (reached.isEmpty()) {
            return false;
        }
        Map<TopicPartition, OffsetAndMetadata> stored = new HashMap<>();
        reached.forEach((partition, progress) -> stored.put(
                partition,
                positions.toStored(partition, progress.offset(), storesBookmarks ? progress.bookmarks() : null)));
        try {
            asMember(() -> {
                consumer.commitSync(stored, KafkaSettings.CALL_TIMEOUT);
                backlog.committed(reached);
            });
        } catch (OffsetMetadataTooLarge e) {
            if (!storesBookmarks) {
                throw e;
            }
            storesBookmarks = false;
            LOG.warn(
                    "The brokers' offset.metadata.max.bytes is below 4096, so after a restart all tenants go back to the one furthest behind");
        } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
            LOG.warn("Offsets are not committed yet, so some events may be sent again: {}", e.getMessage());
        }
        return true;
    }
}
