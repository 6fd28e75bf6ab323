package io.idgraph.cluster.flow;

import io.idgraph.cluster.flow.Line.Waiter;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits one process's writes, by credit that is counted in bytes of request bodies. The credit is what keeps the
 * cluster busy behind a short queue. Requests without any wait, and accounts take turns. Any thread may call it.
 *
 * <p>A request that much later ones have overtaken is waiting for one slow shard, and not for a busy cluster. Its bytes
 * are then <em>set aside</em>: they count only towards a second bound, while {@link ShardCredit} stops more from following.
 */
public final class Door {
    /** How often the waiting requests are looked at, if no write ends. */
    public static final long CHECK_MILLIS = 20;

    /** How long admitted writes should wait in the cluster's queues. */
    private static final long QUEUE_MILLIS = 250;

    /** About how long a large body takes to be read and parsed on a busy node. */
    private static final long SORTING_MILLIS = 60;

    /** With fewer, the parser, the disks and the rules would each wait for the others. */
    private static final int REQUESTS_MIN = 3;

    /** How long a refusal keeps the credit while its line, or the whole door, saves nothing. */
    private static final long FUTILE_MILLIS = 200;

    private static final long NOTHING_SAVED_MILLIS = 1_000;

    /** On a node that is starved of CPU, where waiting is worse than going to another. */
    private static final long STARVED_PATIENCE_MILLIS = 50;

    private static final long STARVED_BYTES = 1 << 20;

    private final Bounds bounds;
    private final LongSupplier clock;
    private final Executor afterPause;
    private final Throughput saved = new Throughput();
    private final Throughput leftOut = new Throughput();
    private final BaseLatency latency = new BaseLatency();
    private final Majority inSharedRequests = new Majority();

    /** An account is here only while it holds credit or waits. */
    private final Map<String, Line> lines = new HashMap<>();

    private final SequencedSet<Line> ring = new LinkedHashSet<>();
    private final Map<String, Long> bytesByTenant = new HashMap<>();

    /** Those that hold credit and are not set aside, oldest first. */
    private final SequencedSet<Ticket> inStep = new LinkedHashSet<>();

    private final Queue<Withheld> withheld = new PriorityQueue<>(Comparator.comparingLong(Withheld::until));
    private long heldBytes;
    private long inStepBytes;
    private long unsortedBytes;
    private long waitingBytes;
    private int requests;
    private long lastAdmittedAt;
    private long lastSavedAt = Long.MIN_VALUE;
    private boolean isWatched;
    private volatile boolean isStarved;

    /** The least and the most credit, in bytes. */
    public record Bounds(long least, long most) {
        private static final long MIB = 1 << 20;

        /** For a node of these cores, whose requests may take this much memory in all. */
        public static Bounds of(int cores, long requestBytesMax) {
            long most = Math.min(8 * MIB * Math.max(2, cores), requestBytesMax / 4);
            return new Bounds(Math.min(most, Math.max(6 * MIB, cores * MIB)), most);
        }
    }

    /**
     * Whose request it is.
     *
     * @param account requests of one account are admitted in their order
     * @param tenant null if the body may name many
     */
    public record Sender(String account, @Nullable String tenant) {}

    private record Withheld(Ticket ticket, long bytes, boolean wasSaved, long until) {}

    /** {@code afterPause} runs a task {@link #CHECK_MILLIS} later */
    public Door(Bounds bounds, LongSupplier millis, Executor afterPause) {
        this.bounds = bounds;
        this.clock = millis;
        this.afterPause = afterPause;
    }

    public synchronized long creditBytes() {
        return creditAt(clock.getAsLong());
    }

    public synchronized long heldBytes() {
        return heldBytes;
    }

    public synchronized long waitingBytes() {
        return waitingBytes;
    }

    /** A node that lacks CPU which its peers have takes only what it can do at once. */
    public void setStarved(boolean starved) {
        if (isStarved != starved) {
            isStarved = starved;
        }
    }

    /** Null if the request would have to wait. */
    public synchronized @Nullable Ticket tryEnter(Sender sender, long bytes) {
        long now = clock.getAsLong();
        Line line = lineOf(sender);
        Ticket ticket = line.waiters.isEmpty() && mayEnter(line, now) ? admit(line, bytes, now) : null;
        forgetIfIdle(line);
        return ticket;
    }

    /** For small requests that must never wait. */
    public synchronized Ticket enterAhead(Sender sender, long bytes) {
        return admit(lineOf(sender), bytes, clock.getAsLong());
    }

    /** Completes on any thread: with a ticket, or as overloaded once the patience is over. */
    public CompletableFuture<Ticket> enter(Sender sender, long bytes, long patienceMillis) {
        return await(sender, bytes, patienceMillis, Deque::addLast);
    }

    /** The same for a request that has had its turn, and gave the credit back while its body came. */
    public CompletableFuture<Ticket> enterAgain(Sender sender, long bytes, long patienceMillis) {
        return await(sender, bytes, patienceMillis, Deque::addFirst);
    }

    private synchronized CompletableFuture<Ticket> await(
            Sender sender, long bytes, long patienceMillis, BiConsumer<Deque<Waiter>, Waiter> join) {
        Ticket atOnce = tryEnter(sender, bytes);
        if (atOnce != null) {
            return CompletableFuture.completedFuture(atOnce);
        }
        var waiter =
                new Waiter(bytes, clock.getAsLong(), clock.getAsLong() + patienceMillis, new CompletableFuture<>());
        Line line = lineOf(sender);
        join.accept(line.waiters, waiter);
        waitingBytes += bytes;
        ring.add(line);
        watch();
        return waiter.ticket();
    }

    private Line lineOf(Sender sender) {
        return lines.computeIfAbsent(sender.account(), _ -> new Line(sender));
    }

    private long creditAt(long now) {
        return Math.clamp(saved.bytesIn(latency.plus(QUEUE_MILLIS), now), leastCredit(), bounds.most());
    }

    private long leastCredit() {
        return isStarved ? Math.min(STARVED_BYTES, bounds.least()) : bounds.least();
    }

    /** An account with less than an equal share may overdraw, so it never waits for another's flood. */
    private boolean mayEnter(Line line, long now) {
        long credit = creditAt(now);
        boolean mayOverdraw = line.heldBytes * lines.size() < credit && heldBytes < 3 * bounds.most();
        return (hasRoom(now) || mayOverdraw) && line.hasRoom(now) && !isOverShare(line.sender.tenant(), credit);
    }

    /** If slow shards hold all the credit, only a further request can overtake theirs and show that others are quick. */
    private boolean hasRoom(long now) {
        long credit = creditAt(now);
        boolean isProbeDue = now - lastAdmittedAt > lateMillis();
        return requests < REQUESTS_MIN
                || ((bytesForCluster(now) < credit || isProbeDue) && heldBytes < credit + bounds.most());
    }

    /** Part of what is being read will be left out, and must not crowd out what will be saved. */
    private long bytesForCluster(long now) {
        return inStepBytes - Math.min(Math.min(unsortedBytes, inStepBytes), leftOut.bytesIn(SORTING_MILLIS, now));
    }

    /**
     * A tenant that has no neighbours may hold all the credit. One that holds or sends more than they do together must
     * leave half as much free as it holds, and so gets what they have no use for.
     */
    private boolean isOverShare(@Nullable String tenant, long credit) {
        if (tenant == null) {
            return false;
        }
        long own = bytesByTenant.getOrDefault(tenant, 0L);
        long ofOthers = heldBytes - unsortedBytes - own;
        return ofOthers > 0
                && own > 2 * (credit - Math.max(own, bytesForCluster(clock.getAsLong())))
                && (own > Math.max(ofOthers, credit / 4) || (own > 0 && inSharedRequests.leadsBy(tenant, credit / 2)));
    }

    private long lateMillis() {
        return saved.meanMillis() + ShardCredit.SHARED_PATIENCE_MILLIS;
    }

    /** Parsing and refusing an event takes about a quarter of the CPU of saving it. */
    private long refusalMillis(Line line, long now) {
        boolean isFutile = line.isFutile(now) || lastSavedAt < now - NOTHING_SAVED_MILLIS;
        return Math.max(saved.meanMillis() / 4, isFutile ? FUTILE_MILLIS : 0);
    }

    private Ticket admit(Line line, long bytes, long now) {
        var ticket = new Ticket(line, now);
        lastAdmittedAt = now;
        requests++;
        inStep.add(ticket);
        ticket.count(Math.max(1, bytes));
        return ticket;
    }

    /** Makes the change, and admits whom that makes room for. They hear of it outside the lock, since they may begin at once. */
    private void change(@Nullable Line line, Runnable change) {
        List<Runnable> news = new ArrayList<>(0);
        synchronized (this) {
            change.run();
            long now = clock.getAsLong();
            while (!withheld.isEmpty() && withheld.element().until <= now) {
                Withheld due = withheld.remove();
                due.ticket.giveBack(due.bytes, due.wasSaved);
            }
            for (int passedOver = 0; passedOver < ring.size() && hasRoom(now); ) {
                Line next = ring.getFirst();
                ring.addLast(next);
                passedOver = admitFirst(next, now, news) ? 0 : passedOver + 1;
            }
            while (line != null && admitFirst(line, now, news)) {}
        }
        news.forEach(Runnable::run);
    }

    private boolean admitFirst(Line line, long now, List<Runnable> news) {
        if (line.waiters.isEmpty() || !mayEnter(line, now)) {
            return false;
        }
        Waiter first = line.waiters.remove();
        waitingBytes -= first.bytes();
        Ticket ticket = admit(line, first.bytes(), now);
        news.add(() -> first.ticket().complete(ticket));
        forgetIfIdle(line);
        return true;
    }

    private void watch() {
        if (!isWatched && !(ring.isEmpty() && withheld.isEmpty())) {
            isWatched = true;
            afterPause.execute(this::check);
        }
    }

    private void check() {
        List<Runnable> news = new ArrayList<>(0);
        change(null, () -> {
            long now = clock.getAsLong();
            for (Line line : List.copyOf(ring)) {
                refuseLate(line, now, news);
            }
        });
        synchronized (this) {
            long now = clock.getAsLong();
            List.copyOf(ring).forEach(line -> admitFirst(line, now, news));
            isWatched = false;
            watch();
        }
        news.forEach(Runnable::run);
    }

    private void refuseLate(Line line, long now, List<Runnable> news) {
        for (Waiter waiter : line.takeLate(now, isStarved ? STARVED_PATIENCE_MILLIS : Long.MAX_VALUE)) {
            waitingBytes -= waiter.bytes();
            news.add(() -> waiter.ticket()
                    .completeExceptionally(new ServiceException(
                            Failure.OVERLOADED,
                            "more is being sent than this node can take just now; nothing was saved")));
        }
        forgetIfIdle(line);
    }

    private void forgetIfIdle(Line line) {
        if (line.waiters.isEmpty()) {
            ring.remove(line);
            if (line.heldBytes == 0) {
                lines.remove(line.sender.account());
            }
        }
        if (lines.isEmpty()) {
            checkAccounts();
        }
    }

    /** Adds every sum up anew. That costs nothing while nobody is here, and tests do it all the time. */
    synchronized void checkAccounts() {
        long held = 0;
        long waiting = 0;
        for (Line line : lines.values()) {
            held += line.heldBytes;
            waiting += line.waiters.stream().mapToLong(Waiter::bytes).sum();
            check(line.waiters.isEmpty() != ring.contains(line), "only lines that wait take turns, and all do");
        }
        check(heldBytes == held && waitingBytes == waiting, "the door counts what its accounts do");
        check((held == 0) == (requests == 0), "requests hold the credit");
        check(inStepBytes == sumOf(inStep, ticket -> ticket.bytes), "what is in step is that of its requests");
        check(sumOf(withheld, Withheld::bytes) <= held, "what is withheld is held");
        check(
                unsortedBytes >= 0 && unsortedBytes + sumOf(bytesByTenant.values(), Long::longValue) <= held,
                "no byte counts for two tenants");
    }

    private static <T> long sumOf(Collection<T> items, ToLongFunction<T> bytes) {
        long sum = 0;
        for (T item : items) {
            sum += bytes.applyAsLong(item);
        }
        return sum;
    }

    private static void check(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("the door's accounts are wrong. It should hold that " + invariant);
        }
    }

    private void setAsideThoseOvertakenBy(Ticket returned) {
        while (!inStep.isEmpty() && inStep.getFirst().admittedAt < returned.admittedAt - lateMillis()) {
            Ticket overtaken = inStep.removeFirst();
            overtaken.isInStep = false;
            inStepBytes -= overtaken.bytes;
        }
    }

    /** One request's credit. It returns part by part, as the events end. */
    public final class Ticket implements WriteProgress {
        private final Line line;
        private final long admittedAt;
        private boolean isInStep = true;

        /** What it holds, and how much of that is for events that have not ended. */
        private long bytes;

        private long unendedBytes;
        private int unendedEvents;
        private boolean isSorted;
        private volatile boolean outlivesAnswer;

        /** The tenant whose share some of its bytes count towards. */
        private @Nullable String tenant;

        private long tenantBytes;

        private Ticket(Line line, long admittedAt) {
            this.line = line;
            this.admittedAt = admittedAt;
            tenant = line.sender.tenant();
            isSorted = tenant != null;
        }

        /** For a body that has now been read and unpacked. */
        public void resize(long bodyBytes) {
            synchronized (Door.this) {
                count(Math.max(1, bodyBytes) - unendedBytes);
            }
        }

        /**
         * The tenant whose part of this request would be handed back, if it is known to send most of such requests. That
         * part need not be parsed, and is then reported to {@link #skipped}.
         */
        public @Nullable String tenantOverShare() {
            synchronized (Door.this) {
                String busiest = isSorted ? null : inSharedRequests.candidate();
                return isOverShare(busiest, creditAt(clock.getAsLong())) ? busiest : null;
            }
        }

        /** Counts the part towards what its tenant sends. Its events have yet to be {@link #dropped}. */
        public void skipped(String name, int events) {
            synchronized (Door.this) {
                countInSharedRequests(name, bytesOf(events));
            }
        }

        private void countInSharedRequests(String name, long partBytes) {
            inSharedRequests.count(name, partBytes, unendedBytes - partBytes, creditAt(clock.getAsLong()));
        }

        /** Says how many events go to the cluster, each of which must then be reported to {@link #ended}. */
        public void sending(int events) {
            synchronized (Door.this) {
                unendedEvents = events;
                unsortedBytes -= isSorted ? 0 : bytes;
                isSorted = true;
            }
        }

        /**
         * For the largest part of a request for many tenants. If this is false, the part must be handed back unsent.
         * Otherwise it counts towards its tenant's share until {@link #largestPartEnded}.
         */
        public boolean admitsLargestPart(String name, int events) {
            synchronized (Door.this) {
                if (line.sender.tenant() != null) {
                    return true;
                }
                long partBytes = bytesOf(events);
                countInSharedRequests(name, partBytes);
                // The part itself is nobody's neighbour.
                unsortedBytes += partBytes;
                boolean isAdmitted = !isOverShare(name, creditAt(clock.getAsLong()));
                unsortedBytes -= partBytes;
                if (isAdmitted) {
                    tenant = name;
                    countForTenant(partBytes);
                }
                return isAdmitted;
            }
        }

        public void largestPartEnded() {
            synchronized (Door.this) {
                countForTenant(line.sender.tenant() == null ? -tenantBytes : 0);
            }
        }

        @Override
        public void ended(int events, @Nullable Failure failure, long withheldMillis) {
            change(line, () -> {
                long now = clock.getAsLong();
                long endedBytes = bytesOf(events);
                boolean isSaved = failure == null && unendedEvents > 0 && events > 0;
                unendedBytes -= endedBytes;
                unendedEvents -= Math.min(events, unendedEvents);
                if (isSaved) {
                    line.noteSaved();
                    lastSavedAt = now;
                    saved.add(endedBytes, now - admittedAt, now);
                    latency.add(now - admittedAt, !ring.isEmpty() && creditAt(now) > leastCredit(), now);
                } else if (failure == Failure.OVERLOADED) {
                    line.noteRefused(now);
                } else if (failure == Failure.OVER_QUOTA) {
                    leftOut.add(endedBytes, 0, now);
                }
                long millis = failure == Failure.OVERLOADED ? refusalMillis(line, now) : withheldMillis;
                if (millis > 0) {
                    withheld.add(new Withheld(this, endedBytes, isSaved, now + Math.min(millis, Debt.FREE_MILLIS)));
                    watch();
                } else {
                    giveBack(endedBytes, isSaved);
                }
            });
        }

        /** For events that are left out before any shard is asked, for their tenant's share or quota. */
        public void dropped(int events) {
            ended(events, Failure.OVER_QUOTA, 0);
        }

        /** For writes that go on if a short {@code timeout} ends their request. */
        public void closeAfter(CompletableFuture<?> writes) {
            outlivesAnswer = true;
            var _ = writes.whenComplete((_, _) -> close());
        }

        public void answered() {
            if (!outlivesAnswer) {
                close();
            }
        }

        /** Returns the credit of all that {@link #ended} has not heard of. It may be called again. */
        public void close() {
            ended(Integer.MAX_VALUE, Failure.UNAVAILABLE, 0);
        }

        private long bytesOf(int events) {
            return events >= unendedEvents ? unendedBytes : unendedBytes * events / unendedEvents;
        }

        private void giveBack(long returned, boolean wasSaved) {
            if (returned == 0) {
                return;
            }
            hold(-returned);
            if (bytes == 0) {
                requests--;
                inStep.remove(this);
                forgetIfIdle(line);
            }
            if (wasSaved) {
                setAsideThoseOvertakenBy(this);
            }
        }

        private void count(long more) {
            unendedBytes += more;
            hold(more);
        }

        private void hold(long more) {
            bytes += more;
            check(bytes >= unendedBytes, "credit returns after its events end");
            line.heldBytes += more;
            heldBytes += more;
            inStepBytes += isInStep ? more : 0;
            unsortedBytes += isSorted ? 0 : more;
            countForTenant(line.sender.tenant() != null ? more : Math.min(0, bytes - tenantBytes));
        }

        private void countForTenant(long more) {
            if (tenant != null && more != 0) {
                tenantBytes += more;
                bytesByTenant.merge(tenant, more, (held, added) -> held + added == 0 ? null : held + added);
            }
        }
    }
}
