package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryBounds;
import io.idgraph.cluster.history.HistoryContext;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.history.LogWriter;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Effects;
import io.idgraph.replication.Attachment;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Records what a shard's tenants did: a {@link History} for each {@link Feed}. */
public final class Histories {
    /** A larger record would be read whole by every node on its way. */
    private static final int CHANGES_AT_ONCE_BYTES_MAX = 16 << 20;

    private final Map<Feed, History> feeds = new EnumMap<>(Feed.class);
    private final History changes;
    private final LogWriter log;
    private final Int2LongMap endsOfChanges = new Int2LongOpenHashMap();

    /** Earlier releases logged a batch only with its last piece, so their checkpoints may owe its first ones. */
    private final IntSet mayOweEvents = new IntOpenHashSet();

    private boolean isFromEarlierRelease;
    private long work;

    /** The function gives what each feed's chunks begin with. */
    Histories(HistoryContext context, Function<Feed, byte[]> labels) {
        for (Feed feed : Feed.values()) {
            feeds.put(feed, new History(context, feed, labels.apply(feed)));
        }
        changes = of(Feed.CHANGES);
        log = new LogWriter(of(Feed.LOG), of(Feed.EFFECTIVE));
    }

    public History of(Feed feed) {
        return Objects.requireNonNull(feeds.get(feed));
    }

    public HistoryBounds boundsOf(int tenant) {
        return new HistoryBounds(
                Math.max(of(Feed.LOG).droppedThrough(tenant), of(Feed.REPEATS).droppedThrough(tenant)) + 1,
                of(Feed.EFFECTIVE).droppedThrough(tenant) + 1,
                changes.droppedThrough(tenant) + 1);
    }

    /** No change here lies beyond this position. */
    public long endOfChanges(int tenant) {
        return Math.max(endsOfChanges.get(tenant), changes.droppedThrough(tenant));
    }

    /** The rules' work on all that has been recorded since the replica started. */
    long work() {
        return work;
    }

    void decided(int tenant, LogWriter.Home home, EventBatch batch, int firstEvent, Decided piece) {
        long lastPosition = piece.firstPosition() + piece.eventCount() - 1;
        work += piece.work();
        byte[] changed = piece.changes();
        if (changed.length > CHANGES_AT_ONCE_BYTES_MAX) {
            changes.dropThrough(tenant, lastPosition);
        } else if (changed.length > 0) {
            changes.append(new HistoryRecord(tenant, lastPosition, changed.length, new ByteReader(changed)));
            endsOfChanges.put(tenant, lastPosition);
        }
        if (piece.eventCount() < batch.count() && mayOweEvents.remove(tenant) && firstEvent > 0) {
            log.add(tenant, home, batch, 0, firstEvent, piece.firstPosition() - firstEvent, Effects.NONE);
            of(Feed.EFFECTIVE).dropThrough(tenant, piece.firstPosition() - 1);
        }
        log.add(tenant, home, batch, firstEvent, piece.eventCount(), piece.firstPosition(), piece.effects());
    }

    void policyChanged(int tenant, LogEntry.OfPolicy entry) {
        log.add(tenant, entry);
    }

    /** Keeps nothing of the tenant up to this position, and says whether its bytes are gone. Ask until they are. */
    boolean purge(int tenant, long position) {
        boolean isGone = true;
        for (History history : feeds.values()) {
            isGone &= history.purge(tenant, position);
        }
        return isGone;
    }

    boolean waitsForDisk() {
        for (History history : feeds.values()) {
            if (history.waitsForDisk()) {
                return true;
            }
        }
        return false;
    }

    List<Attachment> attachments() {
        return feeds.values().stream()
                .flatMap(history -> history.attachments().stream())
                .toList();
    }

    /** What the attachments lack. */
    Snapshot snapshot() {
        return Snapshots.concat(feeds.values().stream()
                .map(history -> Snapshots.of(history.chunk()))
                .toList());
    }

    /** An earlier release's log does not say which of its entries were effective. */
    void restoreFromEarlierRelease(Feed feed, ByteReader chunk) {
        isFromEarlierRelease = true;
        of(feed).restore(chunk);
    }

    /** After any restoring, and before the first entry. */
    void start() {
        changes.forEachEnd((tenant, end) -> endsOfChanges.mergeLong(tenant, end, Math::max));
        if (isFromEarlierRelease) {
            of(Feed.LOG).forEachEnd((tenant, end) -> {
                of(Feed.EFFECTIVE).dropThrough(tenant, end);
                mayOweEvents.add(tenant);
            });
        }
    }

    /** For a restored tenant, whose earlier history stayed behind. */
    void beginAt(int tenant, long position) {
        feeds.values().forEach(history -> history.dropThrough(tenant, position));
    }

    void close() {
        feeds.values().forEach(History::close);
    }
}
