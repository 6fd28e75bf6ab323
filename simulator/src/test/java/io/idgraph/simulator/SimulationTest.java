package io.idgraph.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulator.Simulation.Report;
import io.idgraph.simulator.faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEEDS = 60;
    private static final int SEEDS_MAX = 180;
    private static final int DRILLS = 16;

    @Test
    void theFirstSeedsKeepEveryPromiseAndMeetEveryFault() {
        List<String> wanted = new ArrayList<>(List.of(
                "ambushed: DELIVER_WRITE_SET",
                "called: ADOPT_HOME",
                "called: DRAFT_EPOCH",
                "called: PASS_ON_WRITE_SETS"));
        for (Fault fault : Fault.values()) {
            wanted.add(fault == Fault.AMBUSH ? "ambushed: PLAN_EPOCH" : "fault: " + fault);
        }

        assertPassAndMeet(wanted, SEEDS, SEEDS_MAX, seed -> Simulation.run(seed, null), "./idgraph simulate replay ");
    }

    @Test
    void theFirstDrillsGiveNothingOutTwiceAndMeetEveryStep() {
        List<String> wanted = List.of(
                "drill: a long absence",
                "drill: a restore of copies",
                "drill: a restore of snapshots",
                "drill: a restore after growth, with the newer nodes STARTED",
                "drill: a restore after growth, with the newer nodes STARTED_LATE",
                "drill: a restart during a restore");

        assertPassAndMeet(
                wanted, DRILLS, DRILLS, seed -> Simulation.drill(seed, null), "./idgraph simulate --drills replay ");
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

    /** Any change of the code deals new runs, so one batch may miss a rare step. Every seed that is run must pass. */
    private static void assertPassAndMeet(
            List<String> wanted, int batch, int lastSeed, LongFunction<Report> run, String replayCommand) {
        Set<String> happened = new TreeSet<>();
        for (long first = 1; first <= lastSeed && !happened.containsAll(wanted); first += batch) {
            happened.addAll(happenedIn(
                    LongStream.range(first, first + batch)
                            .parallel()
                            .mapToObj(run)
                            .toList(),
                    replayCommand));
        }
        assertThat(happened).containsAll(wanted);
    }

    private static Set<String> happenedIn(List<Report> reports, String replayCommand) {
        Set<String> happened = new TreeSet<>();
        for (Report report : reports) {
            if (report.failure() != null) {
                throw new AssertionError("failed: " + replayCommand + report.seed(), report.failure());
            }
            happened.addAll(report.counts().keySet());
        }
        return happened;
    }
}
