package io.idgraph.cluster.home;

import io.idgraph.cluster.call.Failure;
import io.idgraph.cluster.call.ServiceException;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One tenant's writes that wait for their turn, bounded in bytes and in delay. Batches without links cure the damage
 * that links do, so they have their own room and go first.
 */
final class WriteQueue {
    private static final long DELAY_MILLIS_MAX = 150;
    private static final long EXPIRY_MILLIS = 6_000;
    private static final int BYTES_MAX = 8 << 20;
    /** So little waits out an election in place of being refused. */
    private static final int BYTES_ALWAYS_ADMITTED = 256 << 10;

    private final Loop loop;
    private final NodeBudget budget;
    private final Lane cures = new Lane();
    private final Lane links = new Lane();

    WriteQueue(Loop loop, NodeBudget budget) {
        this.loop = loop;
        this.budget = budget;
    }

    boolean isEmpty() {
        return cures.head() == null && links.head() == null;
    }

    long bytes() {
        return cures.bytes + links.bytes;
    }

    /** Throws if there is no room. */
    void requireRoomFor(EventBatch batch) {
        Lane lane = laneOf(batch);
        int bytes = batch.byteSize();
        Write oldest = lane.head();
        boolean backedUp = oldest != null
                && lane.bytes + bytes > BYTES_ALWAYS_ADMITTED
                && (lane.bytes + bytes > BYTES_MAX || loop.millis() - oldest.arrivedAt() > DELAY_MILLIS_MAX);
        if (backedUp || !budget.hasRoom(bytes, oldest == null)) {
            throw new ServiceException(Failure.OVERLOADED, "the tenant is sending more than can be saved just now");
        }
    }

    void add(Write write) {
        charge(write);
        laneOf(write).addLast(write);
    }

    /** For the system's own repairs, which must follow at once on the state they were worked out from. */
    void addFirst(Write write) {
        charge(write);
        cures.addFirst(write);
    }

    /** The next events, within these limits unless the first part alone is over the bytes. */
    List<Write.Part> take(int eventsMax, int bytesMax, String phoneRegion) {
        List<Write.Part> parts = new ArrayList<>();
        int eventsLeft = eventsMax;
        int bytesLeft = bytesMax;
        for (Write write = next(); write != null && eventsLeft > 0 && bytesLeft > 0; write = next()) {
            if (!write.phoneRegion().equals(phoneRegion)) {
                write.result()
                        .completeExceptionally(new ServiceException(Failure.CONFLICT, "phone_region has just changed"));
                continue;
            }
            Write.Part part = write.take(eventsLeft);
            parts.add(part);
            eventsLeft -= part.events().count();
            bytesLeft -= part.events().byteSize();
            if (write.isAllTaken()) {
                laneOf(write).removeFirst();
            }
        }
        return parts;
    }

    void putBack(List<Write.Part> parts) {
        for (Write.Part part : parts.reversed()) {
            if (part.write().isAllTaken()) {
                laneOf(part.write()).addFirst(part.write());
            }
            part.putBack();
        }
    }

    /** Drops writes whose senders have given up. */
    void expire() {
        failArrivedBefore(loop.millis() - EXPIRY_MILLIS);
    }

    void close() {
        failArrivedBefore(Long.MAX_VALUE);
    }

    private void failArrivedBefore(long time) {
        for (Lane lane : List.of(cures, links)) {
            for (Write write = lane.head(); write != null && write.arrivedAt() < time; write = lane.head()) {
                Failure failure = write.isUntouched() ? Failure.TRY_OTHER_NODE : Failure.UNAVAILABLE;
                write.result().completeExceptionally(new ServiceException(failure, ""));
            }
        }
    }

    private @Nullable Write next() {
        return cures.head() != null ? cures.head() : links.head();
    }

    private Lane laneOf(Write write) {
        return laneOf(write.batch());
    }

    private Lane laneOf(EventBatch batch) {
        return batch.hasLinks() ? links : cures;
    }

    private void charge(Write write) {
        int bytes = write.batch().byteSize();
        budget.used += bytes;
        write.result().whenComplete((_, _) -> budget.used -= bytes);
    }

    /** The bytes of all tenants' unfinished writes on a node. The last third is for tenants with none waiting. */
    static final class NodeBudget {
        private static final long SHARED_BYTES = 32 << 20;
        private static final long ALL_BYTES = 48 << 20;

        private long used;

        private boolean hasRoom(int bytes, boolean firstInLine) {
            return used + bytes <= (firstInLine ? ALL_BYTES : SHARED_BYTES);
        }
    }

    private static final class Lane {
        private final Deque<Write> writes = new ArrayDeque<>();
        private long bytes;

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

        void addLast(Write write) {
            writes.addLast(write);
            bytes += write.batch().byteSize();
        }

        void removeFirst() {
            bytes -= writes.removeFirst().batch().byteSize();
        }
    }
}
