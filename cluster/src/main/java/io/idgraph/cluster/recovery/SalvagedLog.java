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
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.rules.Waits;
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
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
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

    /** Empty unless the pair is linked. */
    OptionalLong markOfLink(Identifier one, Identifier other) {
        Profile profile = profileOf(one);
        if (profile == null || profile.members().indexOf(other) == IdentifierList.ABSENT) {
            return OptionalLong.empty();
        }
        int edge = profile.edges()
                .find(profile.members().indexOf(one), profile.members().indexOf(other));
        return edge == Edges.ABSENT
                ? OptionalLong.empty()
                : OptionalLong.of(profile.edges().mark(edge));
    }

    boolean isLinked(List<Identifier> pair) {
        return markOfLink(pair.getFirst(), pair.getLast()).isPresent();
    }

    boolean lacks(List<Identifier> pair) {
        return !isLinked(pair) && !recordOf(pair).isStored();
    }

    void forEachLink(Identifier end, ObjLongConsumer<Identifier> otherEndAndMark) {
        Profile profile = profileOf(end);
        if (profile == null) {
            return;
        }
        int member = profile.members().indexOf(end);
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(member); i++) {
            otherEndAndMark.accept(
                    profile.members().get(neighbours.neighbour(member, i)),
                    profile.edges().mark(neighbours.edge(member, i)));
        }
    }

    /** No limit on size holds a pair within one profile, so such a pair is retracted. It must not be linked. */
    Event holdOrRetract(Event link) {
        Identifier one = link.identifiers().getFirst();
        Identifier other = link.identifiers().getLast();
        Profile profile = profileOf(one);
        boolean wouldLink = profile != null && profile.members().indexOf(other) != IdentifierList.ABSENT;
        return wouldLink ? SalvagedEvents.inPlaceOfHold(link.ts(), link.identifiers()) : link;
    }

    /** Whether a policy with these weak types is sure to hold the pair. Only then can it reserve its ends, as it first did. */
    boolean meetsAWait(Event link, Policy policy) {
        List<Identifier> pair = link.identifiers();
        Profile one = profileOf(pair.getFirst());
        Profile other = profileOf(pair.getLast());
        var limits = new Limits(policy);
        return link.op() == Op.LINK
                && one != null
                && other != null
                && one.members().indexOf(pair.getLast()) == IdentifierList.ABSENT
                && !recordOf(pair).wasLinked()
                && pair.stream().anyMatch(end -> limits.isWeak(end.packed(), 0))
                && Waits.keepApart(one, other);
    }

    boolean isBlocked(Identifier identifier) {
        return home().rules().blocklist().isBlocked(identifier);
    }

    Keys keys() {
        return shard.knownTenant(standIn.id()).keys();
    }

    /** A link with an end that is to be blocked joins no two moments, and its cut keeps the other end waiting. */
    List<Event> withoutEarlierSources(List<Event> events, Predicate<Identifier> isToBeBlocked) {
        return events.stream()
                .filter(event -> event.identifiers().stream()
                        .allMatch(identifier -> positionOf(identifier) == NO_SOURCE || isToBeBlocked.test(identifier)))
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
