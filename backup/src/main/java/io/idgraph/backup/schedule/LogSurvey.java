package io.idgraph.backup.schedule;

import io.idgraph.backup.archive.LogExtent;
import io.idgraph.backup.schedule.BackupMessages.SurveyLogs;
import io.idgraph.backup.schedule.BackupMessages.SurveyedLogs;
import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the shards' leaders how far each tenant's log goes, and how much of it is in the archive. */
final class LogSurvey {
    private final BackupContext context;
    private final long cluster;
    private final Map<Integer, Home> homes = new HashMap<>();
    private final SortedSet<Integer> withBars = new TreeSet<>();
    private LogExtent extent = LogExtent.UNKNOWN;
    private long begunMillis;

    /**
     * One tenant's log, which lies on its home and on the homes that it had before.
     *
     * @param gapThrough records up to here left a home before they were archived
     * @param unbrokenFrom the archive has the log from here to {@code archivedThrough}
     * @param purgeAwaited the erasures up to here wait for the archive to be pruned
     */
    record Home(
            long position,
            long gapThrough,
            long unbrokenFrom,
            long archivedThrough,
            long barsChangedAt,
            long purgeAwaited) {
        /** How far a restore from a snapshot at this position would get. */
        long reachFrom(long snapshot) {
            return snapshot < unbrokenFrom ? snapshot : Math.max(snapshot, archivedThrough);
        }
    }

    /**
     * What one shard knows of a tenant's log.
     *
     * @param position null unless the home is there now
     * @param arrivedAt the last position that another shard ordered
     */
    record Part(
            ArchiveMarks.Span span, @Nullable Long position, long arrivedAt, long barsChangedAt, long purgeAwaited) {
        static Part read(ByteReader in) {
            var span = new ArchiveMarks.Span(in.smallVarint(), in.varint(), in.varint());
            return new Part(span, in.optional(ByteReader::varint), in.varint(), in.varint(), in.varint());
        }

        void writeTo(ByteWriter out) {
            out.varint(span.tenant()).varint(span.from()).varint(span.through());
            out.optional(position, (number, item) -> item.varint(number)).varint(arrivedAt);
            out.varint(barsChangedAt).varint(purgeAwaited);
        }
    }

    LogSurvey(BackupContext context, long cluster) {
        this.context = context;
        this.cluster = cluster;
    }

    /** Null if it did not answer last time. */
    @Nullable
    Home homeOf(int tenant) {
        return homes.get(tenant);
    }

    long highestPosition() {
        return homes.values().stream().mapToLong(Home::position).max().orElse(0);
    }

    /** Those that have ever had a horizon or a floor. */
    List<Integer> tenantsWithBars() {
        return List.copyOf(withBars);
    }

    /** A shard that did not answer has its last count. */
    LogExtent extent() {
        return extent;
    }

    /** By the cluster's clock. The homes' positions are no older than this. */
    long begunMillis() {
        return begunMillis;
    }

    /** Never fails. */
    CompletableFuture<Void> refresh() {
        long now = context.directory().roughMillis();
        List<Integer> shards = context.directory().shards();
        Map<Integer, List<Part>> byTenant = new HashMap<>();
        SortedMap<Integer, Long> objects = new TreeMap<>(extent.objects());
        return Sweep.over(
                        shards,
                        shards.size(),
                        shard -> ask(shard, objects)
                                .thenAccept(parts -> parts.forEach(part -> byTenant.computeIfAbsent(
                                                part.span().tenant(), _ -> new ArrayList<>())
                                        .add(part))))
                .thenRun(() -> {
                    extent = new LogExtent(objects);
                    begunMillis = now;
                    homes.clear();
                    withBars.clear();
                    byTenant.forEach(this::join);
                });
    }

    private void join(int tenant, List<Part> parts) {
        for (Part home : parts) {
            if (home.position() != null) {
                long gap = 0;
                long through = 0;
                long throughElsewhere = 0;
                for (Part part : parts) {
                    gap = Math.max(gap, part.span().from());
                    through = Math.max(through, part.span().through());
                    throughElsewhere = Math.max(
                            throughElsewhere,
                            part.equals(home) ? 0 : part.span().through());
                }
                // The former home may have yet to archive its last records.
                long unbrokenFrom = Math.max(gap, throughElsewhere < home.arrivedAt() ? home.arrivedAt() : 0);
                homes.put(
                        tenant,
                        new Home(
                                home.position(),
                                gap,
                                unbrokenFrom,
                                through,
                                home.barsChangedAt(),
                                home.purgeAwaited()));
                if (home.barsChangedAt() > 0) {
                    withBars.add(tenant);
                }
            }
        }
    }

    private CompletableFuture<List<Part>> ask(int shard, Map<Integer, Long> objects) {
        ByteWriter request = new SurveyLogs(shard, cluster).encode();
        return context.groups()
                .toLeader(shard, Method.SURVEY_LOGS, request, context.deadline())
                .thenApply(SurveyedLogs::read)
                .thenApply(reply -> {
                    objects.put(shard, reply.objects());
                    return reply.parts();
                })
                .exceptionally(Futures.fallingBackTo(List::of));
    }
}
