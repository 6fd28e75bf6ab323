package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.result.Change;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls with which a consumer keeps a copy: the log, the changes and the export. */
record FeedCalls(Tenants tenants) {
    private static final int DEFAULT_PAGE = 1000;
    private static final int PAGE_MAX = 10_000;
    private static final long WAIT_SECONDS_MAX = 30;

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + "/log", Access.READ, this::log),
                Route.get(Route.TENANT + "/changes", Access.READ, this::changes).as(Route.Kind.OTHER),
                Route.get(Route.TENANT + "/export", Access.READ, this::export));
    }

    private CompletableFuture<Response> log(Call call) {
        long after = call.number("after", 0, 0);
        int limit = call.limit(DEFAULT_PAGE, PAGE_MAX);
        return tenants.onLoop(call, tenant -> tenants.service().log(tenant, after, limit))
                .thenApply(entries ->
                        Response.json(json -> JsonParts.objects(json, "events", entries, entry -> write(json, entry))));
    }

    private CompletableFuture<Response> changes(Call call) {
        long after = call.number("after", 0, 0);
        int limit = call.limit(DEFAULT_PAGE, PAGE_MAX);
        long waitMillis = 1000 * Math.min(call.number("wait", 0, 0), WAIT_SECONDS_MAX);
        return tenants.onLoop(call, waitMillis, tenant -> tenants.service().changes(tenant, after, limit, waitMillis))
                .thenApply(changes -> Response.json(
                        json -> JsonParts.objects(json, "changes", changes, change -> write(json, change))));
    }

    private CompletableFuture<Response> export(Call call) {
        return tenants.onLoop(call, tenants.service()::export).thenApply(export -> {
            ByteWriter firstLine = new ByteWriter();
            JsonFields asOf = json -> json.writeNumberField("as_of", export.asOf());
            asOf.appendTo(firstLine);
            return Response.of("application/x-ndjson", firstLine.u8('\n')).followedBy(new ExportLines(call, export));
        });
    }

    private static void write(JsonGenerator json, LogEntry entry) throws IOException {
        json.writeNumberField("position", entry.position());
        switch (entry) {
            case LogEntry.OfPolicy change -> {
                json.writeStringField("op", "policy");
                PolicyJson.write(json, change.policy());
            }
            case LogEntry.OfEvent saved -> {
                Event event = saved.event();
                json.writeStringField("op", event.op().text());
                json.writeStringField("id", event.id());
                json.writeNumberField("ts", event.ts());
                JsonParts.texts(json, "identifiers", event.identifiers());
                if (event.is(Flags.CONFIRMED)) {
                    json.writeBooleanField("confirmed", true);
                }
                if (event.is(Flags.RECEIVED)) {
                    json.writeBooleanField("received", true);
                }
            }
        }
    }

    private static void write(JsonGenerator json, Change change) throws IOException {
        json.writeNumberField("position", change.position());
        json.writeStringField("kind", change.kind().text());
        JsonParts.texts(json, "from", change.from());
        JsonParts.texts(json, "to", change.to());
        json.writeObjectFieldStart("moved");
        for (var moved : change.moved().entrySet()) {
            json.writeStringField(moved.getKey().toString(), moved.getValue());
        }
        json.writeEndObject();
    }
}
