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
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds the work that accounts have under way, so that a flood waits here and not in front of everybody else. Accounts
 * that wait are served in a ring. Work stops counting at some age: it is then waiting for something, such as an
 * election, and must not hold up other calls. Any thread may call it.
 */
final class AdmissionQueue {
    /** How often those who wait are looked at, if no work ends. */
    static final long CHECK_MILLIS = 20;

    /** A line that has turned nobody away for so long is no longer flooded. */
    private static final long FLOOD_LASTS_MILLIS = 2_000;

    private final Bound bound;
    private final long countsForMillis;
    private final LongSupplier millis;
    private final Executor afterPause;

    /** An account is here only while it has work that counts or waits. */
    private final Map<String, Line> lines = new HashMap<>();

    private final SequencedSet<Line> ring = new LinkedHashSet<>();
    private final Deque<Turn> byAge = new ArrayDeque<>();
    private long weightOfAll;
    private long waitingOfAll;
    private boolean isWatched;

    /** Says whether an account may begin more work, given the weights that count now. */
    interface Bound {
        boolean allows(String account, long ownWeight, long weightOfAll, int accounts);
    }

    /** Work that is under way. */
    static final class Turn {
        private final Line line;
        private final long beganAt;
        private long weight;

        private Turn(Line line, long beganAt) {
            this.line = line;
            this.beganAt = beganAt;
        }

        String account() {
            return line.account;
        }

        long beganAt() {
            return beganAt;
        }
    }

    private record Waiter(long weight, long until, CompletableFuture<Turn> granted) {}

    private static final class Line {
        final String account;
        final Deque<Waiter> waiters = new ArrayDeque<>(0);
        long weight;
        long waitingWeight;
        long excessWeight;
        long floodedUntil = Long.MIN_VALUE;
        long refusedUntil = Long.MIN_VALUE;
        String reason = "more is being sent than this node can take just now; nothing was saved";

        Line(String account) {
            this.account = account;
        }
    }

    AdmissionQueue(Bound bound, long countsForMillis) {
        this(
                bound,
                countsForMillis,
                () -> System.nanoTime() / 1_000_000,
                CompletableFuture.delayedExecutor(CHECK_MILLIS, MILLISECONDS, Runnable::run));
    }

    /** {@code afterPause} runs a task {@link #CHECK_MILLIS} later. */
    AdmissionQueue(Bound bound, long countsForMillis, LongSupplier millis, Executor afterPause) {
        this.bound = bound;
        this.countsForMillis = countsForMillis;
        this.millis = millis;
        this.afterPause = afterPause;
    }

    long nowMillis() {
        return millis.getAsLong();
    }

    synchronized long waitingWeight() {
        return waitingOfAll;
    }

    /** Whether work may start now. If it does not finish at once, it must then {@link #begin}. */
    synchronized boolean isFree(String account) {
        dropOld();
        Line line = lines.get(account);
        return line == null
                ? bound.allows(account, 0, weightOfAll, lines.size() + 1)
                : line.waiters.isEmpty() && hasRoom(line);
    }

    /** The weight must be positive. */
    synchronized Turn begin(String account, long weight) {
        var turn = new Turn(lines.computeIfAbsent(account, Line::new), nowMillis());
        byAge.add(turn);
        count(turn, weight);
        return turn;
    }

    /**
     * Throws a 429 unless more of the account's work may wait. A burst may form a long line. Once that has overflowed it
     * is a flood, for which a long line would only add to every wait and burden the collector, so its oldest are turned away.
     */
    synchronized void requireRoomToWait(String account, long burstWeight, long floodWeight) {
        dropOld();
        Line line = lines.get(account);
        if (line == null) {
            return;
        }
        long now = nowMillis();
        if (line.waitingWeight >= (now < line.floodedUntil ? floodWeight : burstWeight)) {
            line.excessWeight =
                    line.waitingWeight >= burstWeight ? line.waitingWeight - floodWeight : line.excessWeight;
            throw turnAway(line);
        }
        if (now < line.refusedUntil && !hasRoom(line)) {
            throw turnAway(line);
        }
    }

    /** Completes on any thread, with a turn that has begun or with a 429. */
    CompletableFuture<Turn> await(String account, long weight, long patienceMillis) {
        var granted = new CompletableFuture<Turn>();
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            Line line = lines.computeIfAbsent(account, Line::new);
            line.waiters.add(new Waiter(weight, nowMillis() + patienceMillis, granted));
            countWaiting(line, weight);
            ring.add(line);
            serve(line, news);
            watch();
        }
        news.forEach(Runnable::run);
        return granted;
    }

    void end(Turn turn) {
        reweigh(turn, Long.MIN_VALUE);
    }

    /** Adds to the weight of a turn that still counts. It ends once none is left. */
    void reweigh(Turn turn, long change) {
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            if (turn.weight > 0) {
                count(turn, Math.max(change, -turn.weight));
                serve(turn.line, news);
            }
        }
        news.forEach(Runnable::run);
    }

    /** The cluster has refused this work, so the account's excess is told the same at once, in place of waiting. */
    synchronized void noteRefusal(Turn turn, String reason) {
        turn.line.reason = reason;
        turn.line.refusedUntil = nowMillis() + FLOOD_LASTS_MILLIS;
    }

    /** Waiters hear the news outside the lock, since their work may begin at once. */
    private void serve(Line changed, List<Runnable> news) {
        if (!ring.isEmpty()) {
            dropOld();
            while (!ring.isEmpty() && grantOne(ring.getFirst(), news)) {}
            while (grantOne(changed, news)) {}
        }
    }

    private boolean grantOne(Line line, List<Runnable> news) {
        if (line.waiters.isEmpty() || !hasRoom(line)) {
            return false;
        }
        Waiter next = line.waiters.remove();
        countWaiting(line, -next.weight);
        Turn turn = begin(line.account, next.weight);
        news.add(() -> next.granted.complete(turn));
        ring.addLast(line);
        settle(line);
        return true;
    }

    private void watch() {
        if (!isWatched && !ring.isEmpty()) {
            isWatched = true;
            afterPause.execute(this::check);
        }
    }

    private void check() {
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            isWatched = false;
            for (Line line : List.copyOf(ring)) {
                turnAwayLate(line, news);
                serve(line, news);
            }
            watch();
        }
        news.forEach(Runnable::run);
    }

    private void turnAwayLate(Line line, List<Runnable> news) {
        long now = nowMillis();
        line.waiters.removeIf(waiter -> {
            boolean goes = waiter.until < now || line.excessWeight > 0;
            if (goes) {
                line.excessWeight = Math.max(0, line.excessWeight - waiter.weight);
                countWaiting(line, -waiter.weight);
                HttpError refusal = turnAway(line);
                news.add(() -> waiter.granted.completeExceptionally(refusal));
            }
            return goes;
        });
        line.excessWeight = 0;
        settle(line);
    }

    private HttpError turnAway(Line line) {
        line.floodedUntil = nowMillis() + FLOOD_LASTS_MILLIS;
        return HttpError.overloaded(line.reason);
    }

    private boolean hasRoom(Line line) {
        return bound.allows(line.account, line.weight, weightOfAll, lines.size());
    }

    private void dropOld() {
        long oldUpTo = byAge.isEmpty() ? 0 : nowMillis() - countsForMillis;
        while (!byAge.isEmpty() && (byAge.getFirst().weight == 0 || byAge.getFirst().beganAt <= oldUpTo)) {
            Turn old = byAge.removeFirst();
            if (old.weight > 0) {
                count(old, -old.weight);
            }
        }
    }

    private void count(Turn turn, long change) {
        turn.weight += change;
        turn.line.weight += change;
        weightOfAll += change;
        settle(turn.line);
    }

    private void countWaiting(Line line, long change) {
        line.waitingWeight += change;
        waitingOfAll += change;
    }

    private void settle(Line line) {
        if (line.waiters.isEmpty()) {
            if (!ring.isEmpty()) {
                ring.remove(line);
            }
            if (line.weight == 0) {
                lines.remove(line.account, line);
            }
        }
    }
}
