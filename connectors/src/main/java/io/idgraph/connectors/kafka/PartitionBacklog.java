package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What is unfinished of one partition, by tenant: the records that await their results, and where a tenant's records begin
 * that were left in Kafka for want of room. Such a tenant is <em>behind</em>, and only {@link #catchUp} passes on more of it.
 */
final class PartitionBacklog {
    private record Sent<T>(ConsumerRecord<byte[], byte[]> record, long bytes, CompletableFuture<T> result) {}

    interface Listener {
        /** Gives the writing of the record's copy, if it gets one: a dead letter, or one for the output topic. */
        @Nullable
        CompletableFuture<Void> answered(ConsumerRecord<byte[], byte[]> record, Result result);
    }

    private final Shares shares;
    private final Destination destination;
    private final ReadRecords read;
    private final Map<String, Deque<Sent<Result>>> sent = new HashMap<>();
    private final Map<String, Deque<Sent<Void>>> copies = new HashMap<>();
    private final Map<String, Long> behind = new HashMap<>();

    /** Every record before it has been offered. */
    private @Nullable OffsetAndMetadata head;

    PartitionBacklog(Shares shares, Destination destination, ReadRecords read) {
        this.shares = shares;
        this.destination = destination;
        this.read = read;
    }

    /** All before the offset is finished. */
    record Progress(OffsetAndMetadata offset, Bookmarks bookmarks) {}

    void offer(ConsumerRecord<byte[], byte[]> record) {
        if (read.contains(record)) {
            byte[] event = Framing.unwrap(record.value());
            String tenant = tenantOf(record, event);
            if (!behind.containsKey(tenant) && !trySend(tenant, record, event)) {
                behind.put(tenant, record.offset());
            }
        }
    }

    void readTo(OffsetAndMetadata next) {
        head = next;
    }

    void resumeFrom(Map<String, Long> bookmarks) {
        behind.putAll(bookmarks);
    }

    Map<String, Long> behind() {
        return Collections.unmodifiableMap(behind);
    }

    /** Takes all the records of a range of offsets, read again. Gives the tenants that were behind within it. */
    Set<String> catchUp(long from, long to, List<ConsumerRecord<byte[], byte[]>> records) {
        long headOffset = Objects.requireNonNull(head).offset();
        Set<String> within = new HashSet<>();
        behind.forEach((tenant, offset) -> {
            if (from <= offset && offset < to) {
                within.add(tenant);
            }
        });
        Set<String> withRoom = new HashSet<>(within);
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (read.contains(record) && record.offset() < headOffset && !withRoom.isEmpty()) {
                byte[] event = Framing.unwrap(record.value());
                String tenant = tenantOf(record, event);
                if (withRoom.contains(tenant)
                        && record.offset() >= behind.getOrDefault(tenant, to)
                        && !trySend(tenant, record, event)) {
                    withRoom.remove(tenant);
                    behind.put(tenant, record.offset());
                }
            }
        }
        withRoom.forEach(tenant -> behind.compute(tenant, (_, _) -> to < headOffset ? Long.valueOf(to) : null));
        return within;
    }

    /** For when Kafka no longer has this offset. */
    void goOnFromOldest(long missing, long oldest) {
        behind.replaceAll((_, offset) -> offset == missing || offset < oldest ? oldest : offset);
        behind.values()
                .removeIf(offset -> offset >= Objects.requireNonNull(head).offset());
    }

    /** Passes on the results that are next for their tenants. Throws a failure. */
    void takeFinished(Listener listener) {
        takeDone(sent, (tenant, done) -> {
            CompletableFuture<Void> copy =
                    listener.answered(done.record(), done.result().join());
            if (copy == null) {
                shares.release(tenant, done.bytes());
            } else {
                copies.computeIfAbsent(tenant, _ -> new ArrayDeque<>())
                        .add(new Sent<>(done.record(), done.bytes(), copy));
            }
        });
        takeDone(copies, (tenant, done) -> shares.release(tenant, done.bytes()));
    }

    private static <T> void takeDone(Map<String, Deque<Sent<T>>> lines, BiConsumer<String, Sent<T>> action) {
        lines.forEach((tenant, line) -> {
            while (!line.isEmpty() && line.getFirst().result().isDone()) {
                requireSuccess(line.getFirst().result());
                action.accept(tenant, line.removeFirst());
            }
        });
        lines.values().removeIf(Deque::isEmpty);
    }

    boolean awaitsNothing() {
        return sent.isEmpty() && copies.isEmpty();
    }

    /** Null until something has been read. */
    @Nullable
    Progress progress() {
        if (head == null) {
            return null;
        }
        Map<String, Long> firsts = firstUnfinished();
        long ahead = firsts.entrySet().stream()
                .filter(first -> !waits(first.getKey()))
                .mapToLong(Map.Entry::getValue)
                .reduce(head.offset(), Math::min);
        firsts.values().removeIf(first -> first >= ahead);
        long finished = firsts.values().stream().reduce(ahead, Math::min);
        // The head's epoch vouches for all before it.
        return new Progress(
                new OffsetAndMetadata(finished, head.leaderEpoch(), head.metadata()), new Bookmarks(ahead, firsts));
    }

    /** Gives each tenant that is behind or has stalled, and how many offsets its first unfinished record is from the head. */
    void forEachWaiting(ObjLongConsumer<String> action) {
        firstUnfinished().forEach((tenant, first) -> {
            if (head != null && waits(tenant)) {
                action.accept(tenant, head.offset() - first);
            }
        });
    }

    private boolean waits(String tenant) {
        return behind.containsKey(tenant) || shares.isStalled(tenant);
    }

    private Map<String, Long> firstUnfinished() {
        Map<String, Long> firsts = new HashMap<>(behind);
        for (var lines : List.of(sent, copies)) {
            lines.forEach((tenant, line) ->
                    firsts.merge(tenant, line.getFirst().record().offset(), Math::min));
        }
        return firsts;
    }

    private String tenantOf(ConsumerRecord<byte[], byte[]> record, byte @Nullable [] event) {
        return event == null ? Destination.NO_TENANT : destination.tenantOf(record, event);
    }

    private boolean trySend(String tenant, ConsumerRecord<byte[], byte[]> record, byte @Nullable [] event) {
        long bytes = Shares.bytesOf(record);
        if (!shares.tryTake(tenant, bytes)) {
            return false;
        }
        Result refusal = read.refusalOf(record);
        var result = event == null || refusal != null
                ? CompletableFuture.completedFuture(Objects.requireNonNullElse(refusal, Framing.NOT_JSON))
                : destination.add(tenant, record, event);
        sent.computeIfAbsent(tenant, _ -> new ArrayDeque<>()).add(new Sent<>(record, bytes, result));
        return true;
    }

    private static void requireSuccess(CompletableFuture<?> result) {
        if (result.state() == Future.State.FAILED && result.exceptionNow() instanceof RuntimeException e) {
            throw e;
        }
        result.join();
    }
}
