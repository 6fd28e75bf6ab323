package io.idgraph.cluster.gateway;

import io.idgraph.cluster.state.Address;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the short reads that this loop has open to a shard. The others wait here, where they cost the shard nothing, so one that is
 * late gets fewer calls and not more. See journal/storms-of-calls.md.
 *
 * <p>A read <i>needs</i> a position or an epoch, and waits only for reads that need no more. So those that a lagging replica
 * can answer pass those that it cannot.
 */
final class ReadLines {
    /** At a round trip of 10 ms, one loop can then ask one shard 6,400 times a second for a tenant. */
    static final int OPEN_FOR_TENANT_MAX = 64;

    /** Beyond this each tenant still has one, so that none is shut out by others. */
    static final int OPEN_FOR_SHARD_MAX = 512;

    private static final Comparator<Place> IN_ORDER =
            Comparator.comparingLong(Place::need).thenComparingLong(Place::number);

    private final Loop loop;
    private final Map<Address, Line> lines = new HashMap<>();
    private final Int2IntOpenHashMap openByShard = new Int2IntOpenHashMap();
    private long places;

    private record Place(long need, long number) {}

    ReadLines(Loop loop) {
        this.loop = loop;
    }

    <T> CompletableFuture<T> send(Address to, long need, long deadline, Supplier<CompletableFuture<T>> read) {
        Line line = lines.get(to);
        if (line == null || need <= line.needAdmittedMax()) {
            return open(to, need, read);
        }
        var place = new Place(need, places++);
        var result = new CompletableFuture<T>();
        Loop.Timer timeUp = loop.schedule(deadline - loop.millis(), () -> {
            line.waiting.remove(place);
            result.completeExceptionally(
                    new ServiceException(Failure.UNAVAILABLE, "shard " + to.shard() + " did not answer in time"));
        });
        line.waiting.put(place, () -> {
            timeUp.cancel();
            Futures.forward(open(to, need, read), result);
        });
        return result;
    }

    private <T> CompletableFuture<T> open(Address to, long need, Supplier<CompletableFuture<T>> read) {
        CompletableFuture<T> reply = Futures.attempt(read);
        if (!reply.isDone()) {
            Line line = lines.computeIfAbsent(to, Line::new);
            line.opened(need);
            Futures.whenDone(
                    reply, (_, error) -> line.ended(need, error == null || error.failure() != Failure.UNAVAILABLE));
        }
        return reply;
    }

    private final class Line {
        private final Address to;

        /** Sorted. */
        private final LongArrayList openNeeds = new LongArrayList();

        private final NavigableMap<Place, Runnable> waiting = new TreeMap<>(IN_ORDER);

        Line(Address to) {
            this.to = to;
        }

        long needAdmittedMax() {
            int room = openByShard.get(to.shard()) < OPEN_FOR_SHARD_MAX ? OPEN_FOR_TENANT_MAX : 1;
            if (openNeeds.size() < room) {
                return Long.MAX_VALUE;
            }
            return openNeeds.getLong(room - 1) - 1;
        }

        void opened(long need) {
            int place = placeOf(need);
            openNeeds.add(place < 0 ? -place - 1 : place, need);
            openByShard.addTo(to.shard(), 1);
        }

        /** While the shard is silent the newest read asks next, since the oldest would fail at once, and so would all in turn. */
        void ended(long need, boolean wasAnswered) {
            openNeeds.removeLong(placeOf(need));
            openByShard.addTo(to.shard(), -1);
            int open = openNeeds.size();
            while (wasAnswered || openNeeds.size() == open) {
                var admitted = waiting.headMap(new Place(needAdmittedMax(), Long.MAX_VALUE), true);
                var next = wasAnswered ? admitted.pollFirstEntry() : admitted.pollLastEntry();
                if (next == null) {
                    break;
                }
                next.getValue().run();
            }
            if (openNeeds.isEmpty()) {
                lines.remove(to, this);
            }
        }

        private int placeOf(long need) {
            return Arrays.binarySearch(openNeeds.elements(), 0, openNeeds.size(), need);
        }
    }
}
