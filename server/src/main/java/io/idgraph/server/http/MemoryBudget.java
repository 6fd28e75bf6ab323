package io.idgraph.server.http;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the memory held by requests and answers in flight. An account may use no more than it leaves free, so one
 * takes at most half, a second half of the rest, and a quiet tenant always finds room.
 */
public final class MemoryBudget {
    private final long capacity;
    private final Map<String, Long> usedByAccount = new HashMap<>();
    private final AtomicInteger leases = new AtomicInteger();
    private long used;

    public MemoryBudget(long capacity) {
        this.capacity = capacity;
    }

    public synchronized long usedBytes() {
        return used;
    }

    int leaseCount() {
        return leases.get();
    }

    Lease lease(String account) {
        leases.incrementAndGet();
        return new Lease(account);
    }

    private synchronized boolean tryCharge(String account, long bytes) {
        if (usedByAccount.getOrDefault(account, 0L) + bytes > capacity - used - bytes) {
            return false;
        }
        charge(account, bytes);
        return true;
    }

    private synchronized void charge(String account, long bytes) {
        used += bytes;
        usedByAccount.merge(account, bytes, (before, change) -> before + change == 0 ? null : before + change);
    }

    /** One request's part of the budget. Once it has ended, work that outlived the request can charge nothing. */
    final class Lease {
        private String account;
        private long bytes;
        private boolean ended;

        private Lease(String account) {
            this.account = account;
        }

        /** Throws a 429 if there is no room. */
        void growTo(long newBytes) {
            if (newBytes > bytes && !ended) {
                if (!tryCharge(account, newBytes - bytes)) {
                    throw HttpError.overloaded("too many requests are in flight; nothing was saved");
                }
                bytes = newBytes;
            }
        }

        void moveTo(String other) {
            if (!other.equals(account)) {
                long held = bytes;
                set(0);
                account = other;
                growTo(held);
            }
        }

        /** For memory that is already in use, where refusing would free nothing. */
        void set(long newBytes) {
            if (newBytes != bytes && !ended) {
                charge(account, newBytes - bytes);
                bytes = newBytes;
            }
        }

        void end() {
            if (!ended) {
                set(0);
                ended = true;
                leases.decrementAndGet();
            }
        }
    }
}
