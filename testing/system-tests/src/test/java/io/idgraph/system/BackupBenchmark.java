package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Backups;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/**
 * Fills a cluster, times a snapshot under writes, kills the cluster, and times the restore of its archive into a new one.
 * The copy must export the same profiles, IDs and versions, and no node may pass its memory. journal/snapshots.md has the
 * command.
 */
class BackupBenchmark {
    private static final int IDENTIFIERS_PER_PERSON = 5;
    private static final int PEOPLE = Integer.getInteger("identifiers", 2_000_000) / IDENTIFIERS_PER_PERSON;
    private static final int TENANTS = Integer.getInteger("tenants", 1);
    private static final int PARTITIONS = Integer.getInteger("partitions", 1);
    private static final int NODES = Integer.getInteger("nodes", 3);
    private static final int MEMORY_MEBIBYTES = Integer.getInteger("memory", 1024);
    private static final int PEOPLE_PER_BATCH = 500;
    private static final int SENDERS = 16;
    private static final int EXPORTS_MAX = 10;
    private static final int LIVE_BATCH = 100;
    private static final long LIVE_PAUSE_MILLIS = 20;

    private final AtomicInteger nextLive = new AtomicInteger();

    private interface Step {
        void run() throws Exception;
    }

    @Test
    void run(@TempDir(factory = UnderTarget.class, cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        String archive = directory.resolve("archive").toString();
        List<Long> checksums;
        long identifiers;
        try (LocalCluster source = start(directory.resolve("source"))) {
            IdgraphClient client = patientClient(source);
            timed("fill", (long) PEOPLE * IDENTIFIERS_PER_PERSON, () -> fill(client));
            whileWriting(client, () -> Thread.sleep(20_000), "warming up");
            whileWriting(client, () -> Thread.sleep(10_000), "at rest");

            String lone = directory.resolve("lone").toString();
            long before = identifiersOf(client);
            whileWriting(client, () -> timed("snapshot", before, () -> snapshot(client, lone)), "meanwhile");
            System.out.printf("%.1f bytes an identifier%n", (double) bytesIn(Path.of(lone)) / before);

            delete(Path.of(lone));

            client.backups().set(archive, null);
            whileWriting(client, () -> awaitArchived(client, false), "until archived");
            awaitArchived(client, true);
            checkMemory(source);
            identifiers = identifiersOf(client);
            checksums = eachTenant(tenant -> checksum(client.tenant(name(tenant))));
            for (int node = 0; node < NODES; node++) {
                source.kill(node);
            }
        }
        delete(directory.resolve("source"));

        try (LocalCluster target = start(directory.resolve("target"))) {
            IdgraphClient client = patientClient(target);
            timed(
                    "restore",
                    identifiers,
                    () -> assertThat(client.restore(archive).all().run())
                            .hasSize(TENANTS)
                            .allSatisfy(result -> assertThat(result.failure()).isNull()));
            System.out.println("on the shards " + client.tenant(name(0)).info().shards());
            assertThat(eachTenant(tenant -> checksum(client.tenant(name(tenant)))))
                    .isEqualTo(checksums);
            checkMemory(target);
        }
    }

    private static LocalCluster start(Path directory) throws IOException {
        LocalCluster cluster = LocalCluster.onFreePorts(directory, NODES)
                .nodeOptions(_ -> List.of("--memory=" + MEMORY_MEBIBYTES + "m"));
        cluster.up(NODES);
        return cluster;
    }

    private static IdgraphClient patientClient(LocalCluster cluster) throws IOException {
        return IdgraphClient.builder(cluster.urls(), cluster.adminKey())
                .retryFor(Duration.ofMinutes(2))
                .build();
    }

    /** People take turns among the tenants. Each has a login, an email, a device and two cookies. */
    private static void fill(IdgraphClient client) throws Exception {
        eachTenant(tenant -> client.tenant(name(tenant)).put(Map.of("partitions", PARTITIONS)));
        int batches = Math.ceilDiv(PEOPLE / TENANTS, PEOPLE_PER_BATCH);
        inParallel(TENANTS * batches, batch -> {
            int first = batch / TENANTS * PEOPLE_PER_BATCH;
            List<Event> events = IntStream.range(first, Math.min(PEOPLE / TENANTS, first + PEOPLE_PER_BATCH))
                    .boxed()
                    .flatMap(person -> Stream.of(
                            Event.link(
                                    1,
                                    login(person),
                                    "email:person" + person + "@example.com",
                                    uuid("cookie", 2L * person)),
                            Event.link(2, login(person), uuid("device", person), uuid("cookie", 2L * person + 1))))
                    .toList();
            return client.tenant(name(batch % TENANTS)).send(events).size();
        });
    }

    /** One sender gives people of the first tenant new cookies. */
    private void whileWriting(IdgraphClient client, Step step, String label) throws Exception {
        var isOver = new AtomicBoolean();
        try (ExecutorService sender = Executors.newSingleThreadExecutor()) {
            Future<List<Long>> waits = sender.submit(() -> {
                List<Long> nanos = new ArrayList<>();
                do {
                    List<Event> events = Stream.generate(nextLive::incrementAndGet)
                            .limit(LIVE_BATCH)
                            .map(n -> Event.link(3, login(n), uuid("cookie", -n)))
                            .toList();
                    long began = System.nanoTime();
                    client.tenant(name(0)).send(events);
                    nanos.add(System.nanoTime() - began);
                    Thread.sleep(LIVE_PAUSE_MILLIS);
                } while (!isOver.get());
                return nanos.stream().sorted().toList();
            });
            try {
                step.run();
            } finally {
                isOver.set(true);
            }
            List<Long> sorted = waits.get();
            System.out.printf(
                    "writes %s: median %.1f ms, p99 %.1f ms%n",
                    label, sorted.get(sorted.size() / 2) / 1e6, sorted.get(sorted.size() * 99 / 100) / 1e6);
        }
    }

    private static void snapshot(IdgraphClient client, String url) {
        assertThat(client.backups().now(null, url, _ -> {}).failures()).isEmpty();
    }

    private static void awaitArchived(IdgraphClient client, boolean toTheEnd) throws InterruptedException {
        List<Backups.TenantStatus> tenants;
        do {
            Thread.sleep(1_000);
            tenants = client.backups().status().tenants();
        } while (tenants.size() < TENANTS
                || tenants.stream()
                        .anyMatch(tenant -> tenant.archivedTo() == null
                                || (toTheEnd && !tenant.archivedTo().equals(tenant.position()))));
    }

    private static long identifiersOf(IdgraphClient client) throws Exception {
        return eachTenant(tenant -> client.tenant(name(tenant)).info().identifiers()).stream()
                .mapToLong(count -> count)
                .sum();
    }

    /** A cluster that has just been filled moves replicas, which breaks an export. */
    private static long checksum(Tenant tenant) {
        for (int attempt = 1; ; attempt++) {
            try {
                return checksumOfExport(tenant);
            } catch (IdgraphException broken) {
                if (attempt == EXPORTS_MAX) {
                    throw broken;
                }
                System.out.println("exporting again, since " + broken.getMessage());
            }
        }
    }

    /** The same in any order of profiles and of members. */
    private static long checksumOfExport(Tenant tenant) {
        var sum = new AtomicLong();
        try (Export export = tenant.export()) {
            export.forEach(profile -> {
                var crc = new CRC32C();
                crc.update((profile.profileId() + profile.version() + new TreeSet<>(profile.identifiers()))
                        .getBytes(StandardCharsets.UTF_8));
                sum.addAndGet(crc.getValue());
            });
        }
        return sum.get();
    }

    /** Linux keeps each process's peak. */
    private static void checkMemory(LocalCluster cluster) throws IOException {
        List<Long> peaks = new ArrayList<>();
        for (int node = 0; node < NODES; node++) {
            String status = Files.readString(
                    Path.of("/proc/" + cluster.process(node).orElseThrow().pid() + "/status"));
            peaks.add(Long.parseLong(status.replaceFirst("(?s).*VmHWM:\\s*(\\d+).*", "$1")) >> 10);
        }
        long graphBytes = cluster.client()
                .call(Request.get("v1", "cluster"))
                .path("shards")
                .valueStream()
                .mapToLong(shard -> shard.path("bytes").asLong())
                .sum();
        System.out.println("graph " + (graphBytes >> 20) + " MiB, peak memory " + peaks + " of " + MEMORY_MEBIBYTES);
        assertThat(peaks).allMatch(peak -> peak <= MEMORY_MEBIBYTES);
    }

    private static void timed(String label, long identifiers, Step step) throws Exception {
        long began = System.nanoTime();
        step.run();
        double seconds = (System.nanoTime() - began) / 1e9;
        System.out.printf(
                "%s: %,d identifiers in %.1f s, %,.0f a second%n", label, identifiers, seconds, identifiers / seconds);
    }

    private static <T> List<T> eachTenant(IntFunction<T> work) throws Exception {
        return inParallel(TENANTS, work);
    }

    private static <T> List<T> inParallel(int count, IntFunction<T> work) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(SENDERS)) {
            List<Future<T>> started = IntStream.range(0, count)
                    .mapToObj(i -> threads.submit(() -> work.apply(i)))
                    .toList();
            List<T> results = new ArrayList<>();
            try {
                for (Future<T> one : started) {
                    results.add(one.get());
                }
            } finally {
                threads.shutdownNow();
            }
            return results;
        }
    }

    private static long bytesIn(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    private static void delete(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }

    private static String name(int tenant) {
        return "t" + tenant;
    }

    private static String login(int person) {
        return "login:person" + person;
    }

    private static String uuid(String type, long number) {
        var random = new SplittableRandom(31 * number + type.charAt(0));
        return type + ":" + new UUID(random.nextLong(), random.nextLong());
    }

    /** The temporary directory may be in memory. */
    static final class UnderTarget implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("target").toAbsolutePath(), "backup-");
        }
    }
}
