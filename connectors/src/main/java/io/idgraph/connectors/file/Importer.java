package io.idgraph.connectors.file;

import io.idgraph.client.EventWriter;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Result;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends rows and reports every result, in each tenant's order, on the calling thread. A tenant that falls far behind,
 * as at its quota, gets the rest of its rows in a second pass, so that the others need not wait for it.
 */
public final class Importer {
    /** Several full requests. */
    private static final int UNREPORTED_PER_TENANT_MAX = 30_000;

    private static final int ROWS_BETWEEN_SWEEPS = 50_000;
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Is told what became of the rows. */
    public interface Listener {
        void finished(String part, long line, Result result);

        /** The tenant had no room for as long as the writer tried, or has been deleted, so its last rows may not be saved. */
        void gaveUp(String tenant, long rows, IdgraphException cause);
    }

    /** Queues a row's event. */
    interface Sender {
        CompletableFuture<Result> add(Row row);
    }

    private record Sent(String part, long line, long atNanos, CompletableFuture<Result> result) {}

    private static final class Lane {
        final Deque<Sent> unreported = new ArrayDeque<>();

        /** The first row that is left for the second pass. */
        long putOffFrom = Long.MAX_VALUE;

        @Nullable
        IdgraphException failure;

        long unsaved;
    }

    private final Sender sender;
    private final Runnable flush;
    private final Listener listener;
    private final Map<String, Lane> lanes = new LinkedHashMap<>();

    Importer(Sender sender, Runnable flush, Listener listener) {
        this.sender = sender;
        this.flush = flush;
        this.listener = listener;
    }

    public static Importer of(EventWriter writer, Listener listener) {
        Sender sender = row -> switch (row) {
            case Row.Link link -> writer.add(link.event());
            case Row.Json json -> writer.addJson(json.event());
            case Row.Unusable unusable -> CompletableFuture.completedFuture(unusable.result());
        };
        return new Importer(sender, writer::flush, listener);
    }

    public static Importer of(MultiTenantWriter writer, Listener listener) {
        Sender sender = row -> switch (row) {
            case Row.Link link -> writer.add(row.tenant(), link.event());
            case Row.Json json -> writer.addJson(row.tenant(), json.event());
            case Row.Unusable unusable -> CompletableFuture.completedFuture(unusable.result());
        };
        return new Importer(sender, writer::flush, listener);
    }

    /** Each table is saved before the next is read. If reading or sending fails, the rows that were sent are still reported. */
    public void run(List<? extends Table> stages) throws IOException {
        try {
            for (Table rows : stages) {
                lanes.values().forEach(Importer::settle);
                pass(rows, true);
                if (lanes.values().stream().anyMatch(lane -> lane.putOffFrom != Long.MAX_VALUE)) {
                    pass(rows, false);
                }
            }
        } finally {
            drain();
        }
    }

    /** A flush would throw for one tenant's failure, and end the others' import. */
    private static void settle(Lane lane) {
        lane.unreported.forEach(sent -> sent.result().handle((_, _) -> true).join());
        lane.putOffFrom = Long.MAX_VALUE;
    }

    private void pass(Table rows, boolean isFirst) throws IOException {
        rows.rewind();
        long number = 0;
        for (Row row = rows.next(); row != null; row = rows.next()) {
            Lane lane = lanes.computeIfAbsent(row.tenant(), _ -> new Lane());
            if (!rows.wasAddition() && ++number % ROWS_BETWEEN_SWEEPS == 0) {
                lanes.values().forEach(this::reportFinished);
            }
            boolean isDue = isFirst ? number < lane.putOffFrom : number >= lane.putOffFrom;
            if (!isDue) {
                continue;
            }
            if (awaitRoom(lane, isFirst && !row.tenant().isEmpty())) {
                send(lane, rows.partName(), row);
            } else {
                lane.putOffFrom = number;
            }
        }
    }

    private boolean awaitRoom(Lane lane, boolean mayPutOff) {
        reportFinished(lane);
        if (lane.unreported.size() < UNREPORTED_PER_TENANT_MAX) {
            return true;
        }
        Sent oldest = lane.unreported.getFirst();
        CompletableFuture<Boolean> room = oldest.result().handle((_, _) -> true);
        long nanosLeft = oldest.atNanos() + PATIENCE.toNanos() - System.nanoTime();
        return (mayPutOff ? room.completeOnTimeout(false, nanosLeft, TimeUnit.NANOSECONDS) : room).join();
    }

    private void send(Lane lane, String part, Row row) {
        if (lane.failure != null && !row.tenant().isEmpty()) {
            lane.unsaved++;
            return;
        }
        try {
            CompletableFuture<Result> result = sender.add(row);
            lane.unreported.add(new Sent(part, row.line(), System.nanoTime(), result));
        } catch (IdgraphException e) {
            if (!endsOnlyItsTenant(e) || row.tenant().isEmpty()) {
                throw e;
            }
            lane.failure = e;
            lane.unsaved++;
        }
    }

    /** After any other failure the writer throws, which ends the import. */
    private static boolean endsOnlyItsTenant(IdgraphException failure) {
        return failure.lacksRoom() || failure.code().equals(IdgraphException.TENANT_DELETED);
    }

    private void drain() {
        try {
            flush.run();
        } finally {
            lanes.forEach((tenant, lane) -> {
                reportFinished(lane);
                if (lane.failure != null && !tenant.isEmpty()) {
                    listener.gaveUp(tenant, lane.unsaved + lane.unreported.size(), lane.failure);
                }
            });
        }
    }

    private void reportFinished(Lane lane) {
        while (!lane.unreported.isEmpty() && lane.unreported.getFirst().result().isDone()) {
            Sent sent = lane.unreported.getFirst();
            if (sent.result().isCompletedExceptionally()) {
                if (sent.result().exceptionNow() instanceof IdgraphException e && endsOnlyItsTenant(e)) {
                    lane.failure = e;
                }
                return;
            }
            lane.unreported.removeFirst();
            listener.finished(sent.part(), sent.line(), sent.result().resultNow());
        }
    }
}
