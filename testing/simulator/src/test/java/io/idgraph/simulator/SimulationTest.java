package io.idgraph.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulator.Simulation.Report;
import io.idgraph.simulator.faults.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEEDS = 60;

    /** Each step comes first once with an archive and once without, if it can. */
    private static final int DRILLS = 2 * Drill.Step.values().length;

    @Test
    void theFirstSeedsKeepEveryPromiseAndMeetEveryFault() {
        List<Report> reports = LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> Simulation.run(seed, null))
                .toList();

        Set<String> happened = happenedIn(reports, "./idgraph simulate replay ");
        for (Fault fault : Fault.values()) {
            assertThat(happened).contains(fault == Fault.AMBUSH ? "ambushed: PLAN_EPOCH" : "fault: " + fault);
        }
        assertThat(happened)
                .contains(
                        "ambushed: DELIVER_WRITE_SET",
                        "called: ADOPT_HOME",
                        "called: DRAFT_EPOCH",
                        "called: PASS_ON_WRITE_SETS",
                        "collectors' calls for several tenants",
                        "changes seen: SHRUNK",
                        "changes seen: ENDED",
                        "in a log: EXPIRE",
                        "in a log: ERASE",
                        "in a log: UNSUPPRESS",
                        "in a log: CONCEAL",
                        "windows borrowed from another loop",
                        "hurried steps of sweeps",
                        "values found before their purge",
                        "searches of the disks after a purge",
                        "searches of the archive after a purge",
                        "copies restored")
                .containsAll(Stream.of("BLOCK", "PART", "RETRY")
                        .map(op -> "in a log: automatic " + op)
                        .toList());
    }

    @Test
    void theFirstDrillsGiveNothingOutTwiceAndMeetEveryStep() {
        List<Report> reports = LongStream.rangeClosed(1, DRILLS)
                .parallel()
                .mapToObj(seed -> Simulation.drill(seed, null))
                .toList();

        assertThat(happenedIn(reports, "./idgraph simulate --drills replay "))
                .containsAll(Stream.of(Drill.Step.values())
                        .map(step -> "drill: " + step)
                        .toList())
                .contains("drill: a restart during a restore", "drill: a barred majority");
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
