import io.idgraph.client.*;
import java.net.URI;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Floods a cluster through the Java client's writers. Each source is a log that grows at a set rate, and is read as fast as
 * {@code add} allows, so waits count from when an event was due. Arguments: URL, key, sources, tenants of each, and phases
 * as SECONDS:EVENTS[:HOT], where HOT are more events a second for one tenant of the first source, from a thread of their own.
 */
public class Flood {
    record Phase(double seconds, double rate, double hot) {}

    static final long SECOND = 1_000_000_000L;
    static final String RUN = Long.toString(System.nanoTime() % 100_000, 36);
    static final LongAdder added = new LongAdder(), saved = new LongAdder(), savedHot = new LongAdder();
    static final LongAdder failed = new LongAdder(), disordered = new LongAdder(), refusals = new LongAdder();
    static final Queue<Long> acks = new ConcurrentLinkedQueue<>(), lookups = new ConcurrentLinkedQueue<>();
    static final List<Phase> phases = new ArrayList<>();
    static long zero;

    public static void main(String[] args) throws Exception {
        int sources = Integer.parseInt(args[2]), tenants = Integer.parseInt(args[3]);
        for (String phase : Arrays.copyOfRange(args, 4, args.length)) {
            double[] parts = Arrays.stream((phase + ":0").split(":")).mapToDouble(Double::parseDouble).toArray();
            phases.add(new Phase(parts[0], parts[1], parts[2]));
        }
        Callable<IdgraphClient> clients = () -> IdgraphClient.builder(List.of(URI.create(args[0])), args[1])
                .onRetry(failure -> refusals.increment())
                .build();
        IdgraphClient reader = clients.call();
        Set<String> existing = Set.copyOf(reader.tenantNames());
        try (var threads = Executors.newFixedThreadPool(16)) {
            for (int n = 0; n <= sources * tenants; n++) {
                String name = n == sources * tenants ? "hot" : "t" + n;
                if (!existing.contains(name)) {
                    threads.submit(() -> reader.tenant(name).put(Map.of()));
                }
            }
        }
        List<Thread> running = new ArrayList<>();
        zero = System.nanoTime() + SECOND / 2;
        for (int source = 0; source < sources; source++) {
            IdgraphClient client = clients.call();
            client.routes();
            MultiTenantWriter writer = client.writer(EventFormat.NATIVE, Integer.getInteger("buffer", 8 << 20));
            String[] names = new String[tenants];
            int first = source * tenants;
            Arrays.setAll(names, n -> "t" + (first + n));
            running.add(Thread.ofPlatform().start(() -> feed(writer, names, 1.0 / sources, false)));
            if (source == 0) {
                running.add(Thread.ofPlatform().start(() -> feed(writer, new String[] {"hot"}, 1, true)));
            }
        }
        Thread.ofPlatform().daemon().start(() -> lookUp(reader, sources * tenants));
        System.out.println("second  saved/s  hot/s  source's backlog  retries  ack p99 ms  lookup p99 ms");
        long total = 0;
        for (int second = 2; running.stream().anyMatch(Thread::isAlive); second += 2) {
            LockSupport.parkNanos(zero + second * SECOND - System.nanoTime());
            long now = saved.sumThenReset(), hot = savedHot.sumThenReset();
            total += now + hot;
            System.out.printf("%6d %8d %6d %17d %8d %11d %14d%n", second, now / 2, hot / 2,
                    Math.max(0, dueBy(second) - added.sum()), refusals.sumThenReset(), p99(acks), p99(lookups));
        }
        System.out.printf("offered %d, saved %d, given up %d, out of order %d%n", added.sum(),
                total + saved.sum() + savedHot.sum(), failed.sum(), disordered.sum());
    }

    static long dueBy(double second) {
        double due = 0;
        for (Phase phase : phases) {
            due += Math.clamp(second, 0, phase.seconds) * (phase.rate + phase.hot);
            second -= phase.seconds;
        }
        return (long) due;
    }

    /** One event in eight brings a new cookie, and the rest repeat their tenant's latest link. */
    static void feed(MultiTenantWriter writer, String[] names, double share, boolean isHot) {
        long[] positions = new long[names.length];
        long start = zero, count = 0, ts = System.currentTimeMillis();
        for (Phase phase : phases) {
            double rate = share * (isHot ? phase.hot : phase.rate);
            for (long i = 0; i < rate * phase.seconds; i++, count++) {
                long due = start + (long) (i * SECOND / rate), visit = count / names.length / 8;
                if (due - System.nanoTime() > 0) {
                    LockSupport.parkNanos(Math.max(5_000_000, due - System.nanoTime()));
                }
                int tenant = (int) (count % names.length);
                boolean isTimed = !isHot && count % 101 == 0;
                String json = "{\"ts\":" + (ts + (due - zero) / 1_000_000) + ",\"identifiers\":[\"login:" + RUN + "-" + visit / 3
                        + "\",\"cookie:" + RUN + "-" + visit + "\"]}";
                added.increment();
                try {
                    writer.addJson(names[tenant], json.getBytes()).whenComplete((result, thrown) -> {
                        if (thrown != null || !result.isSaved()) {
                            failed.increment();
                            return;
                        }
                        (isHot ? savedHot : saved).increment();
                        // An answer that came before this callback was attached runs it here, after later events' own.
                        if (Thread.currentThread().isDaemon()) {
                            if (result.position() < positions[tenant]) {
                                disordered.increment();
                            }
                            positions[tenant] = result.position();
                        }
                        if (isTimed) {
                            acks.add(System.nanoTime() - due);
                        }
                    });
                } catch (IdgraphException e) {
                    failed.increment();
                }
            }
            start += (long) (phase.seconds * SECOND);
        }
        try {
            writer.flush();
        } catch (IdgraphException e) {
            System.out.println(e.getMessage());
        }
    }

    static void lookUp(IdgraphClient client, int tenants) {
        for (long i = 0; ; i++) {
            long due = zero + i * SECOND / Integer.getInteger("lookups", 2_000);
            LockSupport.parkNanos(due - System.nanoTime());
            client.tenant("t" + i % tenants)
                    .resolveAsync("cookie:" + RUN + "-0", LookupOptions.DEFAULT.withAtLeast(0))
                    .whenComplete((profile, thrown) -> lookups.add(System.nanoTime() - due));
        }
    }

    static long p99(Queue<Long> waits) {
        List<Long> all = new ArrayList<>();
        for (Long wait; (wait = waits.poll()) != null; ) {
            all.add(wait);
        }
        Collections.sort(all);
        return all.isEmpty() ? -1 : all.get(all.size() * 99 / 100) / 1_000_000;
    }
}
