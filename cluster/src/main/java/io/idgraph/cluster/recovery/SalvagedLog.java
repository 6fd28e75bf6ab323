package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Leap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The stand-in of a {@link Salvage}, on the node that leads it. Its log begins with a leap, so no ID comes again. */
final class SalvagedLog {
    private static final long NO_SOURCE = -1;

    private final LeaderContext context;
    private final Shard shard;
    private final TenantRef standIn;
    private final long oldEnd;

    /** The old position of each finished source of profiles, by the age that all its identifiers are below. */
    private final NavigableMap<Long, Long> sourcePositions = new TreeMap<>();

    private long position;
    private long endOfSources;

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

    void endSource(long oldPosition) {
        sourcePositions.putIfAbsent(home().rules().counts().identifiers(), oldPosition);
        endOfSources = position;
    }

    /** The old position as of which a finished source gave the identifier's profile, or {@link #NO_SOURCE}. */
    long positionOf(Identifier identifier) {
        Profile profile = profileOf(identifier);
        var source = profile == null
                ? null
                : sourcePositions.higherEntry(
                        (long) profile.age(profile.members().indexOf(identifier)));
        return source == null ? NO_SOURCE : source.getValue();
    }

    /** {@link Marks#NONE} if that is not known. */
    long lastSeen(Identifier identifier) {
        Profile profile = profileOf(identifier);
        return profile == null || !profile.hasSeen()
                ? Marks.NONE
                : profile.seen(profile.members().indexOf(identifier));
    }

    boolean hasSourceBefore(long oldPosition) {
        return sourcePositions.values().stream().anyMatch(source -> source < oldPosition);
    }

    /** Of a pair that is not linked. */
    PairRecord recordOf(List<Identifier> pair) {
        byte[] one = pair.getFirst().packed();
        byte[] other = pair.getLast().packed();
        long key = keys().pair(keys().identifier(one), keys().identifier(other));
        byte[] value = records().pair(key, PairRecord.name(one, 0, other, 0));
        return value == null ? PairRecord.NEVER_SEEN : PairRecord.of(value);
    }

    boolean isRetractedInPlaceOfHold(List<Identifier> pair) {
        PairRecord record = recordOf(pair);
        if (!record.isStored() || record.isHeld()) {
            return false;
        }
        EventCursor retraction = EventBatch.of(List.of(SalvagedEvents.inPlaceOfHold(record.mark(), pair)))
                .cursor();
        return retraction.next() && records().hasOp(Rules.opHash(keys(), retraction));
    }

    boolean isLinked(List<Identifier> pair) {
        return markOfLink(pair).isPresent();
    }

    OptionalLong markOfLink(List<Identifier> pair) {
        Profile profile = profileOf(pair.getFirst());
        int other = profile == null ? IdentifierList.ABSENT : profile.members().indexOf(pair.getLast());
        if (profile == null || other == IdentifierList.ABSENT) {
            return OptionalLong.empty();
        }
        int edge = profile.edges().find(profile.members().indexOf(pair.getFirst()), other);
        return edge == Edges.ABSENT
                ? OptionalLong.empty()
                : OptionalLong.of(profile.edges().mark(edge));
    }

    /** Whether the identifier's profile came from a source as of this position, and has had the same members since. */
    boolean isAsGiven(Identifier identifier, long oldPosition) {
        Profile profile = profileOf(identifier);
        return profile != null && profile.version() <= endOfSources && positionOf(identifier) == oldPosition;
    }

    boolean hasSourceOf(Identifier identifier) {
        return positionOf(identifier) != NO_SOURCE;
    }

    boolean isBlocked(Identifier identifier) {
        return home().rules().blocklist().isBlocked(identifier);
    }

    Keys keys() {
        return shard.knownTenant(standIn.id()).keys();
    }

    long position() {
        return position;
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

    @Nullable
    Profile profileOf(Identifier identifier) {
        Slice slice = records();
        long[] handles = IntStream.range(0, slice.candidates(keys().identifier(identifier.packed())))
                .mapToLong(slice::candidate)
                .toArray();
        for (long handle : handles) {
            var reader = new ProfileReader();
            reader.look(home().rules().giantsOr(slice, handle), handle);
            Profile profile = reader.unpack(new Profile(keys()));
            if (profile.members().indexOf(identifier) != IdentifierList.ABSENT) {
                return profile;
            }
        }
        return null;
    }

    private Slice records() {
        return shard.knownTenant(standIn.id()).slice().records();
    }

    private HomeReplica home() {
        return shard.knownTenant(standIn.id()).ownership().require();
    }
}
