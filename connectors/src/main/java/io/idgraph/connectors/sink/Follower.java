package io.idgraph.connectors.sink;

import io.idgraph.client.ChangePage;
import io.idgraph.client.ChangePages;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.UnknownTopicIdException;

/**
 * Follows all tenants from their saved positions, until Kafka fails. Calls run on threads of their own, and hand their
 * results to the one thread that owns the state. A tenant is in at most one call, which keeps its order.
 */
final class Follower {
    /** Each round is one transaction, and asks for a busy tenant once. */
    private static final Duration ROUND = Duration.ofMillis(200);

    private static final Duration LONG_POLL = Duration.ofSeconds(25);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final int PAGE = 10_000;
    private static final int TENANTS_PER_CALL_MIN = 1_000;

    /** Bounds the memory of answers. */
    private static final int CALLS_WANTED = 12;

    private static final int TENANTS_LISTED_PER_SECOND = 5_000;

    private final IdgraphClient client;
    private final SinkTopics topics;
    private final SinkRecords records;
    private final Transactions out;
    private final Consumer<String> onTrouble;
    private final Map<String, Followed> tenants = new HashMap<>();
    private final List<Followed> ready = new ArrayList<>();
    private final List<Followed> lost = new ArrayList<>();
    private final BlockingQueue<Runnable> results = new LinkedBlockingQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("sink-", 0).daemon().factory());
    private int openCalls;
    private boolean isReloading;
    private long rounds;
    private long uncommitted;

    private static final class Followed {
        final String name;
        String cursor;
        EmailHashes hashes;
        long changedInRound;
        long pagedAt = System.nanoTime();

        Followed(String name, String cursor, EmailHashes hashes) {
            this.hashes = hashes;
            this.name = name;
            this.cursor = cursor;
        }
    }

    Follower(
            IdgraphClient client,
            SinkTopics topics,
            SinkRecords records,
            Transactions out,
            Consumer<String> onTrouble) {
        this.client = client;
        this.topics = topics;
        this.records = records;
        this.out = out;
        this.onTrouble = onTrouble;
    }

    /** Tells how many changes each commit has published. */
    void run(Map<String, String> cursors, BooleanSupplier isStopped, LongConsumer onCommit)
            throws InterruptedException {
        cursors.forEach(this::follow);
        try {
            list();
            while (!isStopped.getAsBoolean()) {
                long end = System.nanoTime() + ROUND.toNanos();
                rounds++;
                reloadLost();
                askForReady();
                for (long left = ROUND.toNanos(); left > 0; left = end - System.nanoTime()) {
                    Optional.ofNullable(results.poll(left, TimeUnit.NANOSECONDS))
                            .ifPresent(Runnable::run);
                }
                out.commit();
                onCommit.accept(uncommitted);
                uncommitted = 0;
            }
        } finally {
            threads.shutdownNow();
        }
    }

    private void follow(String name, String cursor) {
        if (!tenants.containsKey(name)) {
            var tenant = new Followed(name, cursor, new EmailHashes(client.tenant(name)));
            tenants.put(name, tenant);
            queue(tenant);
        }
    }

    private void queue(Followed tenant) {
        (tenant.cursor.equals(SinkRecords.LOST) ? lost : ready).add(tenant);
    }

    private void list() {
        start(
                () -> {
                    List<String> names = client.tenantNames();
                    if (!topics.idOfMap().equals(records.idOfMap())) {
                        throw new UnknownTopicIdException("the map topic has been made anew");
                    }
                    return () -> {
                        names.forEach(name -> follow(name, ChangePages.BEGINNING));
                        after(Duration.ofSeconds(1L + names.size() / TENANTS_LISTED_PER_SECOND), this::list);
                    };
                },
                this::list);
    }

    /** The idlest go together, so they soon settle in calls that stay open, and busy tenants' calls stay short. */
    private void askForReady() {
        ready.sort(Comparator.comparingLong(tenant -> tenant.changedInRound));
        int perCall = Math.max(TENANTS_PER_CALL_MIN, Math.ceilDiv(tenants.size(), CALLS_WANTED));
        ready.stream().gather(Gatherers.windowFixed(perCall)).forEach(this::ask);
        ready.clear();
    }

    private void ask(List<Followed> asked) {
        Map<String, String> after = new HashMap<>();
        asked.forEach(tenant -> after.put(tenant.name, tenant.cursor));
        // Beside a busy tenant, an idle one's cursor moves only in a call that does not wait.
        long stale = System.nanoTime() - 2 * LONG_POLL.toNanos();
        boolean waits = openCalls++ < 2 * CALLS_WANTED && asked.stream().allMatch(tenant -> tenant.pagedAt - stale > 0);
        start(
                () -> {
                    ChangePages found = client.changes(after, PAGE, waits ? LONG_POLL : Duration.ZERO);
                    List<ProducerRecord<byte[], byte[]>> made = new ArrayList<>();
                    asked.forEach(tenant -> made.addAll(recordsOf(tenant, found)));
                    return () -> {
                        openCalls--;
                        out.send(made);
                        asked.forEach(tenant -> advance(tenant, found));
                    };
                },
                () -> {
                    openCalls--;
                    ready.addAll(asked);
                });
    }

    /** If the tenant's policy cannot be read, that error takes the place of its page, and the others go on. */
    private List<ProducerRecord<byte[], byte[]>> recordsOf(Followed tenant, ChangePages found) {
        ChangePage page = found.pages().get(tenant.name);
        try {
            return page == null || page.cursor().equals(tenant.cursor)
                    ? List.of()
                    : records.of(tenant.name, page, tenant.hashes);
        } catch (IdgraphException e) {
            found.pages().remove(tenant.name);
            found.errors().put(tenant.name, e);
            return List.of();
        }
    }

    private void advance(Followed tenant, ChangePages found) {
        ChangePage page = found.pages().get(tenant.name);
        IdgraphException error = found.errors().get(tenant.name);
        if (page != null) {
            tenant.cursor = page.cursor();
            tenant.pagedAt = System.nanoTime();
            tenant.changedInRound = page.changes().isEmpty() ? tenant.changedInRound : rounds;
            uncommitted += page.changes().size();
        }
        if (error == null) {
            queue(tenant);
        } else if (error.status() == 404 && tenant.cursor.equals(ChangePages.BEGINNING)) {
            tenants.remove(tenant.name);
        } else if (error.status() == 404 || error.status() == 409 || error.status() == 410) {
            // Saved, since the old cursor could become good again, and would then meet a map that is half reloaded.
            tenant.cursor = SinkRecords.LOST;
            out.send(List.of(records.position(tenant.name, tenant.cursor)));
            queue(tenant);
        } else {
            retry(tenant, error);
        }
    }

    /** Only just after a commit. All go together, since each reload reads the whole map. */
    private void reloadLost() {
        if (isReloading || lost.isEmpty()) {
            return;
        }
        List<Followed> batch = List.copyOf(lost);
        lost.clear();
        isReloading = true;
        var reload = new Reload(records, out);
        start(
                () -> {
                    reload.run(batch.stream().map(tenant -> tenant.name).toList(), client, topics);
                    return () -> {
                        isReloading = false;
                        batch.forEach(tenant -> resume(tenant, reload));
                    };
                },
                () -> {
                    isReloading = false;
                    lost.addAll(batch);
                });
    }

    private void resume(Followed tenant, Reload reload) {
        IdgraphException error = reload.failed.get(tenant.name);
        Reload.Start start =
                reload.done.getOrDefault(tenant.name, Optional.empty()).orElse(null);
        if (error != null) {
            retry(tenant, error);
        } else if (start == null) {
            out.send(records.ofDeletion(tenant.name));
            tenants.remove(tenant.name);
        } else {
            out.send(records.ofReset(tenant.name, start.position(), start.cursor()));
            tenant.cursor = start.cursor();
            // It may be another tenant of that name by now, with another policy.
            tenant.hashes = new EmailHashes(client.tenant(tenant.name));
            queue(tenant);
        }
    }

    private void retry(Followed tenant, IdgraphException error) {
        onTrouble.accept(tenant.name + ": " + error.getMessage());
        after(PAUSE_AFTER_FAILURE, () -> queue(tenant));
    }

    /** The call gives what to do with its result. */
    private void start(Supplier<Runnable> call, Runnable retry) {
        threads.execute(() -> {
            try {
                results.add(call.get());
            } catch (RuntimeException | Error e) {
                results.add(() -> {
                    if (!(e instanceof IdgraphException failure && mayPass(failure))) {
                        throw e;
                    }
                    onTrouble.accept(String.valueOf(e.getMessage()));
                    after(PAUSE_AFTER_FAILURE, retry);
                });
            }
        });
    }

    static boolean mayPass(IdgraphException failure) {
        return failure.isTemporary()
                || failure.status() >= 500
                || failure.code().equals("bad_answer");
    }

    private void after(Duration pause, Runnable task) {
        CompletableFuture.delayedExecutor(pause.toMillis(), TimeUnit.MILLISECONDS, results::add)
                .execute(task);
    }
}
