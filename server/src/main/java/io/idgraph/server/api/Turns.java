package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Bounds how much work each account has under way, so that its flood waits here and not in front of everybody else.
 * Work stops counting after a period or two: it is then waiting for something, such as an election, and must not hold
 * up the account's other calls. Any thread may call it.
 */
final class Turns {
    static final long PERIOD_MILLIS = 50;
    static final long WAIT_MILLIS_MAX = 2_000;

    private final int weightMax;
    private final LongSupplier millis;
    private final Executor afterPeriod;

    /** An account is here only while it has work under way or waiting. */
    private final Map<String, Line> lines = new ConcurrentHashMap<>();

    /** Work that is under way. */
    record Turn(String account, int weight, long period) {}

    private record Waiter(int weight, long since, CompletableFuture<Turn> granted) {}

    private final class Line {
        final Deque<Waiter> waiters = new ArrayDeque<>(0);
        long period;
        int weightOfPeriod;
        int weightOfLastPeriod;
        int underWay;
        boolean isWatched;
        volatile boolean isFull;

        void moveTo(long now) {
            if (now != period) {
                weightOfLastPeriod = now == period + 1 ? weightOfPeriod : 0;
                weightOfPeriod = 0;
                period = now;
            }
        }

        boolean hasRoom() {
            return weightOfPeriod + weightOfLastPeriod < weightMax;
        }
    }

    /** {@code afterPeriod} runs a task one period later. */
    Turns(int weightMax, LongSupplier millis, Executor afterPeriod) {
        this.weightMax = weightMax;
        this.millis = millis;
        this.afterPeriod = afterPeriod;
    }

    /** Whether work may start now. If it does not finish at once, it must then {@link #begin}. */
    boolean isFree(String account) {
        Line line = lines.get(account);
        return line == null || !line.isFull;
    }

    synchronized Turn begin(String account, int weight) {
        Line line = lineOf(account);
        line.underWay++;
        line.weightOfPeriod += weight;
        line.isFull = !line.hasRoom() || !line.waiters.isEmpty();
        return new Turn(account, weight, line.period);
    }

    /** Completes on any thread, with a turn that has begun or with a 429. */
    CompletableFuture<Turn> await(String account, int weight) {
        var granted = new CompletableFuture<Turn>();
        synchronized (this) {
            lineOf(account).waiters.add(new Waiter(weight, millis.getAsLong(), granted));
        }
        advance(account);
        return granted;
    }

    void end(Turn turn) {
        synchronized (this) {
            Line line = lineOf(turn.account);
            line.underWay--;
            if (turn.period == line.period) {
                line.weightOfPeriod -= turn.weight;
            } else if (turn.period == line.period - 1) {
                line.weightOfLastPeriod -= turn.weight;
            }
            if (line.waiters.isEmpty()) {
                settle(turn.account, line);
                return;
            }
        }
        advance(turn.account);
    }

    private void advance(String account) {
        List<Runnable> news = new ArrayList<>();
        synchronized (this) {
            Line line = lineOf(account);
            for (Waiter next = line.waiters.peek(); next != null; next = line.waiters.peek()) {
                CompletableFuture<Turn> granted = next.granted;
                if (millis.getAsLong() - next.since > WAIT_MILLIS_MAX) {
                    news.add(() -> granted.completeExceptionally(
                            HttpError.overloaded("this tenant is asking more than its share of the node")));
                } else if (line.hasRoom()) {
                    Turn turn = begin(account, next.weight);
                    news.add(() -> granted.complete(turn));
                } else {
                    break;
                }
                line.waiters.remove();
            }
            settle(account, line);
        }
        news.forEach(Runnable::run);
    }

    private void settle(String account, Line line) {
        line.isFull = !line.hasRoom() || !line.waiters.isEmpty();
        if (line.waiters.isEmpty() && line.underWay == 0) {
            lines.remove(account);
        } else if (!line.waiters.isEmpty() && !line.isWatched) {
            line.isWatched = true;
            afterPeriod.execute(() -> {
                synchronized (this) {
                    line.isWatched = false;
                }
                advance(account);
            });
        }
    }

    private Line lineOf(String account) {
        Line line = lines.computeIfAbsent(account, _ -> new Line());
        line.moveTo(millis.getAsLong() / PERIOD_MILLIS);
        return line;
    }
}
