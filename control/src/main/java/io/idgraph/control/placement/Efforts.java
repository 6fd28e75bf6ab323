package io.idgraph.control.placement;

import io.idgraph.control.placement.Observations.Effort;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Finds the nodes that get less done than their size suggests: a slower machine, or one with work that placement does
 * not count. Their speed is marked down while they are much busier than the rest, and recovers slowly once they are
 * less busy. In between it stays, so what was moved off them does not come straight back.
 */
public final class Efforts {
    private static final double SMOOTHING = 0.3;
    private static final double HOT = 0.6;
    private static final double TIMES_AVERAGE_WHEN_HOT = 1.25;
    private static final double MARK_DOWN = 0.95;
    private static final double RECOVERY = 1.005;
    private static final double SPEED_MIN = 0.2;
    private static final long SAMPLE_LASTS_MILLIS = 30_000;

    /** Oldest first. */
    private final SequencedMap<String, Sample> samples = new LinkedHashMap<>();

    private double totalBusy;

    private record Sample(Effort effort, long millis) {}

    public void take(String node, double busyNow, long now) {
        while (!samples.isEmpty() && now - samples.firstEntry().getValue().millis() > SAMPLE_LASTS_MILLIS) {
            totalBusy -= samples.pollFirstEntry().getValue().effort().busy();
        }
        Sample sample = samples.remove(node);
        Effort last = sample == null ? Effort.UNKNOWN : sample.effort();
        double busy = last.busy() + SMOOTHING * (busyNow - last.busy());
        totalBusy += busy - last.busy();
        double average = totalBusy / (samples.size() + 1);
        double factor = busy > Math.max(HOT, TIMES_AVERAGE_WHEN_HOT * average)
                ? MARK_DOWN
                : busy <= Math.max(HOT / 2, average) ? RECOVERY : 1;
        samples.put(node, new Sample(new Effort(busy, Math.clamp(last.speed() * factor, SPEED_MIN, 1)), now));
    }

    public Map<String, Effort> all() {
        Map<String, Effort> all = new HashMap<>();
        samples.forEach((node, sample) -> all.put(node, sample.effort()));
        return all;
    }
}
