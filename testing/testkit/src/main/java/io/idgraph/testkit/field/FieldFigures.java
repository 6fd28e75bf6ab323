package io.idgraph.testkit.field;

import static io.idgraph.testkit.load.Measurement.millisAt;

import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.field.Tally.Wait;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.HdrHistogram.Histogram;

/** Names and rounds the figures of a run. */
public final class FieldFigures {
    /** A fifth of each target: 250 ms for an acknowledgment, and 10 for a lookup. */
    private static final double WRITE_LATENESS_MAX_MILLIS = 50;

    private static final double LOOKUP_LATENESS_MAX_MILLIS = 2;

    private final Tally tally;
    private final long drivers;
    private final double seconds;
    private final Map<String, Object> figures = new LinkedHashMap<>();

    public FieldFigures(Tally tally) {
        this.tally = tally;
        this.drivers = tally.get(Count.DRIVERS);
        this.seconds = tally.get(Count.TIMED_MILLIS) / 1e3 / drivers;
        figures.put("traffic", "field");
        figures.put("seconds", round(seconds));
        figures.put("events_per_s", Math.round(tally.get(Count.EVENTS) / seconds));
        figures.put("lookups_per_s", Math.round(tally.get(Count.LOOKUPS) / seconds));
        addCosts();
        addWaits("ack", Wait.ACK);
        addWaits("lookup", Wait.LOOKUP);
        addWaits("fresh_lookup", Wait.FRESH_LOOKUP);
        figures.put("events_failed", tally.get(Count.EVENTS_FAILED));
        figures.put("lookups_failed", tally.get(Count.LOOKUPS_FAILED));
        figures.put("retried", tally.troubles());
        figures.put("driver_cores", round(tally.get(Count.DRIVER_CPU_NANOS) / 1e9 / seconds / drivers));
        figures.put("driver_late_p99_ms", millisAt(tally.of(Wait.LOOKUP_LATENESS), 99));
        figures.put("driver_kept_up", keptUp());
        figures.put("correct", isCorrect());
    }

    /** Fails unless the tally has each driver of its run, since the costs would otherwise be wrong. */
    public static FieldFigures ofWholeRun(Tally tally) throws IOException {
        long drivers = tally.get(Count.DRIVERS);
        if (tally.get(Count.DRIVERS_EXPECTED) != drivers * drivers) {
            throw new IOException("give one file for each driver of one run");
        }
        return new FieldFigures(tally);
    }

    /** In the order to print them. */
    public Map<String, Object> asMap() {
        return figures;
    }

    public boolean isCorrect() {
        return tally.get(Count.VIOLATIONS) == 0;
    }

    public Optional<String> warning() {
        return keptUp()
                ? Optional.empty()
                : Optional.of("The driver fell behind its timetable, so the waits are partly its own."
                        + " Give it idle cores, or share the run among more drivers.");
    }

    private boolean keptUp() {
        return millisAt(tally.of(Wait.WRITE_LATENESS), 99) <= WRITE_LATENESS_MAX_MILLIS
                && millisAt(tally.of(Wait.LOOKUP_LATENESS), 99) <= LOOKUP_LATENESS_MAX_MILLIS;
    }

    /** Each cost is for an event with its share of lookups, or for a lookup where there are no events. */
    private void addCosts() {
        String unit = tally.get(Count.EVENTS) > 0 ? "event" : "lookup";
        double units = tally.get(tally.get(Count.EVENTS) > 0 ? Count.EVENTS : Count.LOOKUPS);
        long cpuNanos = tally.get(Count.NODE_CPU_NANOS);
        if (cpuNanos == 0 || units == 0 || tally.get(Count.DRIVERS_EXPECTED) != drivers * drivers) {
            return;
        }
        figures.put("cpu_us_per_" + unit, round(cpuNanos / 1e3 / units));
        figures.put(unit + "s_per_cpu_s", Math.round(units * 1e9 / cpuNanos));
        figures.put("busiest_node_cores", round(tally.get(Count.BUSIEST_NODE_CPU_NANOS) / 1e9 / seconds));
        if (tally.get(Count.MESSAGES) > 0) {
            figures.put("messages_per_1000_" + unit + "s", round(1000 * tally.get(Count.MESSAGES) / units));
            figures.put("syncs_per_1000_" + unit + "s", round(1000 * tally.get(Count.SYNCS) / units));
        }
        if (tally.get(Count.EVENTS) > 0) {
            figures.put("event_bytes", Math.round(tally.get(Count.EVENT_BYTES) / units));
        }
    }

    private void addWaits(String name, Wait wait) {
        Histogram waits = tally.of(wait);
        if (waits.getTotalCount() > 0) {
            figures.put(name + "_p50_ms", millisAt(waits, 50));
            figures.put(name + "_p99_ms", millisAt(waits, 99));
            if (wait != Wait.FRESH_LOOKUP) {
                figures.put(name + "_p999_ms", millisAt(waits, 99.9));
            }
        }
    }

    private static double round(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
