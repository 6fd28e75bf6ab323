package io.idgraph.server.http;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requests in flight, and the memory that they and their answers hold. Of either, an account may use no more
 * than it leaves free, so one takes at most half, a second half of the rest, and a quiet tenant always finds room. Where
 * its weaker keys have taken that, its stronger ones get a quarter of what is left. Probes are counted, but never refused.
 *
 * <p>Callers without a key share one account. When it is full, a client that has fallen behind gives way, or else the
 * youngest of an address that holds more than that of the one in need. Failing that, it is the youngest that is younger
 * than the one in need, holds far more or comes far more slowly. So the uploads nearest their end do end.
 */
final class MemoryBudget {
    static final long DISPLACE_AFTER_NANOS = 250_000_000;

    /** How long a client may pause, however fast it was before. */
    static final long PAUSE_NANOS_MAX = 1_000_000_000;

    private static final String NO_ADDRESS = "";
    private static final int FAR_MORE_TIMES = 8;
    private static final int FAR_FASTER_TIMES = 4;
    private static final int PROBES_ONE_IN = 16;
    private static final int FREE_PER_STRONGER = 3;
    private static final int RANKS = Rank.values().length;

    private final long bytesMax;
    private final int requestsMax;
    private final LongSupplier nanos;
    private final Map<String, Account> accounts = new HashMap<>();
    private final SequencedSet<Lease> displaceable = new LinkedHashSet<>();
    private final Map<String, Long> keylessBytesByAddress = new HashMap<>();
    private final Tally usedBytes = new Tally();
    private final Tally usedRequests = new Tally();
    private long requestsEver;

    private static final class Account {
        final String name;
        final boolean isProbes;
        final Tally bytes = new Tally();
        final Tally requests = new Tally();

        Account(String name) {
            this.name = name;
            isProbes = name.equals(Application.PROBES);
        }
    }

    /** An amount, by the rank of those who hold it. */
    private static final class Tally {
        final long[] byRank = new long[RANKS];
        long total;

        void add(Rank rank, long amount) {
            byRank[rank.ordinal()] += amount;
            total += amount;
        }

        long ofWeakerThan(Rank rank) {
            long sum = 0;
            for (int weaker = 0; weaker < rank.ordinal(); weaker++) {
                sum += byRank[weaker];
            }
            return sum;
        }

        /** Whether an account, which has {@code own} of this, may take more. */
        boolean allows(Tally own, Rank rank, long more, long room) {
            long upToRank = ofWeakerThan(rank) + byRank[rank.ordinal()];
            long free = Math.min(room - total, rank.capOf(room) - upToRank) - more;
            return own.total + more <= free || own.total - own.ofWeakerThan(rank) + more <= free / FREE_PER_STRONGER;
        }
    }

    MemoryBudget(long bytesMax, int requestsMax, LongSupplier nanos) {
        this.bytesMax = bytesMax;
        this.requestsMax = requestsMax;
        this.nanos = nanos;
    }

    synchronized long usedBytes() {
        return usedBytes.total;
    }

    synchronized int leaseCount() {
        return (int) usedRequests.total;
    }

    synchronized long leasesEver() {
        return requestsEver;
    }

    /** Throws a 429 if there is no room. */
    Lease lease(String name, Rank rank, long bytes) {
        return lease(name, rank, bytes, NO_ADDRESS);
    }

    /** The same for a caller without a key, of whom only the address is known. */
    synchronized Lease lease(String name, Rank rank, long bytes, String address) {
        Account account = accountWithRoom(name, rank, bytes, address);
        requestsEver += account.isProbes ? 0 : 1;
        return new Lease(account, rank, bytes, address);
    }

    private Account accountWithRoom(String name, Rank rank, long bytes, String address) {
        Account account;
        do {
            account = accounts.get(name);
            account = account == null ? new Account(name) : account;
            boolean takesRequest = account.isProbes || usedRequests.allows(account.requests, rank, 1, requestsMax);
            if (takesRequest && fits(account, rank, bytes)) {
                return account;
            }
        } while (displaceOne(account, null, bytes, address));
        throw refusal();
    }

    private boolean fits(Account account, Rank rank, long bytes) {
        return account.isProbes || usedBytes.allows(account.bytes, rank, bytes, bytesMax);
    }

    private boolean displaceOne(Account account, @Nullable Lease inNeed, long neededInAll, String address) {
        if (!account.name.equals(Application.KEYLESS)) {
            return false;
        }
        long now = nanos.getAsLong();
        for (Lease lease : displaceable) {
            if (!lease.equals(inNeed) && now - lease.behindAtNanos >= 0 && lease.tryDisplace()) {
                return true;
            }
        }
        long besideIt = heldBy(address) - (inNeed == null ? 0 : inNeed.held());
        for (Lease lease : displaceable.reversed()) {
            boolean holdsMore = heldBy(lease.address) - lease.held() >= besideIt + neededInAll;
            if (holdsMore && !lease.address.equals(address) && lease.tryDisplace()) {
                return true;
            }
        }
        boolean isYounger = inNeed != null && displaceable.contains(inNeed);
        for (Lease lease : displaceable.reversed()) {
            isYounger &= !lease.equals(inNeed);
            if (!lease.address.equals(address) && heldBy(lease.address) < besideIt) {
                continue;
            }
            boolean holdsFarMore = lease.held() > FAR_MORE_TIMES * neededInAll;
            boolean isFarSlower = inNeed != null && inNeed.speedAt(now) > FAR_FASTER_TIMES * lease.speedAt(now);
            if ((isYounger || holdsFarMore || isFarSlower)
                    && now - lease.sinceNanos >= DISPLACE_AFTER_NANOS
                    && lease.tryDisplace()) {
                return true;
            }
        }
        return false;
    }

    private long heldBy(String address) {
        return keylessBytesByAddress.getOrDefault(address, 0L);
    }

    private static HttpError refusal() {
        return HttpError.overloaded("this tenant has too many requests and answers in flight; nothing was saved");
    }

    /** One request's part of the budget. Once it has ended, work that outlived the request can charge nothing. */
    final class Lease {
        private final String address;
        private Account account;
        private Rank rank;
        private long bytes;
        private long backlogBytes;
        private boolean ended;
        private BooleanSupplier giveWay = () -> false;
        private long sinceNanos;
        private volatile long behindAtNanos;
        private final AtomicLong sentWorthNanos = new AtomicLong();

        private Lease(Account account, Rank rank, long bytes, String address) {
            this.address = address;
            this.account = account;
            this.rank = rank;
            this.bytes = bytes;
            enter();
        }

        /** @param endWait is called on any thread, and says whether it has ended a wait for the client */
        void giveWayBy(BooleanSupplier endWait) {
            synchronized (MemoryBudget.this) {
                giveWay = endWait;
                sinceNanos = nanos.getAsLong();
                behindAtNanos = sinceNanos + PAUSE_NANOS_MAX;
                displaceable.add(this);
            }
        }

        /** The client has sent as much as may take this long at the least rate. */
        void noteProgress(long worthNanos) {
            if (rank == Rank.KEYLESS) {
                long now = nanos.getAsLong();
                sentWorthNanos.addAndGet(worthNanos);
                behindAtNanos = now + Math.min(Math.max(0, behindAtNanos - now) + worthNanos, PAUSE_NANOS_MAX);
            }
        }

        /** Throws a 429 if there is no room. */
        void growTo(long newBytes) {
            if (newBytes > bytes) {
                synchronized (MemoryBudget.this) {
                    if (!ended && !makeRoom(newBytes - bytes)) {
                        throw refusal();
                    }
                    set(newBytes);
                }
            }
        }

        /** The same for an answer or a parsed body, which must be possible on an idle node however small that is. */
        void growTowards(long newBytes) {
            growTo(Math.min(newBytes, bytesMax / 3));
        }

        /** Throws a 429 if the other account has no room. */
        void moveTo(String other, Rank otherRank) {
            synchronized (MemoryBudget.this) {
                if (other.equals(account.name) || ended) {
                    return;
                }
                leave();
                try {
                    account = accountWithRoom(other, otherRank, held(), address);
                    rank = otherRank;
                } finally {
                    enter();
                }
            }
        }

        /** Hands up to this much over to a lease that can outlive the request. */
        Lease splitOff(long bytesToHand) {
            synchronized (MemoryBudget.this) {
                long handed = ended ? 0 : Math.min(bytes, bytesToHand);
                set(bytes - handed);
                return new Lease(accounts.getOrDefault(account.name, account), rank, handed, address);
            }
        }

        /** For memory that is already in use, where refusing would free nothing. */
        void set(long newBytes) {
            if (newBytes != bytes) {
                synchronized (MemoryBudget.this) {
                    if (!ended) {
                        charge(newBytes - bytes);
                        bytes = newBytes;
                    }
                }
            }
        }

        /** For later requests that have been read, and wait behind this one. Returns false if they have no room. */
        boolean trySetBacklog(long newBytes) {
            synchronized (MemoryBudget.this) {
                long more = newBytes - backlogBytes;
                if (ended || (more > 0 && (isProbeBeyondShare() || !makeRoom(more)))) {
                    return false;
                }
                charge(more);
                backlogBytes = newBytes;
                return true;
            }
        }

        /** Since probes are never refused, their unread answers must be bounded by hanging up. */
        boolean isProbeBeyondShare() {
            synchronized (MemoryBudget.this) {
                return account.isProbes && account.bytes.total > bytesMax / PROBES_ONE_IN;
            }
        }

        void end() {
            synchronized (MemoryBudget.this) {
                if (!ended) {
                    ended = true;
                    leave();
                }
            }
        }

        /** In multiples of the least rate. The first bytes come all at once, and prove little. */
        private double speedAt(long now) {
            return (double) sentWorthNanos.get() / Math.max(DISPLACE_AFTER_NANOS, now - sinceNanos);
        }

        private long held() {
            return bytes + backlogBytes;
        }

        private boolean tryDisplace() {
            boolean givesWay = giveWay.getAsBoolean();
            if (givesWay) {
                end();
            }
            return givesWay;
        }

        private boolean makeRoom(long more) {
            while (!fits(account, rank, more)) {
                if (!displaceOne(account, this, held() + more, address)) {
                    return false;
                }
            }
            return true;
        }

        private void enter() {
            if (account.requests.total == 0) {
                accounts.put(account.name, account);
            }
            count(1);
            charge(held());
        }

        private void leave() {
            charge(-held());
            count(-1);
            if (account.requests.total == 0) {
                accounts.remove(account.name);
            }
            if (rank == Rank.KEYLESS) {
                displaceable.remove(this);
            }
        }

        private void count(int requests) {
            account.requests.add(rank, requests);
            usedRequests.add(rank, account.isProbes ? 0 : requests);
        }

        private void charge(long more) {
            usedBytes.add(rank, more);
            account.bytes.add(rank, more);
            if (rank == Rank.KEYLESS && more != 0 && account.name.equals(Application.KEYLESS)) {
                keylessBytesByAddress.merge(address, more, (held, added) -> held + added == 0 ? null : held + added);
            }
        }
    }
}
