package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import io.idgraph.client.EventWriter;
import io.idgraph.client.Result;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Sends a file's rows and reports every result, in the order of the file, on the calling thread. */
public final class Importer {
    /** Bounds the rows that are refused here and wait to be reported. The writer bounds the others. */
    private static final int UNREPORTED_MAX = 100_000;

    /** Counted in rows and not in time, so that a file always gives its events in one order. */
    private static final int ROWS_BETWEEN_OFFICE_NUMBERS = 10_000;

    /** Is told what became of the row that starts on a line. */
    public interface Listener {
        void finished(long line, Result result);
    }

    private record Sent(long line, CompletableFuture<Result> result) {}

    /** A row that has been sent without its office numbers. */
    private record Begun(
            Event whole,
            OfficeRow office,
            CompletableFuture<Result> rest,
            CompletableFuture<CompletableFuture<Result>> sending) {}

    private final EventWriter writer;
    private final Listener listener;
    private final Deque<Sent> unreported = new ArrayDeque<>();
    private final Deque<Begun> begun = new ArrayDeque<>();

    public Importer(EventWriter writer, Listener listener) {
        this.writer = writer;
        this.listener = listener;
    }

    /** If reading or sending fails, the rows before that point are still reported. */
    public void run(Rows rows) throws IOException {
        try {
            long count = 0;
            for (Row row = rows.next(); row != null; row = rows.next()) {
                unreported.add(new Sent(row.line(), send(row)));
                if (++count % ROWS_BETWEEN_OFFICE_NUMBERS == 0) {
                    sendOfficeNumbers();
                }
                if (unreported.size() >= UNREPORTED_MAX) {
                    writer.flush();
                }
                reportFinished();
            }
        } finally {
            drain();
        }
    }

    private CompletableFuture<Result> send(Row row) {
        return switch (row) {
            case Row.Link link -> {
                OfficeRow office = link.office();
                yield (office == null ? writer.add(link.event()) : begin(link.event(), office)).thenApply(link::result);
            }
            case Row.Json json -> writer.addJson(json.event());
            case Row.Unusable unusable -> CompletableFuture.completedFuture(unusable.result());
        };
    }

    private CompletableFuture<Result> begin(Event whole, OfficeRow office) {
        begun.add(new Begun(whole, office, writer.add(office.withoutNumbers(whole)), new CompletableFuture<>()));
        return begun.getLast().sending().thenCompose(Function.identity());
    }

    private void sendOfficeNumbers() {
        if (!begun.isEmpty()) {
            writer.flush();
        }
        for (Begun row = begun.poll(); row != null; row = begun.poll()) {
            row.sending().complete(finish(row));
        }
    }

    private CompletableFuture<Result> finish(Begun row) {
        Result rest = row.rest().join();
        if (!OfficeRow.keptItsEmail(rest)) {
            return CompletableFuture.completedFuture(
                    Row.Link.ignoring(row.office().numbers(), rest));
        }
        CompletableFuture<Result> all = row.rest();
        for (Event link : row.office().linksOfNumbers(row.whole())) {
            all = all.thenCombine(writer.add(link), OfficeRow::combine);
        }
        return all;
    }

    private void drain() {
        try {
            sendOfficeNumbers();
            writer.flush();
        } finally {
            reportFinished();
        }
    }

    private void reportFinished() {
        while (!unreported.isEmpty() && unreported.getFirst().result().state() == Future.State.SUCCESS) {
            Sent sent = unreported.removeFirst();
            listener.finished(sent.line(), sent.result().resultNow());
        }
    }
}
