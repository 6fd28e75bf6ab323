package io.idgraph.control.placement;

import io.idgraph.control.placement.Observations.Effort;
import io.idgraph.control.placement.Observations.Relief;
import io.idgraph.platform.LoopIds;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * Decides, from how busy their loops are, which nodes should be relieved of work. Estimates of work only choose what to
 * move: they swing with every burst, and each move disturbs the requests under way.
 *
 * <p>A node may also get less done than its size suggests: a slower machine, or one with work that placement does not
 * count. Its speed is marked down while it is much busier than the rest, and recovers slowly once it is less busy. In
 * between it stays, so what was moved off it does not come straight back.
 */
public final class Efforts {
    /** Long enough to pass over a burst, or a new process's warming up. */
    private static final double SMOOTHING = 0.15;

    /** That of a loop which runs half of the time, and waits for a core for a fifth. */
    private static final double HOT = 0.625;

    private static final double TIMES_AVERAGE_WHEN_HOT = 1.15;
    private static final double TIMES_AVERAGE_WHEN_SLOW = 1.25;
    private static final double MARK_DOWN = 0.97;
    private static final double RECOVERY = 1.005;
    private static final double SPEED_MIN = 0.2;
    private static final long SAMPLE_LASTS_MILLIS = 30_000;

    /** For the effect of a move to show. */
    private static final long REST_MILLIS = 30_000;

    /** Oldest first. */
    private final SequencedMap<String, Sample> samples = new LinkedHashMap<>();

    private final Map<String, Long> restEnds = new HashMap<>();
    private final Starvation starvation = new Starvation();
    private double totalBusy;

    private record Sample(double busy, double speed, long millis) {}

    public void take(String node, double busyNow, long now) {
        while (!samples.isEmpty() && now - samples.firstEntry().getValue().millis() > SAMPLE_LASTS_MILLIS) {
            totalBusy -= samples.pollFirstEntry().getValue().busy();
        }
        Sample last = Objects.requireNonNullElse(samples.remove(node), new Sample(0, 1, now));
        double busy = last.busy() + SMOOTHING * (busyNow - last.busy());
        totalBusy += busy - last.busy();
        double average = totalBusy / (samples.size() + 1);
        double factor = busy > Math.max(HOT, TIMES_AVERAGE_WHEN_SLOW * average)
                ? MARK_DOWN
                : busy <= Math.max(HOT / 2, average) ? RECOVERY : 1;
        samples.put(node, new Sample(busy, Math.clamp(last.speed() * factor, SPEED_MIN, 1), now));
    }

    public void noteStarved(String loop, long now) {
        starvation.note(LoopIds.nodeOf(loop), now);
    }

    public void recallStarved(String loop, int seconds, long now) {
        starvation.recall(LoopIds.nodeOf(loop), seconds, now);
    }

    public Map<String, Effort> all(long now) {
        double hotAbove = Math.max(HOT, TIMES_AVERAGE_WHEN_HOT * totalBusy / samples.size());
        restEnds.values().removeIf(end -> end <= now);
        Map<String, Effort> all = new HashMap<>();
        Map<String, Relief> reliefs = starvation.reliefs(
                samples.keySet().stream().filter(LoopIds::isFirst).count(), now);
        samples.forEach((loop, sample) -> {
            Relief relief = reliefs.getOrDefault(LoopIds.nodeOf(loop), Relief.NONE);
            boolean isHot = sample.busy() > hotAbove && !restEnds.containsKey(loop) && relief == Relief.NONE;
            double starved = starvation.seconds(LoopIds.nodeOf(loop), now);
            all.put(loop, new Effort(sample.busy(), sample.speed(), isHot, relief, starved));
        });
        return all;
    }

    /** A plan has had its chance to relieve the nodes that are hot now. */
    public void rest(long now) {
        starvation.rest(now);
        all(now).forEach((node, effort) -> {
            if (effort.hot()) {
                restEnds.put(node, now + REST_MILLIS);
            }
        });
    }
}
