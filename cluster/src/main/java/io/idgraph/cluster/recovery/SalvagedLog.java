package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Leap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The stand-in of a {@link Salvage}, on the node that leads it. Its log begins with a leap, so no ID comes again. */
final class SalvagedLog {
    private final LeaderContext context;
    private final Shard shard;
    private final TenantRef standIn;
    private final long oldEnd;

    private long position;
    /** The identifiers of earlier sources have lower ages. */
    private long firstAgeOfSource;

    SalvagedLog(LeaderContext context, Shard shard, TenantRef standIn, long oldEnd) {
        this.context = context;
        this.shard = shard;
        this.standIn = standIn;
        this.oldEnd = oldEnd;
    }

    boolean isOf(Shard replica, TenantRef tenant) {
        return shard.equals(replica) && standIn.equals(tenant);
    }

    /** Whether it has just the entries that were confirmed to this writer. */
    CompletableFuture<Boolean> isAsLeft() {
        return LogReplay.progressOf(shard, standIn).thenApply(found -> found.position() == position && !found.isCopy());
    }

    void beginSource() {
        firstAgeOfSource = position == 0 ? 0 : home().rules().counts().identifiers();
    }

    List<Event> withoutEarlierSources(List<Event> events) {
        return events.stream()
                .filter(event -> event.identifiers().stream().noneMatch(this::isFromEarlierSource))
                .toList();
    }

    CompletableFuture<Void> append(Policy policy) {
        long last = position == 0
                ? Leap.firstPositionAfter(oldEnd, context.directory().roughMillis())
                : position + 1;
        return append(last, LogEntry.encode(policy, false));
    }

    CompletableFuture<Void> append(List<Event> events) {
        if (events.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        LogReplay.requireRoom(context.capacity(), shard, standIn);
        return append(position + events.size(), LogEntry.encode(EventBatch.of(events)));
    }

    private CompletableFuture<Void> append(long last, ByteWriter content) {
        return LogReplay.propose(shard, standIn, position, new HistoryRecord(standIn.id(), last, 1, content.reader()))
                .thenRun(() -> position = last);
    }

    private boolean isFromEarlierSource(Identifier identifier) {
        TenantReplica tenant = shard.knownTenant(standIn.id());
        Slice slice = tenant.slice().records();
        long[] handles = IntStream.range(0, slice.candidates(tenant.keys().identifier(identifier.packed())))
                .mapToLong(slice::candidate)
                .toArray();
        for (long handle : handles) {
            var reader = new ProfileReader();
            reader.look(home().rules().giantsOr(slice, handle), handle);
            Profile profile = reader.unpack(new Profile(tenant.keys()));
            int member = profile.members().indexOf(identifier);
            if (member != IdentifierList.ABSENT) {
                return profile.age(member) < firstAgeOfSource;
            }
        }
        return false;
    }

    private HomeReplica home() {
        return shard.knownTenant(standIn.id()).ownership().require();
    }
}
