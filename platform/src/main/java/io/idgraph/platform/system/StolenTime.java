package io.idgraph.platform.system;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Measures how much of the CPU time that this virtual machine wanted its host gave to others. Only Linux says. */
final class StolenTime {
    /** The columns of the first line of {@code /proc/stat}. */
    private static final int IDLE = 3;

    private static final int IO_WAIT = 4;
    private static final int STOLEN = 7;

    /** An idle machine loses much of the little that it wants, and nobody waits for that. */
    private static final double WANTED_SHARE_MIN = 0.2;

    private final Path statistics;
    private long[] last = new long[STOLEN + 1];

    StolenTime(Path statistics) {
        this.statistics = statistics;
    }

    /** From 0 to 1, since the last call. */
    double share() {
        long[] before = last;
        try (BufferedReader lines = Files.newBufferedReader(statistics)) {
            last = Arrays.stream(String.valueOf(lines.readLine()).split(" +"))
                    .skip(1)
                    .limit(STOLEN + 1)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException | NumberFormatException _) {
            return 0;
        }
        if (last.length <= STOLEN || before.length <= STOLEN) {
            return 0;
        }
        long all = Arrays.stream(last).sum() - Arrays.stream(before).sum();
        long wanted = all - (last[IDLE] - before[IDLE]) - (last[IO_WAIT] - before[IO_WAIT]);
        return all <= 0
                ? 0
                : Math.clamp((last[STOLEN] - before[STOLEN]) / Math.max((double) wanted, WANTED_SHARE_MIN * all), 0, 1);
    }
}
