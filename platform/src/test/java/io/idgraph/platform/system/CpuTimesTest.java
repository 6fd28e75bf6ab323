package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.idgraph.platform.CpuUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuTimesTest {
    private static final CpuTimes START = new CpuTimes(0, 0, 0, 0, 0, 0, 0);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "idle,                       0,  0,   0,   0, 0.0, false",
        "half loaded,               30, 25, 110,   0, 0.4, false",
        "overloaded by itself,      30, 70, 190,   0, 1.0, false",
        "one loop at its limit,     95,  5, 110,   0, 1.0, false",
        "little to do beside a hog,  5, 50,  20,   0, 0.1, false",
        "behind another process,    15, 85,  60,   0, 1.0, true",
        "behind another guest,      20, 40,  60, 120, 1.0, true"
    })
    void aLoopOnTwoCoresIsJudged(
            String name, long ran, long queued, long process, long stolen, double busy, boolean starved) {
        CpuUse use = new CpuTimes(100, ran, ran, queued, process, process, stolen).since(START, 2);

        assertThat(use.busy()).as(name).isCloseTo(busy, within(0.01));
        assertThat(use.isStarved()).isEqualTo(starved);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "half stolen and far from full,  40, 20,  5,  40, 40, true,  false",
        "60% stolen and far from full,   60, 24,  5,  40, 60, true,  true",
        "the same with little to do,     25, 10,  2,  20, 30, true,  false",
        "a tenth stolen,                 55, 50, 10, 100, 10, false, false",
        "half stolen with nothing to do, 10,  5,  0,  10, 10, false, false",
        "stopped two thirds of the time, 90, 25, 10,  60,  0, true,  true",
        "collecting its own garbage,     60, 45,  5, 120,  0, false, false",
        "throttled at its own quota,     95, 40,  5, 200,  0, false, false",
        "behind its own network tunnel,  70, 40, 50,  80,  0, true,  false",
        "behind eight busy processes,    95, 12, 85,  40,  0, true,  true"
    })
    void andByHowLongItsTasksTake(
            String name,
            long took,
            long ran,
            long queued,
            long process,
            long stolen,
            boolean starved,
            boolean plainly) {
        CpuUse use = new CpuTimes(100, took, ran, queued, process, process, stolen).since(START, 2);

        assertThat(use.isStarved()).as(name).isEqualTo(starved);
        assertThat(use.isPlainlyStarved()).isEqualTo(plainly);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theSystemsCountersAreRead() {
        CpuTimes times = CpuTimes.ofThisThread(0);

        assertThat(times.threadNanos()).isPositive();
        assertThat(times.processNanos()).isPositive();
        assertThat(times.workedTicks()).isPositive();
    }
}
