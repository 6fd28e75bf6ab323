package io.idgraph.cluster.shard;

import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Packs the commands of all a shard's tenants into few entries, so that many small writes cost one round. On a busy node
 * collectors' writes <em>linger</em> until the tick, so that each tenant's run together. Other tenants' commands
 * go ahead of them. Small write sets <em>ride</em> with the next entry, which is the tick's at the latest.
 */
final class Proposer {
    private static final int ENTRIES_IN_FLIGHT_MAX = 2;
    private static final int ENTRY_BYTES_WANTED = 1 << 20;
    private static final int COMMAND_BYTES_MAX = Group.ENTRY_BYTES_MAX - ENTRY_BYTES_WANTED;

    /** More than this is worth an entry. */
    private static final int RIDING_BYTES_MAX = 256 << 10;

    /** A follower says only this often that its readers wait. */
    private static final long HURRY_MILLIS = 100;

    private final Loop loop;
    private final GroupCommit beat;
    private final Senders collectors = new Senders();
    private final Group group;
    private final Deque<Proposal<?>> waiting = new ArrayDeque<>();
    private int entriesInFlight;
    private boolean flushScheduled;
    private final List<Lingering> lingering = new ArrayList<>();
    private long bytesLingering;

    /** They come after all that are {@link #waiting}. */
    private final List<Proposal<?>> riding = new ArrayList<>();

    private long bytesRiding;
    private long hurriedUntil = Long.MIN_VALUE;

    /** When the first of those that linger must go. */
    private long dueAt = Long.MAX_VALUE;

    private Loop.Timer linger = () -> {};

    Proposer(Loop loop, GroupCommit beat, Group group) {
        this.loop = loop;
        this.beat = beat;
        this.group = group;
    }

    /** The result is what {@link Shard#apply} gives for the bytes written, which may be fewer than stated. */
    <R> CompletableFuture<R> propose(int bytesMax, Consumer<ByteWriter> command) {
        endLinger();
        return enqueue(bytesMax, command);
    }

    CompletableFuture<List<Outcomes>> propose(Command command) {
        if (lingering.stream().anyMatch(each -> each.hasPartOf(command.tenant().id()))) {
            endLinger();
        }
        return enqueue(command.byteSize(), command::writeTo);
    }

    CompletableFuture<List<Outcomes>> proposeByTick(Command command) {
        long millis = beat.millisUntilCollectorsTick();
        if (millis == 0 || loop.millis() < hurriedUntil || bytesRiding + command.byteSize() > RIDING_BYTES_MAX) {
            return propose(command);
        }
        var proposal = new Proposal<List<Outcomes>>(command.byteSize(), command::writeTo, new CompletableFuture<>());
        riding.add(proposal);
        bytesRiding += command.byteSize();
        proposeWithin(millis);
        return proposal.result();
    }

    /** A reader waits, perhaps for a write set. */
    void hurry() {
        hurriedUntil = loop.millis() + HURRY_MILLIS;
        takeRiders();
        scheduleFlush();
    }

    CompletableFuture<byte[]> propose(WriteCall call, BitSet admitted) {
        int bytes = 1 + call.mixedBatchBytes(admitted);
        Consumer<ByteWriter> batch = out -> call.writeMixedBatch(admitted, out.u8(Command.MIXED_BATCH));
        if (!call.terms().mayLinger() || bytesLingering + bytes >= ENTRY_BYTES_WANTED) {
            return propose(bytes, batch);
        }
        var proposal = new Proposal<byte[]>(bytes, batch, new CompletableFuture<>());
        lingering.add(new Lingering(call, admitted, proposal));
        bytesLingering += bytes;
        collectors.callBegan(loop.millis());
        Futures.whenDone(proposal.result(), (_, _) -> collectors.callEnded());
        long millis = Math.min(beat.millisUntilCollectorsTick(), call.terms().patienceMillis() / 2);
        // Calls that their gateways have held come all at once, and seem to be all that there are.
        boolean isTickNear = millis <= beat.collectorsLeadMillis() + 1;
        if (millis == 0 || (lingering.size() >= collectors.estimate() && !isTickNear)) {
            endLinger();
        } else {
            proposeWithin(millis);
        }
        return proposal.result();
    }

    private void proposeWithin(long millis) {
        if (loop.millis() + millis < dueAt) {
            dueAt = loop.millis() + millis;
            linger.cancel();
            linger = loop.schedule(millis, this::proposeAtTick);
        }
    }

    private void takeRiders() {
        waiting.addAll(riding);
        riding.clear();
        bytesRiding = 0;
    }

    /** It does not wait for the beat, which would cost its followers a sync of their own. */
    private void proposeAtTick() {
        release();
        flushIfDue();
    }

    private void endLinger() {
        release();
        scheduleFlush();
    }

    private void release() {
        linger.cancel();
        takeRiders();
        lingering.forEach(each -> waiting.add(each.proposal()));
        lingering.clear();
        bytesLingering = 0;
        dueAt = Long.MAX_VALUE;
    }

    private <R> CompletableFuture<R> enqueue(int bytesMax, Consumer<ByteWriter> command) {
        if (bytesMax > COMMAND_BYTES_MAX) {
            return ServiceException.failed(Failure.TOO_LARGE, "the write is too large for one entry of the log");
        }
        var proposal = new Proposal<R>(bytesMax, command, new CompletableFuture<>());
        takeRiders();
        waiting.add(proposal);
        scheduleFlush();
        return proposal.result();
    }

    private void scheduleFlush() {
        if (!flushScheduled && mayFlush()) {
            flushScheduled = true;
            beat.at(GroupCommit.Step.PROPOSE, () -> {
                flushScheduled = false;
                flushIfDue();
            });
        }
    }

    private boolean mayFlush() {
        return !waiting.isEmpty() && entriesInFlight < ENTRIES_IN_FLIGHT_MAX;
    }

    private void flushIfDue() {
        if (!mayFlush()) {
            return;
        }
        List<Proposal<?>> proposals = new ArrayList<>();
        int bytes = 0;
        while (bytes < ENTRY_BYTES_WANTED && !waiting.isEmpty()) {
            proposals.add(waiting.removeFirst());
            bytes += proposals.getLast().bytesMax();
        }

        var entry = new ByteWriter(1 + bytes).u8(Command.FORMAT_VERSION);
        proposals.forEach(proposal -> proposal.command().accept(entry));
        entriesInFlight++;
        Futures.whenDone(
                group.propose(entry.size() == entry.array().length ? entry.array() : entry.toBytes()),
                (applied, thrown) -> {
                    entriesInFlight--;
                    scheduleFlush();
                    for (int i = 0; i < proposals.size(); i++) {
                        if (thrown != null) {
                            proposals.get(i).result().completeExceptionally(thrown);
                        } else {
                            proposals.get(i).follow(((Accepted) Objects.requireNonNull(applied)).resultOf(i));
                        }
                    }
                });
        scheduleFlush();
    }

    /** What applying an entry gives: for each command, its result once it has run. */
    record Accepted(List<CompletableFuture<?>> results) {
        CompletableFuture<?> resultOf(int command) {
            return command < results.size()
                    ? results.get(command)
                    : ServiceException.failed(Failure.UNAVAILABLE, "the command's entry cannot be read");
        }
    }

    private record Lingering(WriteCall call, BitSet admitted, Proposal<byte[]> proposal) {
        boolean hasPartOf(int tenant) {
            for (int part = 0; part < call.parts(); part++) {
                if (call.tenant(part) == tenant && admitted.get(part)) {
                    return true;
                }
            }
            return false;
        }
    }

    private record Proposal<R>(int bytesMax, Consumer<ByteWriter> command, CompletableFuture<R> result) {
        @SuppressWarnings("unchecked")
        void follow(CompletableFuture<?> run) {
            Futures.forward((CompletableFuture<R>) run, result);
        }
    }
}
