package io.idgraph.server.api;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.AuditEntry.Place;
import io.idgraph.cluster.api.AuditService;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Lists the audit. */
record AuditCalls(AuditService audit) {
    private static final int ENTRY_BYTES = 1_024;
    private static final HexFormat HEX = HexFormat.of();

    List<Route> routes() {
        return List.of(Route.get("/v1/audit", Access.CLUSTER_ADMIN, this::list));
    }

    private CompletableFuture<Response> list(Call call) {
        String tenant = call.text("tenant");
        JsonBody.require(tenant == null || Api.isTenantName(tenant), "tenant must match [a-z0-9][a-z0-9_-]{0,62}");
        long from = timeOf(call, "from", 0);
        long to = timeOf(call, "to", Long.MAX_VALUE);
        JsonBody.require(from <= to, "from must not be after to");
        String cursor = call.text("cursor");
        var search = new AuditService.Search(
                tenant,
                cursor == null ? Place.after(from - 1) : placeOf(cursor),
                to,
                call.limit(AuditService.PAGE_MAX, AuditService.PAGE_MAX));
        if (!audit.isOn()) {
            throw new HttpError(409, "conflict", "the audit begins with idgraph upgrade finalize");
        }
        return call.inTime(_ -> audit.list(search))
                .thenApply(page ->
                        Response.json((long) ENTRY_BYTES * page.entries().size(), json -> {
                            json.writeArrayFieldStart("entries");
                            for (AuditEntry entry : page.entries()) {
                                json.writeRawValue(entry.toJson());
                            }
                            json.writeEndArray();
                            Place last = page.through();
                            json.writeStringField(
                                    "cursor",
                                    last.equals(Place.END)
                                            ? null
                                            : HEX.toHexDigits(last.at()) + HEX.toHexDigits(last.id()));
                            JsonParts.texts(json, "missing_nodes", page.missingNodes());
                        }));
    }

    private static long timeOf(Call call, String name, long byDefault) {
        String text = call.text(name);
        if (text == null) {
            return byDefault;
        }
        try {
            return text.matches("[0-9]{1,18}")
                    ? Long.parseLong(text)
                    : Math.max(0, OffsetDateTime.parse(text).toInstant().toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw HttpError.malformed(
                    name + " must be epoch milliseconds, or a time with a zone, such as 2027-01-05T09:30:00Z");
        }
    }

    private static Place placeOf(String cursor) {
        JsonBody.require(cursor.matches("[0-9a-f]{32}"), "the cursor is not one that the audit gave");
        return new Place(HexFormat.fromHexDigitsToLong(cursor, 0, 16), HexFormat.fromHexDigitsToLong(cursor, 16, 32));
    }
}
