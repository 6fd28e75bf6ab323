package io.idgraph.cluster.shard;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.slice.RangeDigest;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.replication.StateMachine.Snapshot;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Times the loop's part in the life of one replica of one whole tenant, by its thread's CPU time. Not a test: run it with
 * the test class path, a node's JVM options, and {@code save FILE PEOPLE}, then {@code load FILE PEOPLE}. A person has five
 * identifiers.
 */
final class LargeShardBenchmark {
    private static final int TENANT = 1;
    private static final int BROWSERS_EACH = 4;
    private static final int BATCH = 100;
    private static final int LIVE_EVENTS = 3_000_000;
    private static final int VISITS = 50_000;
    private static final int END = -1;

    /** The digest is timed on this part of the keys. */
    private static final long DIGESTED_KEYS = Keys.END / 32;

    private final LoneShard replica = new LoneShard(ShardSettings.defaults().withEventsKept(10_000), System::nanoTime);
    private final SplittableRandom random = new SplittableRandom(1);
    private long ts = 1_767_225_600_000L;
    private long nanos;
    private long longestNanos;
    private long steps;
    private long longSteps;
    private long bytes;

    static void main(String[] args) throws IOException {
        var benchmark = new LargeShardBenchmark();
        int people = Integer.parseInt(args[2]);
        if (args[0].equals("save")) {
            benchmark.grow(people);
            benchmark.digest();
            benchmark.save(Path.of(args[1]));
        } else {
            benchmark.load(Path.of(args[1]));
            benchmark.digest();
            benchmark.replay(people);
            benchmark.replayVisits(people);
        }
    }

    private void grow(int people) {
        replica.create(TENANT);
        link(people, n -> List.of(login(n), cookie(n, 0), cookie(n, 1), cookie(n, 2), cookie(n, 3)));
        report("grow");
    }

    /** Nobody is busier than another, which is the worst case for caches. A tenth of the cookies are new. */
    private void replay(int people) {
        ts += people;
        link(LIVE_EVENTS, _ -> {
            int person = random.nextInt(people);
            long browser = random.nextInt(10) == 0 ? random.nextLong() : random.nextInt(BROWSERS_EACH);
            return List.of(login(person), cookie(person, browser));
        });
        report("replay of " + LIVE_EVENTS + " scattered events");
    }

    /** A tenth of the events begin a visit, with a new cookie, and the others repeat one. */
    private void replayVisits(int people) {
        Map<Integer, List<Identifier>> visits = new HashMap<>();
        link(
                LIVE_EVENTS,
                _ -> visits.compute(random.nextInt(VISITS), (_, visit) -> {
                    int person = random.nextInt(people);
                    return visit == null || random.nextInt(10) == 0
                            ? List.of(login(person), cookie(person, random.nextLong()))
                            : visit;
                }));
        report("replay of " + LIVE_EVENTS + " events in visits");
    }

    private void link(int events, IntFunction<List<Identifier>> identifiers) {
        for (int next = 0; next < events; ) {
            var batch = new EventBatch.Builder();
            while (batch.count() < BATCH) {
                String id = new UUID(random.nextLong(), ts).toString();
                batch.add(new Event(Op.LINK, id, ++ts, identifiers.apply(next++)));
            }
            byte[] entry = replica.entryOf(TENANT, batch.build());
            bytes += entry.length;
            timed(() -> replica.run(entry));
            replica.syncScratchFile();
        }
    }

    private static Identifier login(long person) {
        return Identifier.of("login:customer-" + person);
    }

    private static Identifier cookie(long person, long browser) {
        return Identifier.of("cookie:" + new UUID((person * BROWSERS_EACH + browser) * 0x9E3779B97F4A7C15L, person));
    }

    private void save(Path file) throws IOException {
        Snapshot snapshot = timed(replica.shard::snapshot);
        try (var out = new DataOutputStream(Files.newOutputStream(file))) {
            for (byte[] chunk; (chunk = timed(snapshot::next)) != null; bytes += chunk.length) {
                if (!Snapshot.isNotYet(chunk)) {
                    out.writeInt(chunk.length);
                    out.write(chunk);
                }
            }
            out.writeInt(END);
        }
        snapshot.close();
        report("save");
    }

    private void load(Path file) throws IOException {
        try (var in = new DataInputStream(Files.newInputStream(file))) {
            for (int length; (length = in.readInt()) != END; bytes += length) {
                byte[] chunk = new byte[length];
                in.readFully(chunk);
                timed(() -> {
                    replica.shard.restore(chunk);
                    return chunk;
                });
            }
        }
        replica.start();
        report("load");
    }

    private void digest() {
        TenantReplica tenant = replica.shard.tenant(TENANT);
        var digest = new RangeDigest();
        for (long next = 0; next < DIGESTED_KEYS; ) {
            long from = next;
            next = timed(() -> {
                long end = Math.min(DIGESTED_KEYS, Digests.endOfRange(tenant, from));
                digest.add(tenant.slice().records(), from, end);
                return end;
            });
        }
        bytes = digest.bytes();
        report("digest %x of 1/%d".formatted(digest.value(), Keys.END / DIGESTED_KEYS));
    }

    private <T> T timed(Supplier<T> step) {
        long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        T result = step.get();
        long took = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
        nanos += took;
        longestNanos = Math.max(longestNanos, took);
        steps++;
        longSteps += took > 2_000_000 ? 1 : 0;
        replica.letDiskCatchUp();
        return result;
    }

    private void report(String stage) {
        System.out.printf(
                "%s: %.2f s, %d MB; %d of %d steps over 2 ms, the longest %.1f; %d identifiers in %d MB%n",
                stage,
                nanos / 1e9,
                bytes / 1_000_000,
                longSteps,
                steps,
                longestNanos / 1e6,
                replica.shard.tenant(TENANT).slice().records().size(Table.INDEX),
                replica.memory.usedBytes() / 1_000_000);
        nanos = 0;
        longestNanos = 0;
        steps = 0;
        longSteps = 0;
        bytes = 0;
    }
}
