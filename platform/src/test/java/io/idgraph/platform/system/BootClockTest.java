package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BootClockTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsPaceWithTheKernelsUptimeWhichCountsSuspends() throws IOException, InterruptedException {
        double earliestStart = uptimeSeconds();
        long start = BootClock.nanos();
        double latestStart = uptimeSeconds();
        Thread.sleep(200);
        double earliestEnd = uptimeSeconds();
        long end = BootClock.nanos();
        double latestEnd = uptimeSeconds();

        double rounding = 0.05;
        assertThat((end - start) / 1e9)
                .isBetween(earliestEnd - latestStart - rounding, latestEnd - earliestStart + rounding);
    }

    private static double uptimeSeconds() throws IOException {
        String line = Files.readString(Path.of("/proc/uptime"));
        return Double.parseDouble(line.substring(0, line.indexOf(' ')));
    }
}
