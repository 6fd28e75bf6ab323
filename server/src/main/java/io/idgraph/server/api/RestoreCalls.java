package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.server.http.Response;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Begins a restore, and tells how it is going. */
record RestoreCalls(IdentityService service) {
    private static final List<String> FIELDS = List.of(
            "url",
            "all",
            "tenant",
            "to",
            "from",
            "as",
            "partitions",
            "cluster",
            "keep_keys",
            "accept_loss",
            "accept_lost_erasures");
    private static final List<String> ONLY_FOR_ONE = List.of("to", "from", "as", "partitions");

    private static final long POSITION_MAX = 1L << 53;

    List<Route> routes() {
        return List.of(
                Route.post("/v1/restores", Access.CLUSTER_ADMIN, this::begin),
                Route.get("/v1/restores/{id}", Access.CLUSTER_ADMIN, this::progress)
                        .as(Route.Kind.OTHER));
    }

    private CompletableFuture<Response> begin(Call call) {
        RestoreRequest request = read(JsonBody.read(call, FIELDS));
        return call.inTime(_ -> CompletableFuture.completedFuture(service.beginRestore(request)))
                .thenApply(id -> Response.json(json -> json.writeStringField("id", id)));
    }

    private CompletableFuture<Response> progress(Call call) {
        // It names a loop, such as a~1. Java's encoder, among others, escapes the tilde.
        String id = call.parameters().getFirst().replaceFirst("%7[Ee]", "~");
        int after = (int) Math.min(call.number("after", 0, 0), Integer.MAX_VALUE);
        return call.inTime(limit -> service.within(limit).restoreProgress(id, after))
                .thenApply(progress -> Response.json(json -> {
                    json.writeBooleanField("done", progress.done());
                    json.writeNumberField("progress", progress.share());
                    json.writeStringField("failure", progress.error());
                    JsonParts.objects(json, "tenants", progress.results(), result -> write(result, json));
                }));
    }

    private static void write(RestoreProgress.Result result, JsonGenerator json) throws IOException {
        json.writeStringField("tenant", result.tenant());
        json.writeStringField("status", result.status().name().toLowerCase(Locale.ROOT));
        if (result.status() == RestoreProgress.Status.RESTORED) {
            json.writeNumberField("position", result.position());
            json.writeNumberField("keys", result.keys());
            if (result.isFromLoneSnapshot()) {
                json.writeBooleanField("lone_snapshot", true);
            }

            if (!result.losses().isEmpty()) {
                json.writeStringField("accepted_loss", String.join(". Also, ", result.losses()));
            }
        }
        if (result.resendErasuresFromMillis() != null) {
            json.writeNumberField("resend_erasures_from", result.resendErasuresFromMillis());
        }
        if (result.error() != null) {
            json.writeStringField("failure", result.error());
        }
    }

    private static RestoreRequest read(JsonNode body) {
        JsonBody.require(body.path("url").isTextual(), "url must name the archive");
        JsonBody.require(
                body.has("all") ? body.get("all").booleanValue() && !body.has("tenant") : body.has("tenant"),
                "give either tenant, or all as true");
        JsonBody.require(
                body.has("tenant") || ONLY_FOR_ONE.stream().noneMatch(body::has), ONLY_FOR_ONE + " need one tenant");
        String cluster = body.path("cluster").asText("");
        JsonBody.require(
                !body.has("cluster") || cluster.matches("[0-9a-f]{16}"), "cluster must be 16 hexadecimal digits");
        return new RestoreRequest(
                Objects.requireNonNull(BackupCalls.urlIn(body)),
                name(body, "tenant"),
                body.has("to") ? positive(body, "to", POSITION_MAX) : RestoreRequest.END,
                body.has("from") ? positive(body, "from", POSITION_MAX) : RestoreRequest.END,
                name(body, "as"),
                body.has("partitions") ? (int) positive(body, "partitions", PolicyChange.PARTITIONS_MAX) : 0,
                cluster.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(cluster),
                flag(body, "keep_keys"),
                flag(body, "accept_loss"),
                flag(body, "accept_lost_erasures"));
    }

    private static @Nullable String name(JsonNode body, String field) {
        String name = body.path(field).textValue();
        JsonBody.require(
                !body.has(field) || (name != null && Api.isTenantName(name)),
                field + " must match [a-z0-9][a-z0-9_-]{0,62}");
        return name;
    }

    private static boolean flag(JsonNode body, String field) {
        JsonBody.require(!body.has(field) || body.get(field).isBoolean(), field + " must be true or false");
        return body.path(field).booleanValue();
    }

    private static long positive(JsonNode body, String field, long most) {
        JsonNode number = body.path(field);
        JsonBody.require(
                number.isIntegralNumber()
                        && number.canConvertToLong()
                        && number.longValue() > 0
                        && number.longValue() <= most,
                field + " must be a whole number from 1 to " + most);
        return number.longValue();
    }
}
