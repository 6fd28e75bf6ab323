package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.state.LookupCoverage;
import io.idgraph.graph.state.Tidying;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All that a replica of the home needs to run an epoch without asking anyone. It is one entry in the home's log, whose
 * array it shares. Whoever reads one of its readers forks it first.
 */
public final class EpochPlan {
    /** The form of the settled repeats in lanes and in version 1: mutations that raise their marks on one shard. */
    record ShardMarks(int shard, ByteReader mutations) {}

    /** What follows the marks. The ordinal is stored. */
    private enum Ending {
        NOTHING,
        MOVE,
        REPEATS,
        LOOKUP_FILL,
        LANES,
        TIDYING
    }

    private static final Ending[] ENDINGS = Ending.values();
    private static final int BYTES_PER_PART = 10;

    private final List<EventBatch> batches;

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

    /** If set, there are no events and the read set has what its chores read. */
    @Nullable
    Tidying tidying;

    private List<LaneShare> shares = List.of();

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
    }

    static EpochPlan ofEvents(List<EventBatch> batches, BitSet settled, ByteReader repeats, List<ByteReader> readSet) {
        return new EpochPlan(batches, settled, repeats, readSet, List.of(), null, null);
    }

    /** Each settled repeat is a stub. */
    static EpochPlan ofLanes(
            List<EventBatch> batches,
            BitSet settled,
            List<ShardMarks> marks,
            List<ByteReader> readSet,
            List<LaneShare> shares) {
        var plan = new EpochPlan(batches, settled, new ByteReader(new byte[0]), readSet, marks, null, null);
        plan.shares = shares;
        return plan;
    }

    static EpochPlan ofMove(RangeMove move, ByteReader content) {
        return new EpochPlan(
                List.of(), new BitSet(), new ByteReader(new byte[0]), List.of(content), List.of(), move, null);
    }

    static EpochPlan ofLookupFill(LookupCoverage fill, List<ByteReader> profiles) {
        return new EpochPlan(List.of(), new BitSet(), new ByteReader(new byte[0]), profiles, List.of(), null, fill);
    }

    static EpochPlan ofTidying(Tidying tidying, List<ByteReader> readSet) {
        EpochPlan plan = ofEvents(List.of(), new BitSet(), new ByteReader(new byte[0]), readSet);
        plan.tidying = tidying;
        return plan;
    }

    public List<EventBatch> batches() {
        return batches;
    }

    /** In the order of the events. Empty unless lanes drafted them. */
    public List<LaneShare> shares() {
        return shares;
    }

    /** Which of these events are settled, counting from the first of them. */
    public BitSet settledAmong(int first, int count) {
        return settled.get(first, first + count);
    }

    /** The keys of the profiles in these plans' read sets. */
    public static LongSet profilesRead(List<EpochPlan> plans) {
        var keys = new LongOpenHashSet(
                plans.stream().mapToInt(EpochPlan::unsettledEvents).sum(), 0.5f);
        for (EpochPlan plan : plans) {
            plan.readSet.forEach(part -> Mutations.forEach(part, (meaning, key, _) -> {
                if (meaning == Mutations.Meaning.RESHAPES_PROFILE) {
                    keys.add(key);
                }
            }));
        }
        return keys;
    }

    public boolean takesNoPosition() {
        return fill != null || tidying != null;
    }

    public int events() {
        return batches.stream().mapToInt(EventBatch::count).sum();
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
        return (8 + readSet.size() + marks.size() + 2 * shares.size()) * BYTES_PER_PART
                + (tidying == null ? 0 : new ByteWriter().add(tidying::writeTo).size())
                + settled.length() / Byte.SIZE
                + repeats.remaining()
                + readSet.stream().mapToInt(ByteReader::remaining).sum()
                + marks.stream().mapToInt(part -> part.mutations().remaining()).sum();
    }

    void writeFindings(ByteWriter out) {
        out.blob(settled.toByteArray()).list(readSet, (part, to) -> to.nested(part));
        out.list(marks, (part, to) -> to.varint(part.shard()).nested(part.mutations()));
        if (tidying != null) {
            tidying.writeTo(out.constant(Ending.TIDYING));
        } else if (move != null) {
            move.writeTo(out.constant(Ending.MOVE));
        } else if (fill != null) {
            fill.writeTo(out.constant(Ending.LOOKUP_FILL));
        } else if (!shares.isEmpty()) {
            out.constant(Ending.LANES).list(shares, LaneShare::writeTo);
        } else {
            out.constant(Ending.REPEATS).nested(repeats);
        }
    }

    static EpochPlan readFindings(ByteReader in, List<EventBatch> batches) {
        BitSet settled = BitSet.valueOf(in.blob());
        List<ByteReader> readSet = in.list(ByteReader::nested);
        List<ShardMarks> marks = in.list(from -> new ShardMarks(from.smallVarint(), from.nested()));
        Ending ending = in.constant(ENDINGS);
        if (ending == Ending.LANES) {
            return ofLanes(batches, settled, marks, readSet, in.list(LaneShare::read));
        }
        if (ending == Ending.TIDYING) {
            return ofTidying(Tidying.read(in), readSet);
        }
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

    /** The {@link EventKeys} of its unsettled events. */
    void forEachKeyLookedUp(Keys keys, LongConsumer action) {
        EventKeys eventKeys = new EventKeys(keys);
        int number = 0;
        for (EventBatch batch : batches) {
            for (EventCursor event = batch.cursor(); event.next(); number++) {
                if (!settled.get(number)) {
                    eventKeys.forEach(event, (_, key) -> action.accept(key));
                }
            }
        }
    }

    int unsettledEvents() {
        return events() - settledRepeats();
    }
}
