package io.idgraph.cli.data;

import io.idgraph.client.EventFormat;
import io.idgraph.client.EventJson;
import io.idgraph.client.Result;
import io.idgraph.connectors.file.Importer;
import io.idgraph.connectors.file.Row;
import io.idgraph.connectors.file.Table;
import io.idgraph.server.intake.EventParser;
import io.idgraph.server.intake.MalformedJsonException;
import io.idgraph.server.intake.Recipient;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Remark;
import io.idgraph.server.intake.RequestTooLargeException;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Judges a file's rows with a node's own parser, and sends nothing. It cannot know what would be held. */
record DryRun(Function<String, Recipient> recipients, EventFormat format) {
    void run(Table rows, Importer.Listener listener) throws IOException {
        rows.rewind();
        for (Row row = rows.next(); row != null; row = rows.next()) {
            listener.finished(rows.partName(), row.line(), judge(row));
        }
    }

    private Result judge(Row row) {
        return switch (row) {
            case Row.Link link -> judge(EventJson.of(link.event()), row.tenant());
            case Row.Json json ->
                EventJson.isOneObject(json.event()) ? judge(json.event(), row.tenant()) : EventJson.MALFORMED;
            case Row.Unusable unusable -> unusable.result();
        };
    }

    private Result judge(byte[] event, String tenant) {
        var parser = new EventParser(event, event.length, recipients.apply(tenant), System.currentTimeMillis());
        try {
            List<Remark> remarks =
                    (format == EventFormat.SEGMENT ? parser.segmentEvents() : parser.nativeEvents(false)).remarks();
            return resultOf(remarks.isEmpty() ? new Remark(0, null, null, List.of()) : remarks.getFirst());
        } catch (MalformedJsonException e) {
            return EventJson.MALFORMED;
        } catch (RequestTooLargeException e) {
            return Result.refused("too_large", e.getMessage());
        }
    }

    private static Result resultOf(Remark remark) {
        List<Result.Ignored> ignored = remark.ignored().stream()
                .map(value -> new Result.Ignored(value.text(), value.flaw().code()))
                .toList();
        RefusalReason refusal = remark.refusal();
        return refusal == null
                ? new Result(Result.Status.SAVED, 0, null, null, List.of(), ignored, false)
                : new Result(
                        Result.Status.REFUSED, 0, refusal.code(), refusal.explanation(), List.of(), ignored, false);
    }
}
