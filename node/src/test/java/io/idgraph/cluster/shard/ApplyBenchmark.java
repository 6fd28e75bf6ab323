package io.idgraph.cluster.shard;

import com.sun.management.ThreadMXBean;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.Policy;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Times one replica as it runs committed entries, by its thread's CPU time. Not a test: run it with the test class
 * path, a node's JVM options, and {@code field}, {@code varied}, {@code whole} or {@code full}. {@code whole} is what one
 * of twelve loops runs at 400,000 events a second, if no tenant is spread.
 */
final class ApplyBenchmark {
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final int PEOPLE = 200_000;
    private static final int BROWSERS_EACH = 4;
    private static final int FULL_BATCH = 500;

    /** A collector's request of 2,500 events, less those of the largest tenants, which are spread. */
    private static final int MIXED_BATCH = 1_375;

    /** Making the next ones empties the core's caches, as a node's other work does. */
    private static final int BATCHES_PER_ENTRY = 4;

    /** With whole tenants on twelve shards, an entry has a twelfth of each of a tick's sixteen requests. */
    private static final int WHOLE_BATCH = 208;

    private static final int WHOLE_BATCHES_PER_ENTRY = 16;
    private static final int SHARDS_PER_LOOP = 3;

    private static final int SPREAD_TENANTS = 24;
    private static final int ROUNDS = Integer.getInteger("rounds", 5);
    private static final int EVENTS_PER_ROUND = 500_000;

    private record Visit(int tenant, List<Identifier> identifiers) {}

    private final LoneShard shard = new LoneShard(ShardSettings.defaults(), System::nanoTime);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Normaliser normaliser = Normaliser.of(Policy.DEFAULT.spelling());
    private final List<byte[]> committed = new ArrayList<>();
    private final boolean isFull;
    private final boolean isVaried;
    private final boolean isWhole;
    private final int[] peopleUpTo;
    private final List<Visit> visits = new ArrayList<>();
    private int entries;
    private long ts = 1_767_225_600_000L;
    private long events;
    private long nanos;
    private long allocated;

    private ApplyBenchmark(String traffic) {
        isFull = traffic.equals("full");
        isVaried = traffic.equals("varied");
        isWhole = traffic.equals("whole");
        IntStream ranks = switch (traffic) {
            case "full" -> IntStream.range(0, 24);
            case "whole" -> IntStream.range(0, 600).map(tenant -> 4 + tenant % 200 * 12 + tenant / 200);
            default -> IntStream.range(SPREAD_TENANTS, 2_400);
        };
        double[] weights = ranks.mapToDouble(rank -> Math.pow(rank + 1, -1.06)).toArray();
        Arrays.parallelPrefix(weights, Double::sum);
        peopleUpTo = Arrays.stream(weights)
                .mapToInt(upTo -> (int) Math.round(upTo / weights[weights.length - 1] * PEOPLE))
                .toArray();
        IntStream.rangeClosed(1, weights.length).forEach(shard::create);
    }

    static void main(String[] args) {
        var benchmark = new ApplyBenchmark(args[0]);
        benchmark.backfill();
        for (int round = 0; round < ROUNDS; round++) {
            benchmark.live();
        }
        System.out.println();
    }

    private void backfill() {
        for (int browser = 0; browser < BROWSERS_EACH; browser++) {
            var batch = new EventBatch.Builder();
            for (int person = 0; person < PEOPLE; person++) {
                batch.add(event(Op.LINK, identifiers(person, cookie(person, browser))));
                if (batch.count() == FULL_BATCH || tenantOf(person + 1) != tenantOf(person)) {
                    time(shard.entryOf(tenantOf(person), batch.build()));
                }
            }
            report();
        }
        System.out.print("| ");
    }

    private void live() {
        while (events < EVENTS_PER_ROUND) {
            time(isFull ? fullBatch() : mixedBatch());
        }
        report();
    }

    /** Busy people repeat the links of the backfill. Their ranks follow Zipf's law, with an exponent of 0.8. */
    private byte[] fullBatch() {
        int tenant = tenantOf(random.nextInt(PEOPLE));
        int first = tenant == 1 ? 0 : peopleUpTo[tenant - 2];
        int people = peopleUpTo[tenant - 1] - first;
        var batch = new EventBatch.Builder();
        while (batch.count() < FULL_BATCH) {
            boolean isNew = random.nextInt(10) == 0;
            int person = first + (int) (Math.pow(random.nextDouble(), isNew ? 1 : 5) * people);
            long browser = isNew ? random.nextLong() : random.nextInt(BROWSERS_EACH);
            batch.add(event(Op.LINK, identifiers(person, cookie(person, browser))));
        }
        return shard.entryOf(tenant, batch.build());
    }

    private byte[] mixedBatch() {
        Map<Integer, List<Event>> parts = new LinkedHashMap<>();
        while (visits.size() < (isVaried ? 150_000 : isWhole ? 30_000 : 11_000)) {
            visits.add(newVisit(visits.size()));
        }
        for (int i = 0; i < (isWhole ? WHOLE_BATCH : MIXED_BATCH); i++) {
            int slot = random.nextInt(visits.size() / shards()) * shards() + entries % shards();
            if (random.nextInt(10) == 0) {
                visits.set(slot, newVisit(slot));
            }
            Visit visit = visits.get(slot);
            boolean unlinks = isVaried && visit.identifiers.size() > 1 && random.nextInt(1_000) == 0;
            parts.computeIfAbsent(visit.tenant, _ -> new ArrayList<>())
                    .add(event(unlinks ? Op.UNLINK : Op.LINK, visit.identifiers));
        }
        return shard.entryOf(parts);
    }

    /** Each has its own tenants and slots of visits, though one replica runs them all. */
    private int shards() {
        return isWhole ? SHARDS_PER_LOOP : 1;
    }

    private Visit newVisit(int slot) {
        int known = random.nextInt(PEOPLE / shards()) + slot % shards() * (PEOPLE / shards());
        long person = random.nextInt(100) < 40 ? random.nextLong() >>> 1 : known;
        boolean usesOldBrowser = isVaried && random.nextInt(100) < 5;
        Identifier cookie = cookie(known, usesOldBrowser ? 0 : random.nextLong());
        return new Visit(tenantOf(known), random.nextInt(100) < 15 ? List.of(cookie) : identifiers(person, cookie));
    }

    private List<Identifier> identifiers(long person, Identifier cookie) {
        byte[] digest = new byte[32];
        new SplittableRandom(person).nextBytes(digest);
        var login = Identifier.of("login:" + HexFormat.of().formatHex(digest));
        return isVaried && person % 3 == 0
                ? List.of(login, normaliser.parse("email:p" + person + "@shopmail.com"), cookie)
                : List.of(login, cookie);
    }

    private static Identifier cookie(long person, long browser) {
        return Identifier.of("cookie:" + new UUID((person * BROWSERS_EACH + browser) * 0x9E3779B97F4A7C15L, person));
    }

    private Event event(Op op, List<Identifier> identifiers) {
        events++;
        return new Event(op, new UUID(random.nextLong(), ts).toString(), ++ts, identifiers);
    }

    private int tenantOf(int person) {
        return 1 + Math.abs(Arrays.binarySearch(peopleUpTo, person) + 1);
    }

    private void time(byte[] entry) {
        committed.add(entry);
        if (committed.size() == (isWhole ? WHOLE_BATCHES_PER_ENTRY : BATCHES_PER_ENTRY)) {
            runCommitted();
        }
    }

    private void runCommitted() {
        byte[] entry = LoneShard.together(committed);
        allocated -= THREADS.getCurrentThreadAllocatedBytes();
        nanos -= THREADS.getCurrentThreadCpuTime();
        shard.run(entry);
        nanos += THREADS.getCurrentThreadCpuTime();
        allocated += THREADS.getCurrentThreadAllocatedBytes();
        committed.clear();
        entries++;
        shard.letDiskCatchUp();
    }

    private void report() {
        runCommitted();
        System.out.printf("%d ns %d B, ", nanos / events, allocated / events);
        events = 0;
        nanos = 0;
        allocated = 0;
    }
}
