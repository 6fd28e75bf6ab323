package io.idgraph.cli.data;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.connectors.file.Row;
import io.idgraph.connectors.file.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One pass over a table, which says every two seconds how far it has come. */
final class ImportProgress implements Table {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int ROWS_PER_LOOK = 256;

    private final String activity;
    private final Table table;
    private final Terminal terminal;
    private long began = System.nanoTime();
    private long shownAt = began;
    private long rows;

    /** @param activity such as "Checking" */
    ImportProgress(String activity, Table table, Terminal terminal) {
        this.activity = activity;
        this.table = table;
        this.terminal = terminal;
    }

    @Override
    public @Nullable Row next() throws IOException {
        if (++rows % ROWS_PER_LOOK == 0) {
            showIfDue();
        }
        return table.next();
    }

    @Override
    public void rewind() {
        table.rewind();
        began = System.nanoTime();
        rows = 0;
    }

    @Override
    public String partName() {
        return table.partName();
    }

    @Override
    public boolean wasAddition() {
        return table.wasAddition();
    }

    @Override
    public double fractionRead() {
        return table.fractionRead();
    }

    void showIfDue() {
        long now = System.nanoTime();
        if (now - shownAt < INTERVAL_NANOS) {
            return;
        }
        shownAt = now;
        double done = Math.clamp(fractionRead(), 0.001, 0.999);
        double seconds = (now - began) / 1e9;
        String counted =
                rows == 0 ? "" : String.format(Locale.ROOT, ", %,d rows so far, %,.0f a second", rows, rows / seconds);
        terminal.remark(String.format(
                Locale.ROOT,
                "%s: %d%%%s, about %,.0f s left",
                activity,
                (int) (100 * done),
                counted,
                Math.ceil(seconds * (1 - done) / done)));
    }
}
