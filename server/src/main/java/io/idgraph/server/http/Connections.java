package io.idgraph.server.http;

import io.netty.channel.Channel;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the number of open connections within a limit. A newcomer always gets in: the account that has the most
 * connections loses its oldest that is not being served. Any thread may call it.
 */
final class Connections {
    /** Sockets that may be open beyond the limit while those that they displace are closed. */
    static final int OVERLAP = 16;

    /** Every connection starts without an account, so a burst of newcomers must not only displace one another. */
    private static final int NEWCOMERS_ONE_IN = 8;

    private static final String NO_ACCOUNT = "";

    private final int limit;
    private final Map<String, SequencedSet<Seat>> byAccount = new HashMap<>();
    private int seated;
    private int sockets;
    private volatile boolean keepingAlive = true;
    private @Nullable Channel pausedListener;

    Connections(int limit) {
        this.limit = limit;
    }

    synchronized int count() {
        return sockets;
    }

    /** Called on the accepting thread, which must not run ahead of the threads that close sockets. */
    synchronized void accepted(Channel listener) {
        if (++sockets >= limit + OVERLAP) {
            pausedListener = listener;
            listener.config().setAutoRead(false);
        }
    }

    void stopKeepingAlive() {
        keepingAlive = false;
    }

    Seat seat(Channel channel) {
        var seat = new Seat(channel);
        channel.closeFuture().addListener(_ -> closed(seat));
        Seat displaced = add(seat);
        if (displaced != null) {
            displaced.channel.close();
        }
        return seat;
    }

    private synchronized @Nullable Seat add(Seat seat) {
        Seat displaced = seated < limit ? null : Objects.requireNonNullElse(leastDeserving(), seat);
        enter(seat);
        if (displaced != null) {
            leave(displaced);
        }
        return displaced;
    }

    private synchronized void closed(Seat seat) {
        leave(seat);
        if (--sockets < limit + OVERLAP && pausedListener != null) {
            pausedListener.config().setAutoRead(true);
            pausedListener = null;
        }
    }

    private @Nullable Seat leastDeserving() {
        Seat chosen = null;
        int most = Integer.MIN_VALUE;
        for (var account : byAccount.entrySet()) {
            int size = account.getValue().size() - (account.getKey().equals(NO_ACCOUNT) ? limit / NEWCOMERS_ONE_IN : 0);
            Seat idle = size > most ? oldestIdle(account.getValue()) : null;
            if (idle != null) {
                chosen = idle;
                most = size;
            }
        }
        return chosen;
    }

    /** Busy ones go to the back, so that the next search does not pass them again. */
    private static @Nullable Seat oldestIdle(SequencedSet<Seat> seats) {
        for (int left = seats.size(); left > 0; left--) {
            Seat oldest = seats.getFirst();
            if (!oldest.busy) {
                return oldest;
            }
            seats.addLast(oldest);
        }
        return null;
    }

    private void enter(Seat seat) {
        byAccount.computeIfAbsent(seat.account, _ -> new LinkedHashSet<>()).add(seat);
        seated++;
    }

    private boolean leave(Seat seat) {
        SequencedSet<Seat> seats = byAccount.get(seat.account);
        if (seats == null || !seats.remove(seat)) {
            return false;
        }
        if (seats.isEmpty()) {
            byAccount.remove(seat.account);
        }
        seated--;
        return true;
    }

    /** One connection's place. */
    final class Seat {
        private final Channel channel;
        private String account = NO_ACCOUNT;
        private volatile boolean busy;

        private Seat(Channel channel) {
            this.channel = channel;
        }

        boolean mayKeepAlive() {
            return keepingAlive;
        }

        void setBusy(boolean isBusy) {
            busy = isBusy;
        }

        /** A connection belongs to the first account that shows a key on it. */
        void claimFor(String owner) {
            if (account.isEmpty()) {
                synchronized (Connections.this) {
                    boolean wasSeated = leave(this);
                    account = owner;
                    if (wasSeated) {
                        enter(this);
                    }
                }
            }
        }
    }
}
