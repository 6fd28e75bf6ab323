package io.idgraph.cluster.write;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers batches that come one by one. A tenant's small batches of one beat are joined, and those of one-shard tenants
 * share a call for each shard.
 */
public final class SmallWrites {
    /** Above this a batch's own call costs little beside it, and other requests should not wait for it. */
    private static final int PART_BYTES_MAX = 16 << 10;

    private static final int MIXED_BYTES_WANTED = 256 << 10;
    private static final int TIME_SHARED_ONE_IN = 8;

    private final Loop loop;
    private final GroupCommit beat;
    private final HomeRouter router;
    private final EventSender sender;
    private final Int2ObjectMap<Gathering> byTenant = new Int2ObjectLinkedOpenHashMap<>();
    private boolean isSendDue;

    public SmallWrites(Loop loop, GroupCommit beat, HomeRouter router, EventSender sender) {
        this.loop = loop;
        this.beat = beat;
        this.router = router;
        this.sender = sender;
    }

    public CompletableFuture<Outcomes> send(
            TenantEntry tenant, String spelling, EventBatch batch, long deadline, long unawaitedMillis) {
        var write = new Outgoing(tenant, spelling, batch, deadline, unawaitedMillis, new CompletableFuture<>());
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
            beat.at(GroupCommit.Step.GATHER, this::sendGathered);
        }
        Gathering earlier = byTenant.computeIfAbsent(write.tenant.id(), _ -> new Gathering());
        boolean fits =
                earlier.bytes + write.batch.byteSize() <= joinedBytesMax(write.tenant) && isDueAlike(earlier, write);
        if (!earlier.writes.isEmpty()
                && !(fits && earlier.writes.getFirst().spelling.equals(write.spelling))) {
            sendAlone(joined(earlier.take()));
        }
        earlier.add(write);
    }

    /** The home takes a batch whole, so a joined one must not carry its tenant far past its quota of identifiers. */
    private static long joinedBytesMax(TenantEntry tenant) {
        long quota = tenant.quota().identifiers();
        return quota == Quota.UNLIMITED ? PART_BYTES_MAX : Math.min(PART_BYTES_MAX, quota / 2);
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

    private static long leastUnawaited(List<Outgoing> writes) {
        long least = Long.MAX_VALUE;
        for (Outgoing write : writes) {
            least = Math.min(least, write.unawaitedMillis);
        }
        return least;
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
        return new Outgoing(first.tenant, first.spelling, batch, earliestDeadline(writes), leastUnawaited(writes), all);
    }

    private void sendMixed(int shard, List<Outgoing> writes) {
        int bytes = writes.stream().mapToInt(write -> write.batch.byteSize()).sum();
        var together = new ShardWrite(shard, writes.size(), bytes);
        writes.forEach(write -> together.add(write.tenant, write.spelling, write.batch));
        together.onPartEnd(part -> together.complete(part, writes.get(part).result));
        sender.send(together, WriteCall.Terms.atOnce(leastUnawaited(writes)), earliestDeadline(writes));
    }

    private void sendAlone(Outgoing write) {
        Futures.forward(
                sender.sendAlone(
                        write.tenant,
                        write.spelling,
                        write.batch,
                        WriteCall.Terms.atOnce(write.unawaitedMillis),
                        write.deadline),
                write.result);
    }

    private record Outgoing(
            TenantEntry tenant,
            String spelling,
            EventBatch batch,
            long deadline,
            long unawaitedMillis,
            CompletableFuture<Outcomes> result) {}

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
