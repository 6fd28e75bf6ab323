package io.idgraph.testkit.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The CPU time and memory of the nodes' processes on this machine, as Linux accounts for them. */
public record ServerProcesses(List<Long> pids) {
    private static final Duration QUIET_WINDOW = Duration.ofMillis(200);
    private static final double QUIET_CORES_PER_PROCESS = 0.15;
    private static final int WINDOWS_MAX = 50;

    /** User and system time of each process. */
    double[] cpuSeconds() throws IOException {
        double[] seconds = new double[pids.size()];
        for (int i = 0; i < seconds.length; i++) {
            long pid = pids.get(i);
            Duration used = ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("server process " + pid + " is gone"));
            seconds[i] = used.toMillis() / 1e3;
        }
        return seconds;
    }

    long residentBytes() throws IOException {
        return Arrays.stream(memoryBytes("VmRSS:")).sum();
    }

    /** The most that any one process has ever had in memory. */
    public long peakResidentBytes() throws IOException {
        return Arrays.stream(memoryBytes("VmHWM:")).max().orElse(0);
    }

    /**
     * Waits out the work that followers and checkpoints still owe, so that it is charged to the load that caused it.
     */
    void awaitQuiet() throws IOException {
        double quietSeconds = QUIET_CORES_PER_PROCESS * pids.size() * QUIET_WINDOW.toMillis() / 1e3;
        for (int window = 0; window < WINDOWS_MAX && !pids.isEmpty(); window++) {
            double before = Arrays.stream(cpuSeconds()).sum();
            LockSupport.parkNanos(QUIET_WINDOW.toNanos());
            if (Arrays.stream(cpuSeconds()).sum() - before < quietSeconds) {
                return;
            }
        }
    }

    private long[] memoryBytes(String field) throws IOException {
        long[] bytes = new long[pids.size()];
        for (int i = 0; i < bytes.length; i++) {
            for (String line : Files.readAllLines(Path.of("/proc", Long.toString(pids.get(i)), "status"))) {
                if (line.startsWith(field)) {
                    bytes[i] = 1024 * Long.parseLong(line.replaceAll("\\D", ""));
                }
            }
        }
        return bytes;
    }
}
