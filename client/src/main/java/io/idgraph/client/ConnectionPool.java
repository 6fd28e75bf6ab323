package io.idgraph.client;

import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The idle connections to one URL. Behind a balancer they may lead to any node, and those to one that has fallen silent look like
 * the rest. So when one fails, its whole generation is given up. Thread-safe.
 */
final class ConnectionPool {
    /** Balancers and firewalls forget idle connections without a word, some after half a minute. */
    private static final Duration IDLE_MAX = Duration.ofSeconds(20);

    /** Failures that may be a tenant's must not have all calls dial again and again. */
    private static final Duration BETWEEN_RENEWALS = Duration.ofSeconds(5);

    private final Dialer dialer;

    /** The last one used comes first. A node serves a connection faster if it carries only lookups. */
    private final Deque<Connection> forLookups = new ArrayDeque<>();

    private final Deque<Connection> forOthers = new ArrayDeque<>();
    private int generation;
    private Deadline nextRenewal = Deadline.now();
    private boolean sweepIsTimed;

    ConnectionPool(Dialer dialer) {
        this.dialer = dialer;
    }

    synchronized @Nullable Connection takeIdle(boolean forLookup) {
        return (forLookup ? forLookups : forOthers).pollFirst();
    }

    Connection dial(Consumer<Connection> onOpen) throws ConnectException {
        Connection connection = dialer.dial(onOpen);
        synchronized (this) {
            connection.generation = generation;
        }
        return connection;
    }

    /** After a whole answer. */
    synchronized void release(Connection connection, boolean forLookup) {
        if (!connection.isReusable() || connection.generation != generation) {
            connection.close();
            return;
        }
        connection.idleSince = Deadline.now();
        (forLookup ? forLookups : forOthers).addFirst(connection);
        timeSweep();
    }

    /** @param wasSilent whether its node may well accept new connections, and answer none of them either */
    synchronized void failed(Connection connection, boolean wasSilent) {
        connection.close();
        if (connection.generation == generation) {
            beginGeneration(wasSilent);
        }
    }

    /** The node that answers here cannot serve, and a new connection may lead to another. */
    synchronized void renew() {
        if (nextRenewal.hasPassed()) {
            beginGeneration(true);
        }
    }

    private void beginGeneration(boolean atNextAddress) {
        generation++;
        closeIdleSince(Deadline.never());
        if (atNextAddress) {
            nextRenewal = Deadline.in(BETWEEN_RENEWALS);
            dialer.moveOn();
        }
    }

    private void timeSweep() {
        if (!sweepIsTimed && !(forLookups.isEmpty() && forOthers.isEmpty())) {
            sweepIsTimed = true;
            Timers.at(Deadline.in(IDLE_MAX.dividedBy(4)), this::sweep);
        }
    }

    private synchronized void sweep() {
        closeIdleSince(Deadline.in(IDLE_MAX.negated()));
        sweepIsTimed = false;
        timeSweep();
    }

    private void closeIdleSince(Deadline latest) {
        for (Deque<Connection> idle : List.of(forLookups, forOthers)) {
            while (!idle.isEmpty() && idle.getLast().idleSince.isBefore(latest)) {
                idle.removeLast().close();
            }
        }
    }
}
