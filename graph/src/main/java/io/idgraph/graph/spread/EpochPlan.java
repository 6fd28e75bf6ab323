package io.idgraph.graph.spread;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that a replica of the home needs to run an epoch without asking anyone. It is one entry in the home's log. */
public final class EpochPlan {
    /** Mutations that raise the marks of settled repeats on one shard. */
    record ShardMarks(int shard, byte[] mutations) {}

    /** Stands for a plan whose read set would not fit. It can be neither written nor run. */
    static final EpochPlan TOO_LARGE = new EpochPlan(List.of(), new BitSet(), List.of(), List.of(), null);

    private final List<EventBatch> batches;
    /** A bit for each event, counting through all batches. */
    final BitSet settled;

    final List<byte[]> readSet;
    final List<ShardMarks> marks;
    /** If set, there are no events and the read set is the content of the range. */
    final @Nullable RangeMove move;

    EpochPlan(
            List<EventBatch> batches,
            BitSet settled,
            List<byte[]> readSet,
            List<ShardMarks> marks,
            @Nullable RangeMove move) {
        this.batches = batches;
        this.settled = settled;
        this.readSet = readSet;
        this.marks = marks;
        this.move = move;
    }

    /** True if the events must be planned again, fewer at a time. A single event is never too large. */
    @SuppressWarnings("ReferenceEquality")
    public boolean tooLarge() {
        return this == TOO_LARGE;
    }

    public List<EventBatch> batches() {
        return batches;
    }

    /** How many links will not go through the rules. */
    public int settledRepeats() {
        return settled.cardinality();
    }

    /** At least as much as {@link #writeTo} writes. */
    public int byteSize() {
        int perPart = 10;
        return 8 * perPart
                + settled.length() / Byte.SIZE
                + batches.stream().mapToInt(batch -> batch.byteSize() + perPart).sum()
                + readSet.stream().mapToInt(part -> part.length + perPart).sum()
                + marks.stream()
                        .mapToInt(part -> part.mutations().length + perPart)
                        .sum();
    }

    public void writeTo(ByteWriter out) {
        requireUsable();
        out.reserve(byteSize());
        out.list(batches, EventBatch::writeTo).blob(settled.toByteArray());
        out.list(readSet, (part, to) -> to.blob(part));
        out.list(marks, (part, to) -> to.varint(part.shard()).blob(part.mutations()));
        out.optional(move, RangeMove::writeTo);
    }

    public static EpochPlan read(ByteReader in) {
        return new EpochPlan(
                in.list(from -> EventBatch.of(from)),
                BitSet.valueOf(in.blob()),
                in.list(ByteReader::blob),
                in.list(from -> new ShardMarks(from.smallVarint(), from.blob())),
                in.optional(RangeMove::read));
    }

    int unsettledEvents() {
        return batches.stream().mapToInt(EventBatch::count).sum() - settledRepeats();
    }

    void requireUsable() {
        if (tooLarge()) {
            throw new IllegalStateException("the epoch is too large; plan it again with fewer events");
        }
    }
}
