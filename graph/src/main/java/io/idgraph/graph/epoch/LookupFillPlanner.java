package io.idgraph.graph.epoch;

import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.LookupCoverage;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Plans an epoch that gives the next profiles, in order of key, their entries in the lookup table. */
final class LookupFillPlanner implements ScatterGather<EpochPlan> {
    private static final int PROFILES_PER_STEP = 256;

    private final Placement placement;
    private final int copiedSizeMax;
    private final List<ByteReader> profiles = new ArrayList<>();
    private long cursor;
    private int bytesLeft;

    LookupFillPlanner(Placement placement, LookupCoverage coverage, int copiedSizeMax, int bytesMax) {
        this.placement = placement;
        this.copiedSizeMax = coverage.hasBegun() ? coverage.copiedSizeMax() : copiedSizeMax;
        cursor = Math.max(0, coverage.filledTo());
        bytesLeft = Math.max(1, bytesMax);
    }

    @Override
    public SortedMap<Integer, byte[]> nextRound() {
        SortedMap<Integer, byte[]> questions = new TreeMap<>();
        if (cursor < Keys.END && bytesLeft > 0) {
            long end = Keys.firstKeyOf(placement.rangeEnd(Keys.point(cursor)));
            ByteWriter question = new ByteWriter().constant(PlannerOp.COPY_PROFILES);
            questions.put(
                    placement.shardOfKey(cursor),
                    question.varint(cursor).varint(end).varint(bytesLeft).toBytes());
        }
        return questions;
    }

    @Override
    public void answer(int shard, long slicePosition, byte[] reply) {
        ByteReader in = new ByteReader(reply);
        cursor = in.varint();
        profiles.add(in.nested());
        bytesLeft -= profiles.getLast().remaining();
    }

    @Override
    public EpochPlan result() {
        return EpochPlan.ofLookupFill(new LookupCoverage(copiedSizeMax, cursor), profiles);
    }

    /** Replies with the key that it got to, and the profiles below it. */
    static byte[] answer(Slice slice, ByteReader question) {
        long from = question.varint();
        long end = Math.min(Keys.END, question.varint());
        int bytesMax = question.smallVarint();
        ByteWriter content = new ByteWriter();
        LongArrayList keys = new LongArrayList();
        while (from < end && content.size() < bytesMax) {
            keys.clear();
            from = slice.walk(
                    Table.PROFILES, from, Math.min(PROFILES_PER_STEP, bytesMax / Byte.MAX_VALUE + 1), keys::add);
            for (int i = 0; i < keys.size() && keys.getLong(i) < end; i++) {
                if (content.size() >= bytesMax) {
                    from = keys.getLong(i);
                    break;
                }
                slice.copyTo(content, Table.PROFILES, keys.getLong(i));
            }
        }
        return new ByteWriter(content.size() + 32)
                .varint(Math.min(from, end))
                .nested(content.reader())
                .toBytes();
    }
}
