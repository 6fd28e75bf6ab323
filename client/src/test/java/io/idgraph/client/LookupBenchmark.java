package io.idgraph.client;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times lookups that share requests against a request for each, at a fixed rate, on a cluster of this machine.
 * Arguments: a node's URL, the file of the admin key, the rate, the seconds for each run, and the nodes' process IDs.
 */
public final class LookupBenchmark {
    private static final int TENANTS = 100;
    private static final int PEOPLE = 1_000;
    private static final int THREADS = 64;
    private static final int ROUNDS = 4;

    private LookupBenchmark() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        String key = Files.readString(Path.of(args[1])).strip();
        IdgraphClient client = IdgraphClient.builder(List.of(URI.create(args[0])), key)
                .consistency(Consistency.SESSION)
                .build();
        int rate = Integer.parseInt(args[2]);
        int count = rate * Integer.parseInt(args[3]);
        List<ProcessHandle> nodes = Stream.of(args)
                .skip(4)
                .map(pid -> ProcessHandle.of(Long.parseLong(pid)).orElseThrow())
                .toList();
        fill(client);
        client.routes();
        for (int round = 0; round < ROUNDS; round++) {
            String note = round == 0 ? " (warm-up)" : "";
            run("shared" + note, rate, count, nodes, i -> tenant(client, i).resolve(cookie(i)));
            run("single" + note, rate, count, nodes, i -> {
                Tenant tenant = tenant(client, i);
                tenant.call(Request.get("resolve").with("identifier", cookie(i)).with("at_least", tenant.position()));
            });
        }
    }

    private static void fill(IdgraphClient client) {
        IntStream.range(0, TENANTS).forEach(i -> tenant(client, i).put(Map.of()));
        try (MultiTenantWriter writer = client.writer()) {
            for (int i = 0; i < TENANTS * PEOPLE; i++) {
                writer.add(name(i), Event.link(1_767_225_600_000L, "login:user-" + i, cookie(i)));
            }
        }
    }

    /** A wait is counted from when the lookup was due. */
    private static void run(String name, int rate, int count, List<ProcessHandle> nodes, IntConsumer lookUp)
            throws InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        long[] waits = new long[count];
        Arrays.fill(waits, Long.MAX_VALUE);
        long serverBefore = cpuNanos(nodes);
        long clientBefore = cpuNanos(List.of(ProcessHandle.current()));
        long start = System.nanoTime();
        for (int i = 0; i < count; i++) {
            int number = i;
            long due = start + i * 1_000_000_000L / rate;
            LockSupport.parkNanos(due - System.nanoTime());
            threads.execute(() -> {
                lookUp.accept(number);
                waits[number] = System.nanoTime() - due;
            });
        }
        threads.shutdown();
        threads.awaitTermination(1, TimeUnit.HOURS);
        Arrays.sort(waits);
        System.out.printf(
                "%-18s server %.1f us, client %.1f us, p50 %.2f ms, p99 %.2f ms, worst %.0f ms%n",
                name,
                (cpuNanos(nodes) - serverBefore) / 1e3 / count,
                (cpuNanos(List.of(ProcessHandle.current())) - clientBefore) / 1e3 / count,
                waits[count / 2] / 1e6,
                waits[count / 100 * 99] / 1e6,
                waits[count - 1] / 1e6);
    }

    private static long cpuNanos(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static Tenant tenant(IdgraphClient client, int number) {
        return client.tenant(name(number));
    }

    private static String name(int number) {
        return "lookup-benchmark-" + number % TENANTS;
    }

    private static String cookie(int number) {
        return "cookie:visit-" + number % (TENANTS * PEOPLE);
    }
}
