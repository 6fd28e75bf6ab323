package io.idgraph.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds the reads that each account has under way, so that a flood waits here and not in front of everybody else. Work
 * stops counting at some age: it is then waiting for something, such as an election, and must not hold up other calls.
 * Any thread may call it.
 */
final class AdmissionQueue {
    /** How often those who wait are looked at, if no work ends. */
    static final long CHECK_MILLIS = 20;

    private final long weightMax;
    private final long countsForMillis;
    private final LongSupplier millis;
    private final Executor afterPause;

    /** An account is here only while it has work that counts or waits. */
    private final Map<String, Line> lines = new HashMap<>();

    private final Set<Line> waiting = new LinkedHashSet<>();
    private final Deque<Turn> byAge = new ArrayDeque<>();
    private boolean isWatched;

    /** Work that is under way. */
    static final class Turn {
        private final Line line;
        private final long beganAt;
        private long weight;

        private Turn(Line line, long beganAt, long weight) {
            this.line = line;
            this.beganAt = beganAt;
            this.weight = weight;
        }
    }

    private record Waiter(long weight, long until, CompletableFuture<Turn> granted) {}

    private static final class Line {
        final String account;
        final Deque<Waiter> waiters = new ArrayDeque<>(0);
        long weight;

        Line(String account) {
            this.account = account;
        }
    }

    AdmissionQueue(long weightMax, long countsForMillis) {
        this(
                weightMax,
                countsForMillis,
                () -> System.nanoTime() / 1_000_000,
                CompletableFuture.delayedExecutor(CHECK_MILLIS, MILLISECONDS, Runnable::run));
    }

    /** {@code afterPause} runs a task {@link #CHECK_MILLIS} later. */
    AdmissionQueue(long weightMax, long countsForMillis, LongSupplier millis, Executor afterPause) {
        this.weightMax = weightMax;
        this.countsForMillis = countsForMillis;
        this.millis = millis;
        this.afterPause = afterPause;
    }

    /** Whether work may start now. If it does not finish at once, it must then {@link #begin}. */
    synchronized boolean isFree(String account) {
        dropOld();
        Line line = lines.get(account);
        return line == null || (line.waiters.isEmpty() && line.weight < weightMax);
    }

    /** The weight must be positive. */
    synchronized Turn begin(String account, long weight) {
        var turn = new Turn(lines.computeIfAbsent(account, Line::new), millis.getAsLong(), weight);
        byAge.add(turn);
        turn.line.weight += weight;
        return turn;
    }

    /** Completes on any thread, with a turn that has begun or with a 429. */
    CompletableFuture<Turn> await(String account, long weight, long patienceMillis) {
        var granted = new CompletableFuture<Turn>();
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            Line line = lines.computeIfAbsent(account, Line::new);
            line.waiters.add(new Waiter(weight, millis.getAsLong() + patienceMillis, granted));
            waiting.add(line);
            serve(line, news);
            watch();
        }
        news.forEach(Runnable::run);
        return granted;
    }

    void end(Turn turn) {
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            stopCounting(turn);
            serve(turn.line, news);
        }
        news.forEach(Runnable::run);
    }

    /** Waiters hear the news outside the lock, since their work may begin at once. */
    private void serve(Line line, List<Runnable> news) {
        if (line.waiters.isEmpty()) {
            return;
        }
        dropOld();
        while (!line.waiters.isEmpty() && line.weight < weightMax) {
            Waiter next = line.waiters.remove();
            Turn turn = begin(line.account, next.weight);
            news.add(() -> next.granted.complete(turn));
        }
        settle(line);
    }

    private void watch() {
        if (!isWatched && !waiting.isEmpty()) {
            isWatched = true;
            afterPause.execute(this::check);
        }
    }

    private void check() {
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            isWatched = false;
            for (Line line : List.copyOf(waiting)) {
                turnAwayLate(line, news);
                serve(line, news);
            }
            watch();
        }
        news.forEach(Runnable::run);
    }

    private void turnAwayLate(Line line, List<Runnable> news) {
        long now = millis.getAsLong();
        line.waiters.removeIf(waiter -> {
            if (waiter.until < now) {
                news.add(() -> waiter.granted.completeExceptionally(
                        HttpError.overloaded("more is being sent than this node can take just now")));
            }
            return waiter.until < now;
        });
        settle(line);
    }

    private void dropOld() {
        long oldUpTo = byAge.isEmpty() ? 0 : millis.getAsLong() - countsForMillis;
        while (!byAge.isEmpty() && (byAge.getFirst().weight == 0 || byAge.getFirst().beganAt <= oldUpTo)) {
            stopCounting(byAge.removeFirst());
        }
    }

    private void stopCounting(Turn turn) {
        if (turn.weight > 0) {
            turn.line.weight -= turn.weight;
            turn.weight = 0;
            settle(turn.line);
        }
    }

    private void settle(Line line) {
        if (line.waiters.isEmpty()) {
            if (!waiting.isEmpty()) {
                waiting.remove(line);
            }
            if (line.weight == 0) {
                lines.remove(line.account, line);
            }
        }
    }
}
