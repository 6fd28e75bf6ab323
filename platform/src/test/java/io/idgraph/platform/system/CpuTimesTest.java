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
        CpuUse use = new CpuTimes(100, ran, queued, process, process, stolen).since(new CpuTimes(0, 0, 0, 0, 0, 0), 2);

        assertThat(use.busy()).as(name).isCloseTo(busy, within(0.01));
        assertThat(use.isStarved()).isEqualTo(starved);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theSystemsCountersAreRead() {
        CpuTimes times = CpuTimes.ofThisThread();

        assertThat(times.threadNanos()).isPositive();
        assertThat(times.processNanos()).isPositive();
        assertThat(times.workedTicks()).isPositive();
    }
}
