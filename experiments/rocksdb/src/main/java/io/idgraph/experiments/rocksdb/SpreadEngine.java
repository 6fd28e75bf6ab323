package io.idgraph.experiments.rocksdb;

import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.graph.epoch.EpochPlanner;
import io.idgraph.graph.epoch.EpochResponder;
import io.idgraph.graph.epoch.EpochRun;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.RangeMove;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The product's tables over many slices, run by epochs with no network, to show what each step costs. */
final class SpreadEngine implements Engine {
    private final Memory memory = new Memory();
    private final Home home;
    private final List<Slice> slices;
    private final Map<String, Long> totals = new LinkedHashMap<>();
    private Placement placement = Placement.single(0);

    SpreadEngine(Keys keys, int sliceCount) {
        home = new Home(keys, memory);
        slices =
                Stream.generate(() -> new Slice(keys, memory)).limit(sliceCount).toList();
        List<Integer> shards = IntStream.range(0, sliceCount).boxed().toList();
        for (RangeMove move = placement.nextMove(shards); move != null; move = placement.nextMove(shards)) {
            placement = placement.after(move);
        }
    }

    @Override
    public Home home() {
        return home;
    }

    @Override
    public void apply(List<EventBatch> batches) {
        byte[] entry = plan(batches);
        count("bytes of log entry", entry.length);
        Map<Integer, ByteReader> writeSets = timed("ns running at each home replica", () -> {
            try (EpochRun run =
                    new EpochRun(home, placement, memory, EpochPlan.read(new ByteReader(entry)), Integer.MAX_VALUE)) {
                run.step(Long.MAX_VALUE, (_, _, _) -> {});
                return run.writeSets();
            }
        });
        writeSets.values().forEach(mutations -> count("bytes of write sets", mutations.remaining()));
        timed("ns applying at each slice replica", () -> {
            writeSets.forEach((shard, mutations) -> slices.get(shard).apply(mutations));
            return writeSets;
        });
    }

    @Override
    public void report(long events) {
        totals.forEach((name, total) -> System.out.printf("  %8.2f %s%n", (double) total / events, name));
        totals.clear();
    }

    private byte[] plan(List<EventBatch> batches) {
        String planning = "ns planning at the home's leader";
        EpochPlanner planner = new EpochPlanner(home.keys(), placement, batches);
        for (var round = timed(planning, planner::nextRound);
                !round.isEmpty();
                round = timed(planning, planner::nextRound)) {
            Map<Integer, byte[]> replies = new TreeMap<>();
            round.forEach((shard, question) -> {
                byte[] reply = timed("ns answering", () -> EpochResponder.answer(slices.get(shard), question));
                count("bytes of questions and replies", question.length + reply.length);
                replies.put(shard, reply);
            });
            timed(planning, () -> {
                replies.forEach((shard, reply) -> planner.answer(shard, home.position(), reply));
                return planner;
            });
        }
        return timed(planning, () -> {
            EpochPlan plan = planner.result().orElseThrow().plan();
            count("settled", plan.settledRepeats());
            ByteWriter entry = new ByteWriter();
            plan.writeTo(entry);
            return entry.toBytes();
        });
    }

    private <T> T timed(String name, Supplier<T> work) {
        long start = Compare.threadNanos();
        T result = work.get();
        count(name, Compare.threadNanos() - start);
        return result;
    }

    private void count(String name, long amount) {
        totals.merge(name, amount, Long::sum);
    }
}
