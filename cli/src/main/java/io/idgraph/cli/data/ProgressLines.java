package io.idgraph.cli.data;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.BackupInfo;
import io.idgraph.client.Progress;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Says how far a backup or a restore has got, every few seconds. */
final class ProgressLines implements Progress {
    private static final long PERIOD_NANOS = Duration.ofSeconds(2).toNanos();
    private static final double MIB = 1 << 20;

    private final Terminal terminal;
    private final String tenant;
    private long saidAt = System.nanoTime();

    ProgressLines(Terminal terminal, String tenant) {
        this.terminal = terminal;
        this.tenant = tenant;
    }

    @Override
    public void reached(long doneBytes, long totalBytes) {
        if (System.nanoTime() - saidAt >= PERIOD_NANOS) {
            saidAt = System.nanoTime();
            long percent = Math.min(99, 100 * doneBytes / Math.max(1, totalBytes));
            terminal.remark(String.format(Locale.ROOT, "%s: %,.0f MiB, about %d%%", tenant, doneBytes / MIB, percent));
        }
    }

    static String describe(BackupInfo info) {
        return String.format(
                Locale.ROOT,
                "%,d identifiers at position %d, as of %s",
                info.identifiers(),
                info.position(),
                info.created().truncatedTo(ChronoUnit.SECONDS));
    }
}
