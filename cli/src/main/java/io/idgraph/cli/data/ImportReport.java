package io.idgraph.cli.data;

import com.dynatrace.hash4j.hashing.Hashing;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Result;
import io.idgraph.connectors.Tally;
import io.idgraph.connectors.file.Importer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/** Tells the user how an import goes: every refused row, the first ignored values, and a summary. */
final class ImportReport implements Importer.Listener {

    /** A column of NULL would otherwise bury the refusals. */
    private static final int IGNORED_SHOWN = 20;

    private final Terminal terminal;
    private final Tally tally = new Tally();

    private String lastPart = "";
    private long lastLine;
    private long ignoredSeen;
    private long expired;

    /** A key that cannot read is not told which pair was held, or why. */
    private long heldUnexplained;

    /** By their hashes, since a table of orders repeats its pairs. */
    private final LongSet unconfirmedPairs = new LongOpenHashSet();

    ImportReport(Terminal terminal) {
        this.terminal = terminal;
    }

    @Override
    public void finished(String part, long line, Result result) {
        tally.add(result);
        lastLine = line;
        lastPart = part;
        if (!result.isSaved()) {
            terminal.remark(placeOf(part, line) + ": refused (" + result.reason() + "): " + result.message());
        }
        heldUnexplained +=
                result.status() == Result.Status.HELD && result.held().isEmpty() ? 1 : 0;
        for (Result.HeldPair held : result.held()) {
            if (held.reason().equals("unconfirmed")) {
                unconfirmedPairs.add(Hashing.komihash5_0().hashCharsToLong(String.join("\n", held.pair())));
            }
        }
        for (Result.Ignored value : result.ignored()) {
            expired += value.reason().equals("expired") ? 1 : 0;
            if (++ignoredSeen <= IGNORED_SHOWN) {
                terminal.remark(placeOf(part, line) + ": ignored " + value.identifier() + ": " + value.reason());
            } else if (ignoredSeen == IGNORED_SHOWN + 1) {
                terminal.remark("Further ignored values are only counted.");
            }
        }
    }

    @Override
    public void gaveUp(String tenant, long rows, IdgraphException cause) {
        terminal.remark(String.format(
                Locale.ROOT,
                "%s: its last %,d rows may not have been saved (%s).%s",
                tenant,
                rows,
                cause.code().equals("overloaded") ? cause.getMessage() : cause.code(),
                cause.lacksRoom() ? " Give it room, and import again." : ""));
    }

    private static String placeOf(String part, long line) {
        return (part.isEmpty() ? "" : part + ", ") + "line " + line;
    }

    /** Prints the summary. Returns whether every row was saved. */
    boolean done(boolean hasColumns) {
        terminal.say(tally + elapsed());
        if (expired > 0) {
            terminal.remark(String.format(
                    Locale.ROOT,
                    "Values left out as expired: %,d. Their rows have no time, or one before their type's horizon.",
                    expired));
        }
        String remedy = hasColumns ? "import the file again with --confirmed" : "send them in confirmed links";
        if (heldUnexplained > 0) {
            terminal.say(String.format(
                    Locale.ROOT,
                    "Rows with held pairs: %,d. This key is not told why. Second emails and phones are held, so if the"
                            + " file has people's own, %s.",
                    heldUnexplained,
                    remedy));
        }
        if (!unconfirmedPairs.isEmpty()) {
            terminal.say(String.format(
                    Locale.ROOT,
                    "Pairs held as unconfirmed: %,d. Each would give somebody a second email or phone. If those are"
                            + " their own, %s.",
                    unconfirmedPairs.size(),
                    remedy));
        }
        return tally.count(Result.Status.REFUSED) == 0;
    }

    /** The same after a dry run. */
    boolean rehearsed() {
        long refused = tally.count(Result.Status.REFUSED);
        terminal.say(String.format(
                Locale.ROOT,
                "Dry run, nothing was sent. Rows: %,d to import, %,d refused. Values ignored: %,d",
                tally.total() - refused,
                refused,
                ignoredSeen));
        return refused == 0;
    }

    /** Many tenants do not stop at one line. */
    void stopped(boolean isOneTenant) {
        if (tally.total() > 0) {
            terminal.say(tally.toString());
            String where = isOneTenant ? " after " + placeOf(lastPart, lastLine) : "";
            terminal.remark("Stopped" + where + ". It is safe to import the whole file again.");
        }
    }

    /** Since the command began, so with its start and its checks. */
    static String elapsed() {
        return String.format(
                Locale.ROOT, " (%.1f s)", ManagementFactory.getRuntimeMXBean().getUptime() / 1e3);
    }
}
