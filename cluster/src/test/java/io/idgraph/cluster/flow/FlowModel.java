package io.idgraph.cluster.flow;

import io.idgraph.rpc.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One gateway, with the real {@link Door} and {@link ShardCredit}, before a queueing model of a cluster on simulated
 * time. The shards share one pool of CPU, and each adds a delay of its own. Tenant t lives on shard t % 6.
 */
final class FlowModel {
    static final int SHARDS = 6;
    static final int TENANTS = 24;
    static final int EVENTS = 1_200;
    static final int BYTES_PER_EVENT = 250;
    static final long TIME_LIMIT_MILLIS = 7_000;
    static final Door.Bounds BOUNDS = Door.Bounds.of(2, 512 << 20);
    static final Door.Sender COLLECTOR = new Door.Sender("collector", null);
    private static final int PACKED_PER_EVENT = 75;

    private final Map<Long, List<Runnable>> timers = new HashMap<>();
    private final Random random;
    long now;
    final Door door = new Door(BOUNDS, () -> now, task -> after(Door.CHECK_MILLIS, task));
    final ShardCredit credit = new ShardCredit(() -> now);

    final long[] delayMillis = {50, 50, 50, 80, 80, 80};
    final Grant[] grants = new Grant[SHARDS];

    /** What the cluster can save, in requests of {@link #EVENTS}. */
    double requestsPerSecond = 50;

    /** From the door until a request's tenants are known. */
    long readMillis = 1;

    /** So many shards, from the first, refuse every part that they are sent. */
    int fullShards;

    /** If not 0, the first shard refuses at once all parts but one in so many. */
    int takesOneIn;

    /** How often a sender sends again what a shard has handed back. */
    int resends;

    /** Since the last {@link #run} began. */
    Counts counts = new Counts();

    private final Queue<Job> jobs = new ArrayDeque<>();

    /** What the pool can still do in this millisecond, in events. */
    private double spare;

    private record Job(int events, Runnable then) {}

    static final class Counts {
        final long[] saved = new long[TENANTS];
        final long[] handedBack = new long[TENANTS];
        final Map<String, Long> longestAtDoor = new HashMap<>();
        long parsedEvents;
        int refused;
        long longestInCluster;
        long mostHeld;

        long parsedRequests() {
            return parsedEvents / EVENTS;
        }

        long savedRequests() {
            return Arrays.stream(saved).sum() / EVENTS;
        }

        long handedBack() {
            return Arrays.stream(handedBack).sum();
        }

        long longestAtDoor(Door.Sender sender) {
            return longestAtDoor.getOrDefault(sender.account(), 0L);
        }
    }

    FlowModel(long seed) {
        random = new Random(seed);
        Arrays.fill(grants, Grant.AT_ONCE);
    }

    static Door.Sender ownPathOf(int tenant) {
        return new Door.Sender("t" + tenant, "t" + tenant);
    }

    /** A collector's requests, with equal parts for all tenants. */
    FlowModel offer(int perSecond, int seconds) {
        return offer(COLLECTOR, perSecond, seconds, () -> eventsWith(0, EVENTS / TENANTS));
    }

    /** All other tenants share the rest of a request's events equally. */
    static int[] eventsWith(int tenant, int own) {
        int[] events = new int[TENANTS];
        Arrays.fill(events, (EVENTS - own) / (TENANTS - 1));
        events[tenant] = own;
        return events;
    }

    /** The requests come at random times of the next seconds, and each gives its events by tenant. */
    FlowModel offer(Door.Sender sender, int perSecond, int seconds, Supplier<int[]> request) {
        for (int i = 0; i < perSecond * seconds; i++) {
            after(1 + (long) (1_000 * (i + random.nextDouble()) / perSecond), () -> arrive(sender, request.get(), 0));
        }
        return this;
    }

    Counts run(int seconds) {
        counts = new Counts();
        for (long end = now + 1_000L * seconds; now < end; ) {
            List<Runnable> due = timers.remove(++now);
            if (due != null) {
                due.forEach(Runnable::run);
            }
            work();
            door.checkAccounts();
            counts.mostHeld = Math.max(counts.mostHeld, door.heldBytes());
        }
        return counts;
    }

    void after(long millis, Runnable task) {
        timers.computeIfAbsent(now + Math.max(1, millis), _ -> new ArrayList<>())
                .add(task);
    }

    private void work() {
        spare = Math.min(spare, 0) + requestsPerSecond * EVENTS / 1_000;
        while (spare > 0 && !jobs.isEmpty()) {
            spare -= jobs.element().events();
            jobs.remove().then().run();
        }
    }

    private void arrive(Door.Sender sender, int[] events, int attempt) {
        long arrivedAt = now;
        long bytes = (long) BYTES_PER_EVENT * Arrays.stream(events).sum();
        var _ = door.enter(sender, bytes, TIME_LIMIT_MILLIS / 2).whenComplete((ticket, late) -> {
            counts.longestAtDoor.merge(sender.account(), now - arrivedAt, Math::max);
            if (late == null) {
                after(readMillis, () -> send(sender, ticket, events, attempt));
            } else {
                counts.refused++;
            }
        });
    }

    private void send(Door.Sender sender, Door.Ticket ticket, int[] events, int attempt) {
        counts.parsedEvents += Arrays.stream(events).sum();
        ticket.sending(Arrays.stream(events).sum());
        int largest = IntStream.range(0, TENANTS)
                .boxed()
                .max(Comparator.comparingLong(tenant -> events[tenant]))
                .orElseThrow();
        boolean isLargestAdmitted = ticket.admitsLargestPart("t" + largest, events[largest]);
        long patience = sender.tenant() == null ? ShardCredit.SHARED_PATIENCE_MILLIS : ShardCredit.OWN_PATIENCE_MILLIS;
        int[] again = new int[TENANTS];
        for (int tenant = 0; tenant < TENANTS; tenant++) {
            Runnable atEnd = tenant == largest ? ticket::largestPartEnded : () -> {};
            if (events[tenant] == 0) {
                continue;
            }
            if (tenant == largest && !isLargestAdmitted) {
                counts.handedBack[tenant] += events[tenant];
                ticket.dropped(events[tenant]);
            } else if (credit.admits(tenant % SHARDS, tenant, patience)) {
                again[tenant] = sendPart(ticket, tenant, events[tenant], atEnd) ? 0 : events[tenant];
            } else {
                counts.handedBack[tenant] += events[tenant];
                again[tenant] = events[tenant];
                atEnd.run();
                ticket.ended(events[tenant], Failure.OVERLOADED, 0);
            }
        }
        if (attempt < resends && Arrays.stream(again).sum() > 0) {
            after(Math.min(1_000, 50L << attempt), () -> arrive(sender, again, attempt + 1));
        }
    }

    /** Returns false if the shard refuses it. */
    private boolean sendPart(Door.Ticket ticket, int tenant, int events, Runnable atEnd) {
        int shard = tenant % SHARDS;
        long packed = (long) PACKED_PER_EVENT * events;
        ShardCredit.Loan loan = credit.lend(shard);
        loan.add(tenant, packed);
        if (shard < fullShards || (shard == 0 && takesOneIn > 0 && random.nextInt(takesOneIn) > 0)) {
            after(2, () -> {
                loan.end(tenant, packed, false);
                atEnd.run();
                ticket.ended(events, Failure.OVERLOADED, 0);
            });
            return false;
        }
        long sentAt = now;
        jobs.add(new Job(events, () -> {
            long millis = now - sentAt + delayMillis[shard];
            counts.longestInCluster = Math.max(counts.longestInCluster, millis);
            boolean isSaved = millis < TIME_LIMIT_MILLIS;
            after(sentAt + Math.min(millis, TIME_LIMIT_MILLIS) - now, () -> {
                counts.saved[tenant] += isSaved ? events : 0;
                credit.granted(shard, grants[shard]);
                loan.end(tenant, packed, isSaved);
                atEnd.run();
                ticket.ended(events, isSaved ? null : Failure.UNAVAILABLE, isSaved ? loan.withheldMillis() : 0);
            });
        }));
        return true;
    }
}
