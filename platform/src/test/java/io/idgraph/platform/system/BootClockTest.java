package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BootClockTest {
    private static final long SUSPENDED_SECONDS = 1_000_000;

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

    /** A time namespace sets the two clocks apart, as a suspend does. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void countsTimeThatTheMonotonicClockHasMissed() throws IOException, InterruptedException {
        assumeThat(afterSuspend("true").waitFor()).as("time namespaces").isZero();

        Process java = afterSuspend(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                Lead.class.getName());

        assertThat(java.inputReader().readLine()).asLong().isGreaterThan(SUSPENDED_SECONDS / 2);
    }

    private static Process afterSuspend(String... command) throws IOException {
        String unshare = "unshare --user --map-root-user --time --fork --boottime " + SUSPENDED_SECONDS;
        var line = new ArrayList<>(List.of("sh", "-c", unshare + " \"$@\"", "sh"));
        line.addAll(List.of(command));
        return new ProcessBuilder(line)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Prints how many seconds the boot clock is ahead. */
    static final class Lead {
        private Lead() {}

        public static void main(String[] args) {
            System.out.println((BootClock.nanos() - System.nanoTime()) / 1_000_000_000);
        }
    }

    private static double uptimeSeconds() throws IOException {
        String line = Files.readString(Path.of("/proc/uptime"));
        return Double.parseDouble(line.substring(0, line.indexOf(' ')));
    }
}
