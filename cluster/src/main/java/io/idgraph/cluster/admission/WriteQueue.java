package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.WriteLimits;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's writes that wait for their turn, bounded in bytes and in delay. Batches without links cure the damage
 * that links do, so they have their own room and go first.
 */
public final class WriteQueue {
    private static final long EXPIRY_MILLIS = 6_000;

    private final Loop loop;
    private final NodeBudget budget;
    private final ErasureReserve erasureReserve;
    private final Lane retractions = new Lane();
    private final Lane links = new Lane();

    public WriteQueue(Loop loop, NodeBudget budget) {
        this.loop = loop;
        this.budget = budget;
        erasureReserve = new ErasureReserve(budget.erasureReserve);
    }

    public ErasureReserve erasureReserve() {
        return erasureReserve;
    }

    public boolean isEmpty() {
        return retractions.head() == null && links.head() == null;
    }

    /** It must not be empty. */
    public long nextArrivedAt() {
        return Objects.requireNonNull(next()).arrivedAt();
    }

    public long bytes() {
        return retractions.bytes + links.bytes;
    }

    /**
     * Throws unless the batch may wait here, and the worst that it and the writes before it can take fits in the room.
     */
    public void requireRoomFor(EventBatch batch, long weight, long growth, long room) {
        if (room <= 0) {
            throw Capacity.outOfRoom();
        }
        Lane lane = laneOf(batch);
        if (!fitsIn(room, batch, growth)) {
            throw new ServiceException(
                    Failure.OVERLOADED,
                    "a shard of this tenant has no room for so many pairs; send fewer at a time, or add nodes");
        }
        int bytes = batch.byteSize();
        Write oldest = lane.head();
        boolean backedUp = oldest != null
                && lane.bytes + bytes > WriteLimits.ALWAYS_QUEUED_BYTES
                && (lane.bytes + bytes > WriteLimits.QUEUE_BYTES
                        || loop.millis() - oldest.arrivedAt() > WriteLimits.QUEUE_MILLIS);
        boolean weighedDown = weight > 0 && lane.weight > 0 && lane.weight + weight > WriteLimits.QUEUE_WEIGHT;
        if (backedUp || weighedDown || !budget.hasRoom(bytes, oldest == null)) {
            throw new ServiceException(Failure.OVERLOADED, "the tenant is sending more than can be saved just now");
        }
    }

    /** A tenant may reserve no more than it leaves. */
    public boolean fitsIn(long room, EventBatch batch, long growth) {
        return growth == 0 ? room > 0 : room - budget.weight - growth >= laneOf(batch).growth + growth;
    }

    public void add(Write write) {
        charge(write);
        laneOf(write).addLast(write);
    }

    /** For the system's own repairs, which must follow at once on the state they were worked out from. */
    public void addFirst(Write write) {
        charge(write);
        retractions.addFirst(write);
    }

    /** The next events, within these limits, but that the last part may pass the bytes, and its last event the weight. */
    public List<Write.Part> take(int eventsMax, int bytesMax, long weightMax, String spelling) {
        List<Write.Part> parts = new ArrayList<>();
        int eventsLeft = eventsMax;
        int bytesLeft = bytesMax;
        long weightLeft = weightMax;
        for (Write write = next(); write != null && eventsLeft > 0 && bytesLeft > 0 && weightLeft > 0; write = next()) {
            if (write.hasExpired()) {
                write.giveUp();
                continue;
            }
            if (!write.spelling().equals(spelling)) {
                write.result()
                        .completeExceptionally(new ServiceException(
                                Failure.CONFLICT, "phone_region or hashed_emails has just changed"));
                continue;
            }
            Write.Part part = write.take(eventsLeft, weightLeft);
            parts.add(part);
            eventsLeft -= part.events().count();
            bytesLeft -= part.events().byteSize();
            weightLeft -= part.weight();
            if (write.isAllTaken()) {
                laneOf(write).removeFirst();
            }
        }
        return parts;
    }

    /** Whether a revert's holds may be in the log without their retries, so that repair would judge out of order. */
    public boolean isMidRetrial() {
        Write first = retractions.head();
        return first != null && first.isMidRetrial();
    }

    public boolean hasErasures() {
        return retractions.hasErasures() || links.hasErasures();
    }

    /** Runs a {@link #take} that sees only some of the writes. Those that are left keep their order. */
    public List<Write.Part> among(Predicate<Write> such, Supplier<List<Write.Part>> take) {
        List<Write> allRetractions = retractions.keepOnly(such);
        List<Write> allLinks = links.keepOnly(such);
        List<Write.Part> parts = take.get();
        retractions.refill(allRetractions, write -> !write.isAllTaken());
        links.refill(allLinks, write -> !write.isAllTaken());
        return parts;
    }

    public void putBack(List<Write.Part> parts) {
        for (Write.Part part : parts.reversed()) {
            if (part.write().isAllTaken()) {
                laneOf(part.write()).addFirst(part.write());
            }
            part.putBack();
        }
    }

    /** Drops writes whose senders have given up. */
    public void expire() {
        long time = loop.millis() - EXPIRY_MILLIS;
        failWhile(write -> write.arrivedAt() < time && !write.isTimeless());
    }

    /** Refuses the oldest links, as far as their callers will not wait so much longer. */
    public void refuseHopeless(long millisNeeded) {
        Write oldest = links.head();
        while (oldest != null && oldest.refuseIfUntakenAndHopeless(millisNeeded, loop.millis())) {
            oldest = links.head();
        }
    }

    public void close() {
        failWhile(_ -> true);
        erasureReserve.refill();
    }

    private void failWhile(Predicate<Write> such) {
        for (Lane lane : List.of(retractions, links)) {
            for (Write write = lane.head(); write != null && such.test(write); write = lane.head()) {
                write.giveUp();
            }
        }
    }

    private @Nullable Write next() {
        return retractions.head() != null ? retractions.head() : links.head();
    }

    private Lane laneOf(Write write) {
        return laneOf(write.batch());
    }

    private Lane laneOf(EventBatch batch) {
        return batch.hasLinks() ? links : retractions;
    }

    private void charge(Write write) {
        int bytes = write.batch().byteSize();
        budget.charge(bytes, write.growth());
        Lane lane = laneOf(write);
        lane.weight += write.weight();
        lane.growth += write.growth();
        Futures.whenDone(write.result(), (_, _) -> {
            budget.charge(-bytes, -write.growth());
            lane.weight -= write.weight();
            lane.growth -= write.growth();
        });
    }

    /** The bytes of all tenants' unfinished writes on a node. */
    public static final class NodeBudget {
        private final ErasureReserve.OfLoop erasureReserve = new ErasureReserve.OfLoop();
        private long used;
        private long weight;

        /** Throws unless writes of this size may go past the queues. */
        public void requireRoomFor(int bytes) {
            if (!hasRoom(bytes, true)) {
                throw new ServiceException(Failure.OVERLOADED, "the node is being sent more than it can save just now");
            }
        }

        /** The worst that all unfinished writes can add to the tables. */
        public long weight() {
            return weight;
        }

        /** Negative amounts give the room back. */
        public void charge(int bytes, long addedWeight) {
            used += bytes;
            weight += addedWeight;
        }

        private boolean hasRoom(int bytes, boolean firstInLine) {
            return used + bytes <= (firstInLine ? WriteLimits.NODE_BYTES : WriteLimits.NODE_SHARED_BYTES);
        }
    }

    private static final class Lane {
        private final Deque<Write> writes = new ArrayDeque<>();
        private long bytes;

        /** Of the writes that wait here or are under way. */
        private long weight;

        private long growth;

        /** Passes over writes that have failed while waiting. */
        @Nullable
        Write head() {
            while (!writes.isEmpty() && writes.getFirst().result().isDone()) {
                removeFirst();
            }
            return writes.peekFirst();
        }

        void addFirst(Write write) {
            writes.addFirst(write);
            bytes += write.batch().byteSize();
        }

        boolean hasErasures() {
            for (Write write : writes) {
                if (write.erases() && !write.result().isDone()) {
                    return true;
                }
            }
            return false;
        }

        /** Returns all that it had. */
        List<Write> keepOnly(Predicate<Write> stays) {
            List<Write> all = List.copyOf(writes);
            refill(all, stays);
            return all;
        }

        void refill(List<Write> from, Predicate<Write> such) {
            writes.clear();
            bytes = 0;
            from.stream().filter(such).forEach(this::addLast);
        }

        void addLast(Write write) {
            writes.addLast(write);
            bytes += write.batch().byteSize();
        }

        void removeFirst() {
            bytes -= writes.removeFirst().batch().byteSize();
        }
    }
}
