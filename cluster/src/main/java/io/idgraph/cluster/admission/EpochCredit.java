package io.idgraph.cluster.admission;

import io.idgraph.platform.Loop;
import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a loop's heap among the spread tenants that it leads. An epoch of few events can carry megabytes of profiles, so the
 * credit of their writes says nothing about that. Of tenants that have to wait, the one with the oldest write goes first, so
 * that a request which needs several epochs ends in time.
 */
public final class EpochCredit {
    /** One tenant counts as no more, so that it never holds up another. Its own epochs are few. */
    private static final int TENANT_ONE_IN = 2;

    private static final int KEPT_PER_UNDER_WAY = 2;

    /** Credit can be held by tenants that wait for a slice, which may be down for long. */
    private static final long TURN_EVERY_MILLIS = 1_000;

    private final Loop loop;
    private final LongSupplier bytesMax;
    private final LongSupplier keptBytes;
    private final SortedSet<Account> waiting = new TreeSet<>(
            Comparator.comparingLong((Account account) -> account.since).thenComparingLong(account -> account.number));
    private long opened;
    private long total;
    private Loop.@Nullable Timer overdue;

    /** @param keptBytes of the write sets that the loop's homes keep of epochs that have run */
    EpochCredit(Loop loop, LongSupplier bytesMax, LongSupplier keptBytes) {
        this.loop = loop;
        this.bytesMax = bytesMax;
        this.keptBytes = keptBytes;
    }

    /** {@code onTurn} hears when an account that was refused may draft. */
    public Account open(Runnable onTurn) {
        return new Account(onTurn);
    }

    /** While this holds, tenants draft one at a time, and should forget their write sets as soon as they can. */
    public boolean keepsTooMuch() {
        return keptBytes.getAsLong() / KEPT_PER_UNDER_WAY > bytesMax.getAsLong();
    }

    private long ofOneTenantMax() {
        return bytesMax.getAsLong() / TENANT_ONE_IN;
    }

    private void giveTurns() {
        while (!waiting.isEmpty() && waiting.getFirst().fits()) {
            giveTurn();
        }
    }

    private void giveTurn() {
        if (overdue != null) {
            overdue.cancel();
            overdue = null;
        }
        Account first = waiting.removeFirst();
        first.hasTurn = true;
        first.onTurn.run();
        first.hasTurn = false;
        watchLine();
    }

    private void watchLine() {
        if (overdue == null && !waiting.isEmpty()) {
            overdue = loop.schedule(TURN_EVERY_MILLIS, () -> {
                overdue = null;
                if (!waiting.isEmpty()) {
                    giveTurn();
                    giveTurns();
                }
            });
        }
    }

    /** One tenant's part. */
    public final class Account {
        private final Runnable onTurn;
        private final long number = opened++;
        private long since;
        private long bytes;
        private boolean hasTurn;

        private Account(Runnable onTurn) {
            this.onTurn = onTurn;
        }

        /** If not, it is put in line by the time at which its next write came. */
        public boolean mayDraft(long writeArrivedAt) {
            boolean wasWaiting = waiting.remove(this);
            since = writeArrivedAt;
            boolean may = hasTurn || ((waiting.isEmpty() || since <= waiting.getFirst().since) && fits());
            hasTurn = false;
            if (!may) {
                waiting.add(this);
                watchLine();
            }
            if (wasWaiting && !waiting.isEmpty()) {
                loop.execute(EpochCredit.this::giveTurns);
            }
            return may;
        }

        /** Says what its epochs take, or may take, from their drafts until their delivery. */
        public void hold(long newBytes) {
            long change = Math.min(newBytes, ofOneTenantMax()) - bytes;
            bytes += change;
            total += change;
            if (change < 0 && !waiting.isEmpty()) {
                loop.execute(EpochCredit.this::giveTurns);
            }
        }

        private boolean fits() {
            long ofOthers = total - bytes;
            return ofOthers == 0 || (ofOthers < TENANT_ONE_IN * ofOneTenantMax() && !keepsTooMuch());
        }
    }
}
