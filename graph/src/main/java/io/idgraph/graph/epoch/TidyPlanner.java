package io.idgraph.graph.epoch;

import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Tidying;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Gathers what the chores of a {@link Tidying} read. Nothing may change the slices meanwhile. */
final class TidyPlanner implements ScatterGather<EpochPlan> {
    private final Keys keys;
    private final Placement placement;
    private final Tidying tidying;
    private final List<ByteReader> readSet = new ArrayList<>();

    /** By shard, the records to ask for next: each a table and a key. */
    private final SortedMap<Integer, ByteWriter> wanted = new TreeMap<>();

    private final Map<Table, LongSet> asked = new EnumMap<>(Table.class);

    TidyPlanner(Keys keys, Placement placement, Tidying tidying) {
        this.keys = keys;
        this.placement = placement;
        this.tidying = tidying;
        for (Tidying.Chore chore : tidying.chores()) {
            want(chore.table(), chore.key());
            chore.identifierKeys(keys).forEach(key -> want(Table.INDEX, key));
        }
    }

    @Override
    public SortedMap<Integer, byte[]> nextRound() {
        SortedMap<Integer, byte[]> questions = new TreeMap<>();
        wanted.forEach((shard, question) -> questions.put(shard, question.toBytes()));
        wanted.clear();
        return questions;
    }

    @Override
    public void answer(int shard, long slicePosition, byte[] reply) {
        readSet.add(new ByteReader(reply));
        Mutations.forEach(readSet.getLast(), (meaning, _, handle) -> {
            if (meaning == Mutations.Meaning.POINTS_AT_HANDLE && !Slice.isGiant(handle)) {
                want(Table.PROFILES, keys.profile(handle));
            }
        });
    }

    @Override
    public EpochPlan result() {
        return EpochPlan.ofTidying(tidying, readSet);
    }

    static byte[] answer(Slice slice, ByteReader question) {
        ByteWriter records = new ByteWriter();
        while (question.hasMore()) {
            slice.copyTo(records, question.constant(Table.values()), Mutations.readKey(question));
        }
        return records.toBytes();
    }

    private void want(Table table, long key) {
        if (asked.computeIfAbsent(table, _ -> new LongOpenHashSet()).add(key)) {
            ByteWriter question = wanted.computeIfAbsent(
                    placement.shardOfKey(key), _ -> new ByteWriter().constant(PlannerOp.COPY_RECORDS));
            Mutations.writeKey(question.constant(table), key);
        }
    }
}
