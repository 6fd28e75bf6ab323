package io.idgraph.testkit.bench;

import static io.idgraph.testkit.load.Measurement.millisAt;

import io.idgraph.testkit.load.Measurement;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Names and rounds a benchmark's figures. */
final class Figures {
    private Figures() {}

    /** {@code cpuSeconds} is what each server process used, and is empty if they run elsewhere. */
    static Map<String, Object> of(Measurement measurement, double[] cpuSeconds) {
        var figures = new LinkedHashMap<String, Object>();
        figures.put("events", measurement.events.sum());
        figures.put("seconds", round(measurement.seconds()));
        figures.put("events_per_s", measurement.eventsPerSecond());
        figures.put("lookups_per_s", Math.round(measurement.lookups.sum() / measurement.seconds()));
        double totalCpu = Arrays.stream(cpuSeconds).sum();
        if (totalCpu > 0) {
            figures.put("events_per_cpu_s", Math.round(measurement.events.sum() / totalCpu));
            figures.put(
                    "server_cpu_s",
                    Arrays.stream(cpuSeconds).map(Figures::round).boxed().toList());
        }
        figures.put("ack_p50_ms", millisAt(measurement.acknowledgments, 50));
        figures.put("ack_p99_ms", millisAt(measurement.acknowledgments, 99));
        figures.put("ack_max_ms", millisAt(measurement.acknowledgments, 100));
        if (measurement.singleLookups.getTotalCount() > 0) {
            figures.put("lookup_p50_ms", millisAt(measurement.singleLookups, 50));
            figures.put("lookup_p99_ms", millisAt(measurement.singleLookups, 99));
            figures.put("lookup_p999_ms", millisAt(measurement.singleLookups, 99.9));
        }
        figures.put("batch_lookup_p99_ms", millisAt(measurement.batchLookups, 99));
        figures.put("overloaded_attempts", measurement.overloadedAttempts.sum());
        figures.put("failed_attempts", measurement.failedAttempts.sum());
        return figures;
    }

    static double round(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
