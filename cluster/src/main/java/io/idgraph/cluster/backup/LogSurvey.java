package io.idgraph.cluster.backup;

import io.idgraph.cluster.archive.Sweep;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Asks the shards' leaders how far each tenant's log goes, and how much of it is in the archive. */
final class LogSurvey {
    private final BackupContext context;
    private final long cluster;
    private Map<Integer, Home> homes = Map.of();

    /**
     * One home's answer.
     *
     * @param gapThrough records up to here left the home before they were archived
     */
    record Home(int tenant, long position, long archivedThrough, long gapThrough) {
        static Home read(ByteReader in) {
            return new Home(in.smallVarint(), in.varint(), in.varint(), in.varint());
        }

        void writeTo(ByteWriter out) {
            out.varint(tenant).varint(position).varint(archivedThrough).varint(gapThrough);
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

    /** Never fails. */
    CompletableFuture<Void> refresh() {
        List<Integer> shards = context.catalog().tenants().stream()
                .map(TenantEntry::home)
                .distinct()
                .toList();
        Map<Integer, Home> found = new HashMap<>();
        return Sweep.over(
                        shards,
                        shards.size(),
                        shard ->
                                ask(shard).thenAccept(answer -> answer.forEach(home -> found.put(home.tenant(), home))))
                .thenRun(() -> homes = found);
    }

    private CompletableFuture<List<Home>> ask(int shard) {
        ByteWriter request = new ByteWriter().varint(shard).i64(cluster);
        return context.groups()
                .toLeader(shard, Method.SURVEY_LOGS, request, context.deadline())
                .thenApply(reply -> reply.list(Home::read))
                .exceptionally(Futures.fallingBackTo(List::of));
    }
}
