package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.graph.epoch.Footprint;
import io.idgraph.graph.epoch.WriteSetIndex;
import io.idgraph.graph.table.Stash;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a home keeps of its last few epochs: for slices that lack them, for drafts that missed them, and for readers. */
public final class RecentEpochs {
    private final List<Outbox> outboxes = new ArrayList<>();

    // Not stored: a restored replica can do without them.
    private final NavigableMap<Long, WriteSetIndex> writtenByEpoch = new TreeMap<>();
    /** Of epochs of events that follow one another at once, up to the newest that has begun. */
    private final List<Trace> traces = new ArrayList<>();

    /** While a checkpoint is being read: the overflows that its next chunks belong to. */
    private final List<Awaited> awaitingParts = new ArrayList<>(0);

    /** Oldest first. Every slice has the epochs before them. */
    public List<Outbox> outboxes() {
        return List.copyOf(outboxes);
    }

    /**
     * The oldest recent view that has this position and was still the newest at the given time. If a write at that
     * position was acknowledged, every slice can serve it.
     */
    public @Nullable View olderView(long atLeast, long freshAtLeast) {
        return traces.stream()
                .filter(trace -> trace.before().position() >= atLeast && trace.freshAt() >= freshAtLeast)
                .map(Trace::before)
                .findFirst()
                .orElse(null);
    }

    /** A view, and a time at which it was still the newest. */
    public record DatedView(View view, long freshAt) {}

    /** The view before the epochs that may be undelivered, or else the oldest since that was still the newest at the given time. */
    public @Nullable DatedView oldestView(long freshAtLeast) {
        for (Trace trace : traces) {
            if (trace.freshAt() >= freshAtLeast) {
                return new DatedView(trace.before(), trace.freshAt());
            }
        }
        return null;
    }

    /** The view at the end of this epoch, if one or more epochs of events, and nothing else, have followed it. */
    public @Nullable View viewAfter(long epoch) {
        for (Trace trace : traces) {
            if (trace.before().epoch() == epoch) {
                return trace.before();
            }
        }
        return null;
    }

    /**
     * A busy tenant always has an epoch running or on its way, but that affects few identifiers. For any others, this
     * view asks of the slices only what they have. It is at the end of the epoch with that position, or else of the newest. Null
     * if there is none to give.
     *
     * @param affected gets the places of the keys for which the view is not good
     */
    public @Nullable View earlyView(long deliveredEpoch, long position, long[] identifierKeys, BitSet affected) {
        List<Trace> undelivered = traces.stream()
                .filter(trace -> trace.before().epoch() >= deliveredEpoch
                        && trace.before().position() < position)
                .toList();
        for (Trace trace : undelivered) {
            for (int i = 0; i < identifierKeys.length; i++) {
                if (trace.footprint().mayAffect(identifierKeys[i])) {
                    affected.set(i);
                }
            }
        }
        return undelivered.isEmpty()
                ? null
                : undelivered.getFirst().before().at(undelivered.getLast().endPosition());
    }

    /**
     * The given view, which is the present one or an {@link #olderView}, less its need for the epochs just before it
     * that affect none of these identifiers. So a slice that has no leader to take those epochs can still answer.
     */
    public View relaxedFor(long[] identifierKeys, View view) {
        View relaxed = view;
        for (Trace trace : traces.reversed()) {
            if (trace.before().epoch() < view.epoch()) {
                if (Arrays.stream(identifierKeys).anyMatch(trace.footprint()::mayAffect)) {
                    break;
                }
                relaxed = trace.before().at(view.position());
            }
        }
        return relaxed;
    }

    public long bytes() {
        long bytes = 0;
        for (Outbox outbox : outboxes) {
            for (byte[] writeSet : outbox.writeSets().values()) {
                bytes += writeSet.length;
            }
        }
        for (Trace trace : traces) {
            bytes += trace.footprint().byteSize();
        }
        return bytes;
    }

    /** Whether it has writes outside the heap, which {@link #bytes} leaves out. */
    public boolean hasOverflows() {
        return outboxes.stream().anyMatch(outbox -> !outbox.overflows().isEmpty());
    }

    public boolean writesBeyond(List<Integer> shards) {
        return outboxes.stream()
                .anyMatch(outbox -> !shards.containsAll(outbox.writeSets().keySet()));
    }

    public int size() {
        return outboxes.size();
    }

    /** Oldest first. */
    public List<WriteSetIndex> last(int epochs) {
        List<WriteSetIndex> last = new ArrayList<>(epochs);
        for (Outbox outbox : outboxes.subList(outboxes.size() - epochs, outboxes.size())) {
            last.add(writtenByEpoch.computeIfAbsent(
                    outbox.epoch(),
                    _ -> new WriteSetIndex(
                            outbox.mutations(), outbox.overflows().values())));
        }
        return last;
    }

    void began(View before, long endPosition, Footprint footprint, long freshAt) {
        traces.add(new Trace(before, endPosition, footprint, freshAt));
    }

    void ended(Outbox outbox) {
        outboxes.add(outbox);
    }

    /** Every slice must have this epoch. */
    public void forgetThrough(long epoch) {
        while (!outboxes.isEmpty() && outboxes.getFirst().epoch() <= epoch) {
            outboxes.removeFirst().overflows().values().forEach(Stash::release);
        }
        writtenByEpoch.headMap(epoch, true).clear();
        traces.removeIf(trace -> trace.before().epoch() < epoch);
    }

    /** Something other than an epoch of events has changed the tenant. */
    public void interrupt() {
        traces.clear();
    }

    public void writeTo(ByteWriter out) {
        out.list(outboxes, (outbox, to) -> outbox.writeTo(to.varint(outbox.epoch())));
    }

    void restore(ByteReader in) {
        outboxes.addAll(in.list(item -> Outbox.read(item.varint(), item)));
    }

    /** Lists the overflows. Their parts are the chunks of the result. */
    Snapshot saveOverflows(ByteWriter list) {
        List<Snapshot> parts = new ArrayList<>();
        for (Outbox outbox : outboxes) {
            list.list(outbox.overflows().entrySet(), (overflow, out) -> {
                out.varint(overflow.getKey()).varint(overflow.getValue().count());
                parts.add(Snapshots.of(overflow.getValue(), 0));
            });
        }
        return Snapshots.concat(parts);
    }

    void expectOverflows(ByteReader list) {
        for (Outbox outbox : outboxes) {
            for (int left = list.count(); left > 0; left--) {
                var overflow = new Stash();
                outbox.overflows().put(list.smallVarint(), overflow);
                awaitingParts.add(new Awaited(overflow, list.smallVarint()));
            }
        }
    }

    /** False if every overflow is complete, so that the chunk is something else. */
    boolean restorePart(byte[] chunk) {
        if (awaitingParts.isEmpty()) {
            return false;
        }
        awaitingParts.getFirst().overflow().add(chunk);
        awaitingParts.removeIf(awaited -> awaited.overflow().count() == awaited.parts());
        return true;
    }

    private record Awaited(Stash overflow, int parts) {}

    private record Trace(View before, long endPosition, Footprint footprint, long freshAt) {}
}
