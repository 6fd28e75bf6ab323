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

    private static final int BYTES_PER_PART = 10;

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

    public List<EventBatch> batches() {
        return batches;
    }

    /** How many links will not go through the rules. */
    public int settledRepeats() {
        return settled.cardinality();
    }

    /** At least as much as {@link #writeTo} writes. */
    public int byteSize() {
        return findingsByteSize()
                + batches.stream()
                        .mapToInt(batch -> batch.byteSize() + BYTES_PER_PART)
                        .sum();
    }

    public void writeTo(ByteWriter out) {
        out.reserve(byteSize());
        writeFindings(out.list(batches, EventBatch::writeTo));
    }

    public static EpochPlan read(ByteReader in) {
        return readFindings(in, in.list(from -> EventBatch.of(from)));
    }

    /** The findings are all but the batches. */
    int findingsByteSize() {
        return 8 * BYTES_PER_PART
                + settled.length() / Byte.SIZE
                + readSet.stream()
                        .mapToInt(part -> part.length + BYTES_PER_PART)
                        .sum()
                + marks.stream()
                        .mapToInt(part -> part.mutations().length + BYTES_PER_PART)
                        .sum();
    }

    void writeFindings(ByteWriter out) {
        out.blob(settled.toByteArray()).list(readSet, (part, to) -> to.blob(part));
        out.list(marks, (part, to) -> to.varint(part.shard()).blob(part.mutations()));
        out.optional(move, RangeMove::writeTo);
    }

    static EpochPlan readFindings(ByteReader in, List<EventBatch> batches) {
        return new EpochPlan(
                batches,
                BitSet.valueOf(in.blob()),
                in.list(ByteReader::blob),
                in.list(from -> new ShardMarks(from.smallVarint(), from.blob())),
                in.optional(RangeMove::read));
    }

    /** A single event always fits. */
    boolean fits(int mostReadSetBytes) {
        return events() <= 1 || readSet.stream().mapToLong(part -> part.length).sum() <= mostReadSetBytes;
    }

    int events() {
        return batches.stream().mapToInt(EventBatch::count).sum();
    }

    int unsettledEvents() {
        return events() - settledRepeats();
    }
}
