package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.state.LookupCoverage;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * All that a replica of the home needs to run an epoch without asking anyone. It is one entry in the home's log, whose
 * array it shares. Whoever reads one of its readers forks it first.
 */
public final class EpochPlan {
    /** Version 1's form of the settled repeats: mutations that raise their marks on one shard. */
    record ShardMarks(int shard, byte[] mutations) {}

    /** What follows the marks. The ordinal is stored. */
    private enum Ending {
        NOTHING,
        MOVE,
        REPEATS,
        LOOKUP_FILL
    }

    private static final Ending[] ENDINGS = Ending.values();
    private static final int BYTES_PER_PART = 10;
    private static final int JOINED_BYTES_MAX = 16 << 10;

    private final List<EventBatch> batches;
    private final int events;
    private final int settledRepeats;

    /** A bit for each event, counting through all batches. */
    final BitSet settled;
    /** For {@link SettledRepeats}. */
    final ByteReader repeats;

    final List<ByteReader> readSet;
    final List<ShardMarks> marks;

    /** If set, there are no events and the read set is the content of the range. */
    final @Nullable RangeMove move;

    /** If set, there are no events and the read set has the profiles that bring the lookup table this far. */
    final @Nullable LookupCoverage fill;

    private EpochPlan(
            List<EventBatch> batches,
            BitSet settled,
            ByteReader repeats,
            List<ByteReader> readSet,
            List<ShardMarks> marks,
            @Nullable RangeMove move,
            @Nullable LookupCoverage fill) {
        this.fill = fill;
        this.batches = batches;
        this.settled = settled;
        this.repeats = repeats;
        this.readSet = readSet;
        this.marks = marks;
        this.move = move;
        events = EventBatch.count(batches);
        settledRepeats = settled.cardinality();
    }

    static EpochPlan ofEvents(List<EventBatch> batches, BitSet settled, ByteReader repeats, List<ByteReader> readSet) {
        return new EpochPlan(batches, settled, repeats, readSet, List.of(), null, null);
    }

    static EpochPlan ofMove(RangeMove move, ByteReader content) {
        return new EpochPlan(
                List.of(), new BitSet(), new ByteReader(new byte[0]), List.of(content), List.of(), move, null);
    }

    static EpochPlan ofLookupFill(LookupCoverage fill, List<ByteReader> profiles) {
        return new EpochPlan(List.of(), new BitSet(), new ByteReader(new byte[0]), profiles, List.of(), null, fill);
    }

    public List<EventBatch> batches() {
        return batches;
    }

    /** The plan for only some of its batches. The rest of the read set does no harm, since it is only read. */
    public EpochPlan keeping(IntPredicate isKept) {
        List<EventBatch> keptBatches = new ArrayList<>();
        var keptSettled = new BitSet();
        var keptRepeats = new ByteWriter(repeats.remaining());
        var walk = new SettledRepeats(repeats);
        int event = 0;
        int keptEvents = 0;
        for (int i = 0; i < batches.size(); i++) {
            boolean keeps = isKept.test(i);
            for (int end = event + batches.get(i).count(); event < end; event++) {
                if (settled.get(event)) {
                    walk.next();
                    if (keeps) {
                        walk.copyTo(keptRepeats);
                        keptSettled.set(keptEvents);
                    }
                }
                keptEvents += keeps ? 1 : 0;
            }
            if (keeps) {
                keptBatches.add(batches.get(i));
            }
        }
        return ofEvents(keptBatches, keptSettled, keptRepeats.reader(), readSet);
    }

    /**
     * The same plan with its small batches joined, since each costs every replica a start of the rules and a record.
     * The system's stay apart from links, for {@link EventBatch#countFromClients}.
     */
    public EpochPlan inFewBatches() {
        List<EventBatch> joined = new ArrayList<>();
        for (int first = 0, end = 0; first < batches.size(); first = end) {
            int bytes = batches.get(end++).byteSize();
            while (end < batches.size()
                    && batches.get(end).hasLinks() == batches.get(first).hasLinks()
                    && bytes + batches.get(end).byteSize() <= JOINED_BYTES_MAX) {
                bytes += batches.get(end++).byteSize();
            }
            joined.add(end == first + 1 ? batches.get(first) : EventBatch.concat(batches.subList(first, end)));
        }
        return new EpochPlan(joined, settled, repeats, readSet, marks, move, fill);
    }

    public boolean fillsLookupTable() {
        return fill != null;
    }

    public int events() {
        return events;
    }

    /** How many links will not go through the rules. */
    public int settledRepeats() {
        return settledRepeats;
    }

    /** At least as much as {@link #writeTo} writes. */
    public int byteSize() {
        return findingsByteSize() + EventBatch.byteSize(batches) + batches.size() * BYTES_PER_PART;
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
        int bytes = (8 + readSet.size() + marks.size()) * BYTES_PER_PART
                + settled.length() / Byte.SIZE
                + repeats.remaining();
        for (ShardMarks part : marks) {
            bytes += part.mutations().length;
        }
        return Math.toIntExact(bytes + bytesIn(readSet));
    }

    static long bytesIn(List<ByteReader> readSet) {
        long bytes = 0;
        for (ByteReader part : readSet) {
            bytes += part.remaining();
        }
        return bytes;
    }

    void writeFindings(ByteWriter out) {
        out.blob(settled.toByteArray()).list(readSet, (part, to) -> to.nested(part));
        out.list(marks, (part, to) -> to.varint(part.shard()).blob(part.mutations()));
        if (move != null) {
            move.writeTo(out.constant(Ending.MOVE));
        } else if (fill != null) {
            fill.writeTo(out.constant(Ending.LOOKUP_FILL));
        } else {
            out.constant(Ending.REPEATS).nested(repeats);
        }
    }

    static EpochPlan readFindings(ByteReader in, List<EventBatch> batches) {
        BitSet settled = BitSet.valueOf(in.blob());
        List<ByteReader> readSet = in.list(ByteReader::nested);
        List<ShardMarks> marks = in.list(from -> new ShardMarks(from.smallVarint(), from.blob()));
        Ending ending = in.constant(ENDINGS);
        ByteReader repeats = ending == Ending.REPEATS ? in.nested() : new ByteReader(new byte[0]);
        return new EpochPlan(
                batches,
                settled,
                repeats,
                readSet,
                marks,
                ending == Ending.MOVE ? RangeMove.read(in) : null,
                ending == Ending.LOOKUP_FILL ? LookupCoverage.read(in) : null);
    }

    int unsettledEvents() {
        return events() - settledRepeats();
    }
}
