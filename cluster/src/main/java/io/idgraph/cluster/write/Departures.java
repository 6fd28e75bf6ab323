package io.idgraph.cluster.write;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.shard.Senders;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Holds collectors' writes at a busy gateway until shortly before the tick, for which their leaders would hold them anyway.
 * They then share their packets, and each leader wakes once for all gateways. See journal/loop-cost.md.
 *
 * <p>A gateway that is far from a leader, or whose clock differs, would miss every tick. So it holds a shard's writes only
 * while those that leave just before the tick, held or not, are nearly all answered in the first half of the next.
 */
public final class Departures {
    private static final int TRUST_MAX = 8;
    private static final int TRUST_LOST_BY_A_MISS = 3;

    private final Loop loop;
    private final GroupCommit beat;
    private final Map<Integer, Route> routes = new TreeMap<>();
    private boolean isScheduled;

    public Departures(Loop loop, GroupCommit beat) {
        this.loop = loop;
        this.beat = beat;
    }

    /** Holds the write, and later gives {@code send} what is left of the patience. */
    public void add(ShardWrite write, long patienceMillis, LongConsumer send) {
        Route route = routes.computeIfAbsent(write.shard(), _ -> new Route());
        route.senders.callBegan(loop.millis());
        Futures.whenDone(write.done(), (_, _) -> route.senders.callEnded());
        route.held.add(new Held(write, loop.millis() + patienceMillis, send));
        long millis = beat.millisUntilCollectorsTick() - beat.collectorsLeadMillis();
        if (millis <= 0 && beat.collectorsLeadMillis() > 0 && !write.hasQueuedParts()) {
            route.watch(write, -millis);
        }
        // A queued part does not linger, and an epoch may be about to begin.
        if (millis <= 0 || millis > patienceMillis / 2 || write.hasQueuedParts() || !route.mayHold()) {
            route.sendAll();
        } else if (!isScheduled) {
            isScheduled = true;
            loop.schedule(millis, this::depart);
        }
    }

    private void depart() {
        isScheduled = false;
        List.copyOf(routes.values()).forEach(Route::depart);
    }

    private record Held(ShardWrite write, long patientUntil, LongConsumer send) {}

    /** The writes for one shard. */
    private final class Route {
        final Senders senders = new Senders();
        List<Held> held = new ArrayList<>();
        private int trust;

        /** Not once all senders that wait for their answers are here. */
        boolean mayHold() {
            return held.size() < senders.estimate() && trust > 0;
        }

        void depart() {
            if (!held.isEmpty()) {
                watch(held.getFirst().write(), 0);
                sendAll();
            }
        }

        void sendAll() {
            List<Held> leaving = held;
            held = new ArrayList<>();
            leaving.forEach(each -> each.send().accept(Math.max(0, each.patientUntil() - loop.millis())));
        }

        /** @param millisLate how long after the held ones it leaves */
        void watch(ShardWrite write, long millisLate) {
            long dueAt = loop.millis() - millisLate + beat.collectorsLeadMillis() + beat.collectorsTickMillis() / 2;
            Futures.whenDone(write.done(), (_, _) -> {
                long change = loop.millis() <= dueAt ? 1 : -TRUST_LOST_BY_A_MISS;
                trust = Math.clamp(trust + change, -TRUST_MAX, TRUST_MAX);
            });
        }
    }
}
