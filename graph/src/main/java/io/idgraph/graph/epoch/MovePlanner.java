package io.idgraph.graph.epoch;

import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Plans an epoch that moves the start of a range, by asking the shard that holds it for its content. */
final class MovePlanner implements ScatterGather<EpochPlan> {
    /** The first step assumes that the slice's records are crowded into this fraction of all points. */
    private static final int CROWDING_MAX = 1024;

    private static final int STEPS_MIN = 8;

    private final RangeMove wanted;
    private final int bytesMax;
    private @Nullable EpochPlan plan;

    MovePlanner(RangeMove wanted, int bytesMax) {
        this.wanted = wanted;
        this.bytesMax = bytesMax;
    }

    @Override
    public SortedMap<Integer, byte[]> nextRound() {
        SortedMap<Integer, byte[]> questions = new TreeMap<>();
        if (plan == null) {
            ByteWriter question =
                    new ByteWriter().constant(PlannerOp.COPY_RANGE).varint(bytesMax);
            wanted.writeTo(question);
            questions.put(wanted.from(), question.toBytes());
        }
        return questions;
    }

    @Override
    public void answer(int shard, long slicePosition, byte[] reply) {
        ByteReader in = new ByteReader(reply);
        RangeMove part = new RangeMove(wanted.firstPoint(), in.varint(), wanted.from(), wanted.to());
        plan = EpochPlan.ofMove(part, in.nested());
    }

    @Override
    public EpochPlan result() {
        if (plan == null) {
            throw new IllegalStateException("the planner still has questions");
        }
        return plan;
    }

    static byte[] answer(Slice slice, ByteReader question) {
        int bytesMax = Math.max(1, question.smallVarint());
        RangeMove move = RangeMove.read(question);
        ByteWriter content = new ByteWriter();
        long point = copyPoints(slice, move.firstPoint(), move.endPoint(), bytesMax, content);
        return new ByteWriter(content.size() + 32)
                .varint(point)
                .nested(content.reader())
                .toBytes();
    }

    /**
     * Copies in steps that widen until each brings a fair part of what is wanted, and narrow where they would bring more
     * than all of it, as in a crowded slot. Always takes at least one point, which no sender can crowd.
     */
    static long copyPoints(Slice slice, long firstPoint, long endPoint, int bytesMax, ByteWriter content) {
        long width = Math.max(1, Keys.POINTS / CROWDING_MAX * bytesMax / (slice.bytes() + bytesMax + 1));
        long point = firstPoint;
        while (point < endPoint && content.size() < bytesMax) {
            long end = Math.min(endPoint, point + width);
            int before = content.size();
            int stepBytesMax = end - point > 1 ? bytesMax : Integer.MAX_VALUE;
            if (!slice.copyRangeTo(content, Keys.firstKeyOf(point), Keys.firstKeyOf(end), stepBytesMax)) {
                width = Math.max(1, (end - point) / STEPS_MIN);
                continue;
            }
            if (content.size() - before <= bytesMax / STEPS_MIN) {
                width *= 2;
            }
            point = end;
        }
        return point;
    }
}
