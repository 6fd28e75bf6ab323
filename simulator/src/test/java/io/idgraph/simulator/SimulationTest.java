package io.idgraph.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulator.Simulation.Report;
import io.idgraph.simulator.faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEEDS = 60;

    /** Any change to the protocol's timing deals the rare faults anew, so more seeds run until all have been met. */
    private static final int SEEDS_MAX = 240;

    private static final int SEEDS_PER_STEP = 10;

    @Test
    void theFirstSeedsKeepEveryPromiseAndMeetEveryFault() {
        Set<String> unmet = new TreeSet<>(List.of(
                "purges checked",
                "ambushed: DELIVER_WRITE_SET",
                "called: ADOPT_HOME",
                "called: DRAFT_EPOCH",
                "called: PASS_ON_WRITE_SETS"));
        for (Fault fault : Fault.values()) {
            unmet.add(fault == Fault.AMBUSH ? "ambushed: PLAN_EPOCH" : "fault: " + fault);
        }

        unmet.removeAll(whatHappensIn(1, SEEDS));
        for (int done = SEEDS; !unmet.isEmpty() && done < SEEDS_MAX; done += SEEDS_PER_STEP) {
            unmet.removeAll(whatHappensIn(done + 1, done + SEEDS_PER_STEP));
        }

        assertThat(unmet).isEmpty();
    }

    /** Fails unless each of the seeds keeps every promise. */
    private static Set<String> whatHappensIn(int firstSeed, int lastSeed) {
        List<Report> reports = LongStream.rangeClosed(firstSeed, lastSeed)
                .parallel()
                .mapToObj(seed -> Simulation.run(seed, null))
                .toList();
        Set<String> happened = new TreeSet<>();
        for (Report report : reports) {
            if (report.failure() != null) {
                throw new AssertionError("failed: ./idgraph simulate replay " + report.seed(), report.failure());
            }
            happened.addAll(report.counts().keySet());
        }
        return happened;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aSeedReplaysExactlyWithOrWithoutATrace(long seed) {
        List<String> trace = new ArrayList<>();

        Report traced = Simulation.run(seed, trace::add);
        Report silent = Simulation.run(seed, null);

        assertThat(trace).isNotEmpty();
        assertThat(traced.traceHash()).isEqualTo(silent.traceHash());
        assertThat(traced.counts()).isEqualTo(silent.counts());
    }
}
