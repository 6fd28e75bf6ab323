package io.idgraph.server.http;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the requests in flight, and the memory that they and their answers hold. Of either, an account may use no more
 * than it leaves free, so one takes at most half, a second half of the rest, and a quiet tenant always finds room.
 * Probes are counted, but never refused.
 */
final class MemoryBudget {
    private static final int PROBES_ONE_IN = 16;

    private final long bytesMax;
    private final int requestsMax;
    private final Map<String, Account> accounts = new HashMap<>();
    private long usedBytes;
    private volatile int requests;
    private long requestsEver;

    private static final class Account {
        final String name;
        final boolean isProbes;
        long bytes;
        int requests;

        Account(String name) {
            this.name = name;
            isProbes = name.equals(Application.PROBES);
        }
    }

    MemoryBudget(long bytesMax, int requestsMax) {
        this.bytesMax = bytesMax;
        this.requestsMax = requestsMax;
    }

    synchronized long usedBytes() {
        return usedBytes;
    }

    int leaseCount() {
        return requests;
    }

    synchronized long leasesEver() {
        return requestsEver;
    }

    /** Throws a 429 if there is no room. */
    Lease lease(String account, long bytes) {
        return new Lease(open(account, bytes), bytes);
    }

    private synchronized Account open(String name, long bytes) {
        Account account = accounts.computeIfAbsent(name, Account::new);
        account.requests++;
        requestsEver += account.isProbes ? 0 : 1;
        requests = requests + (account.isProbes ? 0 : 1);
        if (!(account.isProbes || account.requests <= requestsMax - requests) || !tryCharge(account, bytes)) {
            close(account, 0);
            throw refusal();
        }
        return account;
    }

    private synchronized void close(Account account, long bytes) {
        charge(account, -bytes);
        requests = requests - (account.isProbes ? 0 : 1);
        if (--account.requests == 0) {
            accounts.remove(account.name);
        }
    }

    private synchronized boolean tryCharge(Account account, long bytes) {
        boolean fits = account.isProbes || account.bytes + bytes <= bytesMax - usedBytes - bytes;
        if (fits) {
            charge(account, bytes);
        }
        return fits;
    }

    private synchronized void charge(Account account, long bytes) {
        usedBytes += bytes;
        account.bytes += bytes;
    }

    private static HttpError refusal() {
        return HttpError.overloaded("this tenant has too many requests and answers in flight; nothing was saved");
    }

    /** One request's part of the budget. Once it has ended, work that outlived the request can charge nothing. */
    final class Lease {
        private Account account;
        private long bytes;
        private long backlogBytes;
        private boolean ended;

        private Lease(Account account, long bytes) {
            this.account = account;
            this.bytes = bytes;
        }

        /** Throws a 429 if there is no room. */
        void growTo(long newBytes) {
            if (newBytes > bytes && !ended) {
                if (!tryCharge(account, newBytes - bytes)) {
                    throw refusal();
                }
                bytes = newBytes;
            }
        }

        /** The same for an answer or a parsed body, which must be possible on an idle node however small that is. */
        void growTowards(long newBytes) {
            growTo(Math.min(newBytes, bytesMax / 3));
        }

        /** Throws a 429 if the other account has no room. */
        void moveTo(String other) {
            if (!other.equals(account.name) && !ended) {
                long held = bytes;
                set(0);
                setBacklog(0);
                Account opened = open(other, held);
                close(account, 0);
                account = opened;
                bytes = held;
            }
        }

        /** For memory that is already in use, where refusing would free nothing. */
        void set(long newBytes) {
            if (newBytes != bytes && !ended) {
                charge(account, newBytes - bytes);
                bytes = newBytes;
            }
        }

        /** For later requests that have been read, and wait behind this one. */
        void setBacklog(long newBytes) {
            if (newBytes != backlogBytes && !ended) {
                charge(account, newBytes - backlogBytes);
                backlogBytes = newBytes;
            }
        }

        /** Since probes are never refused, their unread answers must be bounded by hanging up. */
        boolean isProbeBeyondShare() {
            synchronized (MemoryBudget.this) {
                return account.isProbes && account.bytes > bytesMax / PROBES_ONE_IN;
            }
        }

        void end() {
            if (!ended) {
                ended = true;
                close(account, bytes + backlogBytes);
            }
        }
    }
}
