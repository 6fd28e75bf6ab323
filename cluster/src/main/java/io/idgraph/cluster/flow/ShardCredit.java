package io.idgraph.cluster.flow;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * The packed bytes that one loop's gateway has open at each shard. They are taken as a call is sent, and return with its
 * answer, or as much later as the shard's {@link Grant} says.
 *
 * <p>A shard that keeps up has no limit here, since the {@link Door} bounds them all. One whose call others have
 * overtaken is <em>short</em>, and gets only what it has lately saved in the caller's patience. One that is in {@link Debt}
 * gets the least. A tenant may then hold no more than it leaves free, so the busiest are handed back first.
 */
public final class ShardCredit {
    /** How much later than the mean a part may be if other tenants' events wait with it. */
    public static final long SHARED_PATIENCE_MILLIS = 400;

    /** The same for a part that delays only its own tenant. An election takes less. */
    public static final long OWN_PATIENCE_MILLIS = 1_500;

    /** So little is waiting out an election, and does no harm. */
    private static final long BYTES_MIN = 256 << 10;

    /** A tenant that holds so little is not why its shard is short. */
    private static final long QUIET_BYTES = 2 << 10;

    private static final int URGENT_BYTES_MAX = 64 << 10;

    /** Otherwise a late shard would take a whole burst each time that its calls have ended, and shut the door with it. */
    private static final long LATE_LASTS_MILLIS = 1_000;

    private final LongSupplier clock;
    private final Throughput ofAllShards = new Throughput();
    private final Int2ObjectMap<Account> accounts = new Int2ObjectOpenHashMap<>();

    /** When the newest call that any shard has answered was sent. */
    private long newestAnswered = Long.MIN_VALUE / 2;

    private record Withheld(int tenant, long bytes, long until) {}

    private record Term(long withheldMillis, long until) {}

    private static final class Account {
        final Throughput saved = new Throughput();
        final SequencedSet<Loan> open = new LinkedHashSet<>();
        final Queue<Withheld> withheld = new PriorityQueue<>(Comparator.comparingLong(Withheld::until));
        final Int2LongOpenHashMap bytesByTenant = new Int2LongOpenHashMap();
        /** A tenant's own term holds for as long as it is, unless an answer renews it. */
        final Int2ObjectMap<Term> slowed = new Int2ObjectOpenHashMap<>(0);

        long withheldMillis;

        // Of the last call that ended late.
        long lateByMillis;
        long lateUntil;

        long bytes;
        long newestAnswered = Long.MIN_VALUE / 2;

        long withheldMillisOf(int tenant) {
            Term term = slowed.isEmpty() ? null : slowed.get(tenant);
            return term == null ? withheldMillis : Math.max(withheldMillis, term.withheldMillis);
        }

        void count(int tenant, long more) {
            bytes += more;
            long own = bytesByTenant.addTo(tenant, more) + more;
            if (own < 0) {
                throw new IllegalStateException("more credit has returned than tenant " + tenant + " took");
            } else if (own == 0) {
                bytesByTenant.remove(tenant);
            }
            if ((bytes == 0) != bytesByTenant.isEmpty()) {
                throw new IllegalStateException("a shard's account is not the sum of its tenants'");
            }
        }
    }

    public ShardCredit(LongSupplier millis) {
        clock = millis;
    }

    /** Such a part is never handed back, since its retractions may be what ends a flood. */
    public static boolean isUrgent(boolean hasLinks, int packedBytes) {
        return !hasLinks && packedBytes <= URGENT_BYTES_MAX;
    }

    /** If not, it {@link #admits} every part. */
    public boolean isShort(int shard, long patienceMillis) {
        Account account = accounts.get(shard);
        return account != null
                && (isLate(account, patienceMillis)
                        || account.withheldMillis > Debt.FREE_MILLIS
                        || !account.slowed.isEmpty());
    }

    /** If not, the tenant's part must be handed back unsent. */
    public boolean admits(int shard, int tenant, long patienceMillis) {
        Account account = accounts.get(shard);
        boolean isInDebt = account != null && account.withheldMillisOf(tenant) > Debt.FREE_MILLIS;
        if (account == null || !(isInDebt || isLate(account, patienceMillis))) {
            return true;
        }
        long now = clock.getAsLong();
        takeBackWithheld(account, now);
        long provenBytes = isInDebt ? 0 : account.saved.bytesIn(ofAllShards.meanMillis() + patienceMillis, now);
        long credit = 2 * Math.max(BYTES_MIN, provenBytes);
        long own = account.bytesByTenant.get(tenant);
        return own < credit - account.bytes
                || (own <= QUIET_BYTES && lateByMillis(account.newestAnswered) <= patienceMillis);
    }

    /** For one call, whose parts must each be added and then ended. */
    public Loan lend(int shard) {
        long now = clock.getAsLong();
        Account account = accounts.computeIfAbsent(shard, _ -> new Account());
        takeBackWithheld(account, now);
        return new Loan(account, now);
    }

    /** For each answer of a shard. */
    public void granted(int shard, Grant grant) {
        long now = clock.getAsLong();
        Account account = accounts.computeIfAbsent(shard, _ -> new Account());
        account.withheldMillis = grant.withheldMillis();
        if (!account.slowed.isEmpty()) {
            account.slowed.values().removeIf(term -> term.until <= now);
        }
        for (Grant.Slowed each : grant.slowed()) {
            account.slowed.put(each.tenant(), new Term(each.withheldMillis(), now + each.withheldMillis()));
        }
    }

    /** What is open or withheld at all shards. */
    public long heldBytes() {
        long now = clock.getAsLong();
        accounts.values().forEach(account -> takeBackWithheld(account, now));
        return accounts.values().stream().mapToLong(account -> account.bytes).sum();
    }

    private boolean isLate(Account account, long patienceMillis) {
        return (account.lateByMillis > patienceMillis && clock.getAsLong() < account.lateUntil)
                || (!account.open.isEmpty() && lateByMillis(account.open.getFirst().sentAt) > patienceMillis);
    }

    /** Time alone proves nothing: if all shards are slow, it is for the door to make the senders wait. */
    private long lateByMillis(long sentAt) {
        return newestAnswered - sentAt - ofAllShards.meanMillis();
    }

    private static void takeBackWithheld(Account account, long now) {
        while (!account.withheld.isEmpty() && account.withheld.element().until <= now) {
            Withheld due = account.withheld.remove();
            account.count(due.tenant, -due.bytes);
        }
    }

    /** The credit of one call. */
    public final class Loan {
        private final Account account;
        private final long sentAt;
        private int openParts;

        private Loan(Account account, long sentAt) {
            this.account = account;
            this.sentAt = sentAt;
        }

        public void add(int tenant, long bytes) {
            if (openParts++ == 0) {
                account.open.add(this);
            }
            account.count(tenant, bytes);
        }

        /** For how long the shard now withholds every tenant's credit. */
        public long withheldMillis() {
            return account.withheldMillis;
        }

        public void end(int tenant, long bytes, boolean isSaved) {
            if (openParts == 0) {
                throw new IllegalStateException("more parts of a call have ended than were added");
            }
            long withheldMillis = isSaved ? account.withheldMillisOf(tenant) : 0;
            if (withheldMillis > 0) {
                account.withheld.add(new Withheld(tenant, bytes, clock.getAsLong() + withheldMillis));
            } else {
                account.count(tenant, -bytes);
            }
            if (isSaved) {
                noteSaved(bytes);
            }
            if (--openParts == 0) {
                account.open.remove(this);
                if (lateByMillis(sentAt) > SHARED_PATIENCE_MILLIS) {
                    account.lateByMillis = lateByMillis(sentAt);
                    account.lateUntil = clock.getAsLong() + LATE_LASTS_MILLIS;
                }
            }
        }

        private void noteSaved(long bytes) {
            long now = clock.getAsLong();
            account.saved.add(bytes, now - sentAt, now);
            ofAllShards.add(bytes, now - sentAt, now);
            account.newestAnswered = Math.max(account.newestAnswered, sentAt);
            newestAnswered = Math.max(newestAnswered, sentAt);
        }
    }
}
