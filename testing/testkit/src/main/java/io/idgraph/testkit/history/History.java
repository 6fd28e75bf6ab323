package io.idgraph.testkit.history;

import java.util.ArrayList;
import java.util.List;

/** Everything that one tenant's clients sent and were told, and the tenant's log. Any thread may add to it. */
public final class History {
    private final List<Write> writes = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();
    private final List<ChangePage> changePages = new ArrayList<>();
    private final List<LogEntry> log = new ArrayList<>();
    private boolean settled;

    /** Says that automatic repair had ended when the log was read, and that the pages of changes reach its end. */
    public synchronized void markSettled() {
        settled = true;
    }

    public synchronized boolean isSettled() {
        return settled;
    }

    public synchronized void add(Write write) {
        writes.add(write);
    }

    public synchronized void add(Read read) {
        reads.add(read);
    }

    public synchronized void add(ChangePage page) {
        changePages.add(page);
    }

    /** Extends the log. It must start at the tenant's creation, and be read to its end after the last call. */
    public synchronized void addLog(List<LogEntry> entries) {
        log.addAll(entries);
    }

    /** The position after which to read more of the log. */
    public synchronized long logEnd() {
        return log.isEmpty() ? 0 : log.getLast().position();
    }

    public synchronized List<Write> writes() {
        return List.copyOf(writes);
    }

    public synchronized List<Read> reads() {
        return List.copyOf(reads);
    }

    public synchronized List<ChangePage> changePages() {
        return List.copyOf(changePages);
    }

    public synchronized List<LogEntry> log() {
        return List.copyOf(log);
    }

    /** The log with the erased values that it conceals. */
    public List<LogEntry> plainLog() {
        return Concealed.revealed(log(), writes());
    }
}
