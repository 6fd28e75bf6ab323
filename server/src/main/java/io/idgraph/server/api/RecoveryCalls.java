package io.idgraph.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.graph.event.Flags;
import io.idgraph.server.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The calls for a tenant that is set aside. */
record RecoveryCalls(Tenants tenants) {
    private static final Pattern CURSOR = Pattern.compile("(\\d)-(\\d{1,19})-(\\d{1,9})-(\\d{1,9})");

    List<Route> routes() {
        return List.of(
                Route.post(Route.TENANT + "/recover", Access.CLUSTER_ADMIN, this::recover),
                Route.get(Route.TENANT + "/remains", Access.READ, this::shards),
                Route.get(Route.TENANT + "/remains/{shard}", Access.READ, this::page));
    }

    /** The field {@code discard} is required, so that the caller says what may become of the tenant's data. */
    private CompletableFuture<Response> recover(Call call) {
        JsonNode body =
                JsonBody.read(call, List.of("discard", "accept_loss", "accept_lost_erasures", "free_first", "policy"));
        JsonNode policy = body.path("policy");
        JsonBody.require(
                policy.isMissingNode()
                        || (policy.isObject()
                                && policy.propertyStream()
                                        .allMatch(field -> PolicyJson.FIELDS.contains(field.getKey()))),
                "policy must be an object with only the fields " + PolicyJson.FIELDS);
        JsonBody.require(body.has("discard"), "discard must be true or false");
        var request = new RecoveryRequest(
                flag(body, "discard"),
                flag(body, "accept_loss"),
                flag(body, "free_first"),
                policy.isObject()
                        ? PolicyJson.read(policy, tenants.administration().level())
                        : null,
                flag(body, "accept_lost_erasures"));
        JsonBody.require(!request.discards() || !request.freesFirst(), "discard and free_first cannot both be true");
        return tenants.onLoop(call, (service, tenant) -> service.recover(tenant, request))
                .thenApply(progress -> Response.json(json -> {
                    json.writeBooleanField("done", progress.done());
                    json.writeNumberField("position", progress.position());
                    json.writeNumberField("log_end", progress.logEnd());
                    if (progress.resendErasuresFromMillis() != null) {
                        json.writeNumberField("resend_erasures_from", progress.resendErasuresFromMillis());
                    }
                    if (progress.keptAs() != null) {
                        json.writeStringField("kept_as", progress.keptAs());
                    }
                }));
    }

    private static boolean flag(JsonNode body, String name) {
        JsonBody.require(!body.has(name) || body.get(name).isBoolean(), name + " must be true or false");
        return body.path(name).booleanValue();
    }

    private CompletableFuture<Response> shards(Call call) {
        return tenants.onLoop(call, (service, tenant) -> service.remains(tenant))
                .thenApply(shards -> Response.json(json ->
                        JsonParts.objects(json, "shards", List.copyOf(shards.entrySet()), shard -> {
                            json.writeNumberField("shard", shard.getKey());
                            json.writeNumberField("position", shard.getValue());
                        })));
    }

    private CompletableFuture<Response> page(Call call) {
        String shard = call.parameters().getLast();
        JsonBody.require(
                shard.matches("[1-9]\\d{0,9}") && Long.parseLong(shard) <= Integer.MAX_VALUE,
                "shard must be a shard's number");
        RemainsPage.Cursor from = cursorOf(call.text("cursor"));
        return tenants.onLoop(call, (service, tenant) -> service.remains(tenant, Integer.parseInt(shard), from))
                .thenApply(page -> Response.json(json -> {
                    json.writeNumberField("position", page.position());
                    JsonParts.objects(json, "events", page.events(), event -> {
                        json.writeStringField("op", event.op().text());
                        if (event.id() != null) {
                            json.writeStringField("id", event.id());
                        }
                        json.writeNumberField("ts", event.ts());
                        JsonParts.texts(json, "identifiers", event.identifiers());
                        if ((event.flags() & Flags.CONFIRMED) != 0) {
                            json.writeBooleanField("confirmed", true);
                        }
                    });
                    RemainsPage.Cursor next = page.next();
                    json.writeStringField(
                            "cursor",
                            next == null
                                    ? null
                                    : next.table() + "-" + next.key() + "-" + next.member() + "-" + next.pair());
                }));
    }

    private static RemainsPage.Cursor cursorOf(@Nullable String text) {
        if (text == null) {
            return RemainsPage.Cursor.START;
        }
        Matcher parts = CURSOR.matcher(text);
        JsonBody.require(
                parts.matches() && Long.parseUnsignedLong(parts.group(2)) >= 0, "cursor must be one that a page gave");
        return new RemainsPage.Cursor(
                Integer.parseInt(parts.group(1)),
                Long.parseLong(parts.group(2)),
                Integer.parseInt(parts.group(3)),
                Integer.parseInt(parts.group(4)));
    }
}
