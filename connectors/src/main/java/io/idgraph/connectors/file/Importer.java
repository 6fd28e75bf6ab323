package io.idgraph.connectors.file;

import io.idgraph.client.EventWriter;
import io.idgraph.client.Result;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Sends a file's rows and reports every result, in the order of the file, on the calling thread. */
public final class Importer {
    /** Bounds the rows that are refused here and wait to be reported. The writer bounds the others. */
    private static final int UNREPORTED_MAX = 100_000;

    /** Is told what became of the row that starts on a line. */
    public interface Listener {
        void finished(long line, Result result);
    }

    private record Sent(long line, CompletableFuture<Result> result) {}

    private final EventWriter writer;
    private final Listener listener;
    private final Deque<Sent> unreported = new ArrayDeque<>();

    public Importer(EventWriter writer, Listener listener) {
        this.writer = writer;
        this.listener = listener;
    }

    /** If reading or sending fails, the rows before that point are still reported. */
    public void run(Rows rows) throws IOException {
        try {

            for (Row row = rows.next(); row != null; row = rows.next()) {
                unreported.add(new Sent(row.line(), send(row)));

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
            case Row.Link link -> writer.add(link.event());
            case Row.Json json -> writer.addJson(json.event());
            case Row.Unusable unusable -> CompletableFuture.completedFuture(unusable.result());
        };
    }

    private void drain() {
        try {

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
