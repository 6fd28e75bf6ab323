package io.idgraph.control.node;

import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.message.NodeLoad;
import io.idgraph.control.placement.StarvedTime;
import io.idgraph.platform.CpuUse;
import io.idgraph.platform.Loop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Measures the load that no replica knows of: this node's memory and lookups, and how busy its loop is. */
public final class LoadMeter {
    private static final int TENANTS_REPORTED_MAX = 256;
    private static final double SMOOTHING = 0.15;
    private static final double RATE_MIN = 0.01;

    private final Loop loop;
    private final Supplier<CpuUse> cpuMeter;
    private final Int2IntOpenHashMap lookups = new Int2IntOpenHashMap();
    private final Map<Integer, Double> rates = new TreeMap<>();
    private final StarvedTime starved = new StarvedTime();
    private Supplier<NodeMemory> memory = () -> NodeMemory.EMPTY;
    private long sinceNanos;

    public LoadMeter(Loop loop) {
        this.loop = loop;
        cpuMeter = loop.cpuMeter();
        sinceNanos = loop.nanoTime();
    }

    public void measureMemoryBy(Supplier<NodeMemory> source) {
        memory = source;
    }

    void countLookups(int tenant, int count) {
        lookups.addTo(tenant, count);
    }

    /** Starts the next period. */
    NodeLoad read(List<ShardLoad> shards) {
        double seconds = Math.max(1, (loop.nanoTime() - sinceNanos) / 1e9);
        sinceNanos = loop.nanoTime();
        CpuUse cpu = cpuMeter.get();
        rates.replaceAll((_, rate) -> (1 - SMOOTHING) * rate);
        lookups.forEach((tenant, count) -> rates.merge(tenant, SMOOTHING * count / seconds, Double::sum));
        lookups.clear();
        rates.values().removeIf(rate -> rate < RATE_MIN);
        Map<Integer, Integer> busiest = new TreeMap<>();
        rates.entrySet().stream()
                .filter(tenant -> tenant.getValue() >= 1)
                .sorted(Map.Entry.<Integer, Double>comparingByValue().reversed())
                .limit(TENANTS_REPORTED_MAX)
                .forEach(
                        tenant -> busiest.put(tenant.getKey(), tenant.getValue().intValue()));
        if (cpu.isStarved()) {
            starved.note(loop.millis());
        }
        int starvedSeconds = (int) starved.seconds(loop.millis());
        return new NodeLoad(shards, memory.get(), (int) (100 * cpu.busy()), cpu.isStarved(), starvedSeconds, busiest);
    }
}
