package io.idgraph.cluster.gateway;

import io.idgraph.cluster.history.EffectiveLog;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Shows an erased value by its fingerprint in the later entries of a page of the log. Most are kept as they came. */
final class Concealment {
    /** Their identifiers are hashed in one turn of the loop. */
    private static final int EVENTS_PER_CALL = 2048;

    private final Keys keys;
    private final Map<Fingerprint, ErasureTombstone> floors = new HashMap<>();
    private final Set<Long> keysOfFloors = new HashSet<>();
    private final Function<ByteWriter, CompletableFuture<ByteReader>> home;
    private final Iterator<EventCursor> batches;
    private EventCursor event = new EventCursor();

    private Concealment(HomeRouter router, TenantEntry tenant, Feed feed, List<HistoryRecord> records, long deadline) {
        keys = new Keys(tenant.seed());
        home = asked -> router.toLeader(tenant, Method.FIND_FLOORS, (out, _) -> out.raw(asked.toBytes()), deadline);
        batches = records.stream()
                .flatMap(record -> feed == Feed.EFFECTIVE
                        ? EffectiveLog.rows(record).map(Effects.Row::event)
                        : Stream.ofNullable(LogEntry.eventsOf(record)).map(EventBatch::cursor))
                .iterator();
    }

    /** Must be asked after the records were read. */
    static CompletableFuture<Concealment> of(
            HomeRouter router, TenantEntry tenant, Feed feed, List<HistoryRecord> records, long deadline) {
        var concealment = new Concealment(router, tenant, feed, records, deadline);
        return records.isEmpty()
                ? CompletableFuture.completedFuture(concealment)
                : concealment.ask(new ByteWriter(), records.getLast().lastPosition());
    }

    LogEntry shown(LogEntry entry) {
        if (!(entry instanceof LogEntry.OfEvent(long position, Event saved, var origin, var notes))) {
            return entry;
        }
        int flags = Flags.asSent(saved.op(), saved.flags());
        if (floors.isEmpty() && flags == saved.flags()) {
            return entry;
        }
        List<Identifier> shown = saved.identifiers().stream()
                .map(identifier -> {
                    ErasureTombstone floor = keysOfFloors.contains(keys.identifier(identifier.packed()))
                            ? floors.get(Fingerprint.of(keys, identifier))
                            : null;
                    return floor != null && floor.conceals(position, saved)
                            ? floor.of().asIdentifier()
                            : identifier;
                })
                .toList();
        // People name a request after its subject.
        boolean hidesId = (saved.op() == Op.ERASE || saved.op() == Op.UNSUPPRESS) && !shown.equals(saved.identifiers());
        String id = hidesId
                ? Fingerprint.ofText(keys, Objects.requireNonNull(saved.id())).toString()
                : saved.id();
        return new LogEntry.OfEvent(
                position,
                new Event(saved.op(), id, saved.ts(), shown, flags, saved.ignoredTs(), saved.shown()),
                origin,
                notes);
    }

    private CompletableFuture<Concealment> ask(ByteWriter asked, long lastPosition) {
        return home.apply(asked).thenCompose(reply -> {
            long firstErasure = reply.varint();
            for (ErasureTombstone floor : reply.list(ErasureTombstone::read)) {
                floors.put(floor.of(), floor);
                keysOfFloors.add(floor.of().key());
            }
            ByteWriter next = firstErasure == 0 || firstErasure >= lastPosition ? new ByteWriter() : nextKeys();
            return next.size() == 0 ? CompletableFuture.completedFuture(this) : ask(next, lastPosition);
        });
    }

    private ByteWriter nextKeys() {
        ByteWriter next = new ByteWriter();
        for (int events = 0; events < EVENTS_PER_CALL || next.size() == 0; events++) {
            while (!event.next()) {
                if (!batches.hasNext()) {
                    return next;
                }
                event = batches.next();
            }
            for (int i = 0; i < event.identifierCount(); i++) {
                Mutations.writeKey(
                        next, keys.identifier(event.array(), event.identifierOffset(i), event.identifierLength(i)));
            }
        }
        return next;
    }
}
