package io.idgraph.system;

import io.idgraph.client.BackupInfo;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Profile;
import io.idgraph.client.Progress;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import io.idgraph.testkit.model.Model;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Backs a tenant up under load, restores it into another cluster, and holds it against the model. docs/backups.md has
 * the arguments. Each person has five identifiers and shares none, so the model can be run for one at a time.
 */
public final class BackupBenchmark {
    private static final int PEOPLE_PER_BATCH = 500;
    private static final int THREADS = 8;
    private static final int BATCHES_PER_SECOND = 50;
    private static final int LIVE_BATCH = 400;
    private static final Duration CALM = Duration.ofSeconds(30);

    private final int people;
    private final Tenant original;
    /** By person: where the cookie that the load gave them is in the log, or 0. */
    private final AtomicLongArray liveCookieAt;

    private final Queue<Wait> waits = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean loading = new AtomicBoolean(true);

    private record Label(String profileId, long version) {}

    private record Wait(long dueNanos, long nanos) {}

    private BackupBenchmark(int people, Tenant original) {
        this.people = people;
        this.original = original;
        liveCookieAt = new AtomicLongArray(people);
    }

    public static void main(String[] arguments) throws Exception {
        String key = Files.readString(Path.of(arguments[2])).strip();
        var benchmark = new BackupBenchmark(
                Integer.parseInt(arguments[3]), client(arguments[0], key).tenant("original"));
        benchmark.run(client(arguments[1], key).tenant("restored"), Path.of(arguments[4]));
    }

    private void run(Tenant restored, Path file) throws Exception {
        original.put(Map.of("partitions", 8));
        timed("backfill", () -> sendHistory(original, 0));
        Map<Integer, Label> before = new HashMap<>();
        timed(
                "export",
                () -> forEachProfile(
                        original,
                        (person, profile) -> before.put(person, new Label(profile.profileId(), profile.version()))));

        Thread load = Thread.ofPlatform().start(this::load);
        Thread.sleep(CALM);
        timed("no backup", () -> Thread.sleep(CALM));
        timed("backup", () -> original.backup(file, Progress.NONE));
        timed("no backup", () -> Thread.sleep(CALM));

        var halfway = new AtomicBoolean();
        timed(
                "second backup",
                () -> original.backup(file, (done, total) -> {
                    if (2 * done > total && !halfway.getAndSet(true)) {
                        System.out.println("Halfway: kill the leader of shard "
                                + original.info().home() + " now");
                    }
                }));
        loading.set(false);
        load.join();

        BackupInfo backup = BackupInfo.verify(file);
        System.out.printf("%s, %,d bytes%n", backup, Files.size(file));
        timed("restore", () -> restored.restore(file, 5, Progress.NONE));
        timed("comparison", () -> compare(restored, before, backup.position()));
        long position = restored.info().position();
        timed("redelivery", () -> sendHistory(restored, backup.position()));
        require(restored.changes(position, Duration.ZERO).isEmpty(), "redelivery made a change");
        timed("comparison", () -> compare(restored, before, backup.position()));
        System.out.println("The restored tenant equals the model, on "
                + restored.info().shards().size() + " shards");
    }

    /** Every tenth person has had a link retracted, which a redelivery must not bring back. */
    private List<Event> historyOf(int person, long through) {
        String login = "login:u" + person;
        List<Event> events = new ArrayList<>(List.of(
                Event.link(1, login, "email:u" + person + "@example.com", cookie(person, 0)),
                Event.link(2, login, cookie(person, 1), cookie(person, 2))));
        if (person % 10 == 0) {
            events.add(Event.unlink("u" + person, login, cookie(person, 1), cookie(person, 2))
                    .at(3));
        }
        if (liveCookieAt.get(person) != 0 && liveCookieAt.get(person) <= through) {
            events.add(liveEventOf(person));
        }
        return events;
    }

    private static Event liveEventOf(int person) {
        return Event.link(4, "login:u" + person, cookie(person, 3));
    }

    private static String cookie(int person, int number) {
        return "cookie:" + number + "-" + person + "-"
                + UUID.nameUUIDFromBytes((number + "/" + person).getBytes(StandardCharsets.UTF_8))
                        .toString()
                        .substring(14);
    }

    private void sendHistory(Tenant tenant, long through) throws InterruptedException, ExecutionException {
        try (ExecutorService senders = Executors.newFixedThreadPool(THREADS)) {
            List<Callable<?>> batches = new ArrayList<>();
            for (int first = 0; first < people; first += PEOPLE_PER_BATCH) {
                IntStream batch = IntStream.range(first, Math.min(people, first + PEOPLE_PER_BATCH));
                batches.add(() -> tenant.send(batch.boxed()
                        .flatMap(person -> historyOf(person, through).stream())
                        .toList()));
            }
            for (Future<?> sent : batches.stream().map(senders::submit).toList()) {
                sent.get();
            }
        }
    }

    /** One event in ten is a new cookie and the rest are repeats. Waits count from when a batch was due. */
    private void load() {
        var random = new Random(1);
        int newcomer = 0;
        try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long due = System.nanoTime(); loading.get(); due += 1_000_000_000 / BATCHES_PER_SECOND) {
                int first = newcomer;
                newcomer = Math.min(people, newcomer + LIVE_BATCH / 10);
                List<Event> batch = new ArrayList<>(IntStream.range(first, newcomer)
                        .mapToObj(BackupBenchmark::liveEventOf)
                        .toList());
                int newCookies = batch.size();
                while (batch.size() < LIVE_BATCH) {
                    batch.add(historyOf(random.nextInt(people), 0).getFirst());
                }
                LockSupport.parkNanos(due - System.nanoTime());
                long dueNanos = due;
                senders.execute(() -> {
                    List<Result> results = original.send(batch);
                    waits.add(new Wait(dueNanos, System.nanoTime() - dueNanos));
                    IntStream.range(0, newCookies)
                            .forEach(i ->
                                    liveCookieAt.set(first + i, results.get(i).position()));
                });
            }
        }
    }

    /** The model has its own IDs and positions, so those are held against the original's export and the load's results. */
    private void compare(Tenant tenant, Map<Integer, Label> before, long position) {
        var seen = new AtomicLong();
        forEachProfile(tenant, (key, profile) -> {
            int person = key / 4;
            var model = new Model();
            long step = 0;
            for (Event event : historyOf(person, position)) {
                String[] identifiers = event.identifiers().toArray(String[]::new);
                model.apply(
                        ++step,
                        event.id() == null
                                ? io.idgraph.testkit.model.Event.link(event.ts(), identifiers)
                                : io.idgraph.testkit.model.Event.unlink(event.id(), event.ts(), identifiers));
            }
            List<String> expected =
                    model.resolve(profile.identifiers().getFirst()).members();
            boolean grew = expected.contains(cookie(person, 3));
            require(
                    Set.copyOf(expected).equals(Set.copyOf(profile.identifiers()))
                            && profile.profileId().equals(before.get(key).profileId())
                            && profile.version()
                                    == (grew
                                            ? liveCookieAt.get(person)
                                            : before.get(key).version()),
                    "wrong: " + profile);
            seen.incrementAndGet();
        });
        require(seen.get() == before.size(), seen + " profiles in place of " + before.size());
    }

    /** The key is four times the person, and for a cookie that has been split off, that plus its number. */
    private static void forEachProfile(Tenant tenant, BiConsumer<Integer, Profile> action) {
        try (Export export = tenant.export()) {
            export.forEach(profile -> {
                String[] least = Collections.min(profile.identifiers()).split("[:-]", -1);
                action.accept(4 * Integer.parseInt(least[2]) + Integer.parseInt(least[1]), profile);
            });
        }
    }

    private void timed(String what, Step step) throws Exception {
        long start = System.nanoTime();
        step.run();
        long end = System.nanoTime();
        // Batches that are still under way belong to this step too.
        Thread.sleep(waits.isEmpty() || !loading.get() ? 0 : 5_000);
        long[] sorted = waits.stream()
                .filter(wait -> wait.dueNanos() >= start && wait.dueNanos() < end)
                .mapToLong(Wait::nanos)
                .sorted()
                .toArray();
        System.out.printf(
                "%-20s %6.1f s%s%n",
                what,
                (end - start) / 1e9,
                sorted.length == 0
                        ? ""
                        : ", writes p50 %d ms, p99 %d ms, longest %d ms"
                                .formatted(
                                        sorted[sorted.length / 2] / 1_000_000,
                                        sorted[sorted.length * 99 / 100] / 1_000_000,
                                        sorted[sorted.length - 1] / 1_000_000));
    }

    private static IdgraphClient client(String urls, String key) {
        return IdgraphClient.builder(Stream.of(urls.split(",")).map(URI::create).toList(), key)
                .onRetry(failure -> {
                    if (failure.getMessage().contains("backup")) {
                        System.out.println(failure.getMessage());
                    }
                })
                .build();
    }

    private static void require(boolean condition, String flaw) {
        if (!condition) {
            throw new AssertionError(flaw);
        }
    }

    private interface Step {
        void run() throws Exception;
    }
}
