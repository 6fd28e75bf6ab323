package io.idgraph.cluster.gateway;

import io.idgraph.cluster.request.MixedBatch;
import io.idgraph.cluster.request.RequestIds;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Beat;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gets batches to their tenants' homes. A tenant's small batches of one beat are joined, and those of one-shard tenants
 * share a {@link MixedBatch} for each shard.
 */
final class EventSender {
    /** Above this a batch's own call costs little beside it, and its tenant's queue keeps it from delaying others. */
    private static final int PART_BYTES_MAX = 16 << 10;

    private static final int MIXED_BYTES_WANTED = 256 << 10;
    private static final int TIME_SHARED_ONE_IN = 8;
    private static final MixedBatch.Fate[] FATES = MixedBatch.Fate.values();

    private final Loop loop;
    private final Beat beat;
    private final HomeRouter router;
    private final Descriptions descriptions;
    private final GroupCalls groups;
    private final RequestIds idsByTenant;
    private final RequestIds idsByShard;
    private final Int2ObjectMap<Gathering> byTenant = new Int2ObjectLinkedOpenHashMap<>();
    private boolean isSendDue;

    EventSender(
            Loop loop,
            Beat beat,
            HomeRouter router,
            Descriptions descriptions,
            GroupCalls groups,
            RequestIds idsByTenant,
            RequestIds idsByShard) {
        this.loop = loop;
        this.beat = beat;
        this.router = router;
        this.descriptions = descriptions;
        this.groups = groups;
        this.idsByTenant = idsByTenant;
        this.idsByShard = idsByShard;
    }

    CompletableFuture<Outcomes> send(TenantEntry tenant, String spelling, EventBatch batch, long deadline) {
        var write = new Outgoing(tenant, spelling, batch, deadline, new CompletableFuture<>());
        beat.countWrites(1);
        // Retractions go alone, since their tenant's queue puts them first.
        if (batch.hasLinks() && batch.byteSize() <= PART_BYTES_MAX) {
            gather(write);
        } else {
            sendAlone(write);
        }
        return write.result;
    }

    private void gather(Outgoing write) {
        if (!isSendDue) {
            isSendDue = true;
            beat.at(Beat.Step.GATHER, this::sendGathered);
        }
        Gathering earlier = byTenant.computeIfAbsent(write.tenant.id(), _ -> new Gathering());
        boolean fits = earlier.bytes + write.batch.byteSize() <= PART_BYTES_MAX && isDueAlike(earlier, write);
        if (!earlier.writes.isEmpty()
                && !(fits && earlier.writes.getFirst().spelling.equals(write.spelling))) {
            sendAlone(joined(earlier.take()));
        }
        earlier.add(write);
    }

    private void sendGathered() {
        isSendDue = false;
        List<Gathering> due = List.copyOf(byTenant.values());
        byTenant.clear();
        Int2ObjectMap<Gathering> byShard = new Int2ObjectLinkedOpenHashMap<>();
        for (Gathering ofTenant : due) {
            Outgoing write = joined(ofTenant.writes);
            if (!write.tenant.isMeantToBeWhole()) {
                sendAlone(write);
                continue;
            }
            int shard = router.lastKnown(write.tenant).shard();
            Gathering forShard = byShard.computeIfAbsent(shard, _ -> new Gathering());
            if (forShard.bytes >= MIXED_BYTES_WANTED || !isDueAlike(forShard, write)) {
                sendMixed(shard, forShard.take());
            }
            forShard.add(write);
        }
        byShard.int2ObjectEntrySet().forEach(each -> sendMixed(each.getIntKey(), each.getValue().writes));
    }

    /** Writes that travel together end at the earliest of their deadlines, so none may lose much of its time. */
    private boolean isDueAlike(Gathering others, Outgoing write) {
        return others.writes.isEmpty()
                || Math.abs(others.writes.getFirst().deadline - write.deadline)
                        <= (write.deadline - loop.millis()) / TIME_SHARED_ONE_IN;
    }

    private static long earliestDeadline(List<Outgoing> writes) {
        long earliest = Long.MAX_VALUE;
        for (Outgoing write : writes) {
            earliest = Math.min(earliest, write.deadline);
        }
        return earliest;
    }

    /** One tenant's writes as one, whose end is theirs. */
    private static Outgoing joined(List<Outgoing> writes) {
        Outgoing first = writes.getFirst();
        if (writes.size() == 1) {
            return first;
        }
        var all = new CompletableFuture<Outcomes>();
        Futures.whenDone(all, (outcomes, thrown) -> {
            int from = 0;
            for (Outgoing write : writes) {
                if (thrown != null) {
                    write.result.completeExceptionally(thrown);
                } else {
                    write.result.complete(outcomes.slice(from, from + write.batch.count()));
                }
                from += write.batch.count();
            }
        });
        EventBatch batch =
                EventBatch.concat(writes.stream().map(Outgoing::batch).toList());
        return new Outgoing(first.tenant, first.spelling, batch, earliestDeadline(writes), all);
    }

    private void sendMixed(int shard, List<Outgoing> writes) {
        List<MixedBatch.Part> parts = new ArrayList<>(writes.size());
        writes.forEach(write -> parts.add(new MixedBatch.Part(write.tenant.id(), write.batch)));
        idsByShard
                .open(shard, id -> {
                    ByteWriter request = new MixedBatch(id, parts).writeTo(new ByteWriter().varint(shard));
                    request.list(writes, (write, out) -> out.string(write.spelling));
                    return groups.toLeader(shard, Method.WRITE_MIXED, request, earliestDeadline(writes));
                })
                .thenAccept(results -> writes.forEach(write -> settle(write, results)))
                .exceptionally(thrown -> {
                    ServiceException error = failure(thrown);
                    writes.forEach(write -> write.result.completeExceptionally(error));
                    return null;
                });
    }

    private void settle(Outgoing write, ByteReader results) {
        switch (results.constant(FATES)) {
            case SAVED -> write.result.complete(Outcomes.read(results));
            case DECLINED -> sendAlone(write);
            case IN_DOUBT ->
                write.result.completeExceptionally(
                        new ServiceException(Failure.UNAVAILABLE, "the events may or may not be saved"));
        }
    }

    private void sendAlone(Outgoing write) {
        idsByTenant
                .open(
                        write.tenant.id(),
                        id -> router.toLeader(
                                write.tenant,
                                Method.WRITE_EVENTS,
                                (out, _) -> write.batch.writeTo(id.writeTo(out).string(write.spelling)),
                                write.deadline))
                .thenAccept(reply -> write.result.complete(Outcomes.read(reply)))
                .exceptionally(thrown -> {
                    if (ServiceException.of(thrown).failure() == Failure.CONFLICT) {
                        descriptions.doubtSpelling(write.tenant);
                    }
                    write.result.completeExceptionally(failure(thrown));
                    return null;
                });
    }

    private static ServiceException failure(Throwable thrown) {
        var error = ServiceException.of(thrown);
        // Only a new request can help: its events are normalised with a new spelling, and get outcomes of their own.
        return error.failure() == Failure.CONFLICT
                ? new ServiceException(Failure.UNAVAILABLE, error.getMessage())
                : error;
    }

    private record Outgoing(
            TenantEntry tenant, String spelling, EventBatch batch, long deadline, CompletableFuture<Outcomes> result) {}

    private static final class Gathering {
        List<Outgoing> writes = new ArrayList<>(1);
        int bytes;

        void add(Outgoing write) {
            writes.add(write);
            bytes += write.batch.byteSize();
        }

        List<Outgoing> take() {
            List<Outgoing> taken = writes;
            writes = new ArrayList<>();
            bytes = 0;
            return taken;
        }
    }
}
