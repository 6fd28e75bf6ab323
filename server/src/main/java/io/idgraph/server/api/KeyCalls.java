package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.BackupService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.MemberFields;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Makes, lists and revokes keys: a tenant's own under its path, and those for every tenant under {@code /v1}. */
record KeyCalls(Tenants tenants, BackupService backups, Authenticator authenticator, NodeHealth health) {
    private static final int NAME_CHARACTERS_MAX = 100;

    /** Only the random version. A phrase, or a UUID made of a name or the time, can be guessed. */
    private static final Pattern REQUEST_ID =
            Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

    private record Wish(KeyScope scope, String name, List<String> types) {}

    List<Route> routes() {
        List<Route> routes = new ArrayList<>(routesAt(Route.TENANT + "/keys", Access.TENANT_ADMIN));
        routes.addAll(routesAt("/v1/keys", Access.CLUSTER_ADMIN));
        routes.add(Route.post("/v1/keys/resume", Access.CLUSTER_ADMIN, this::resume));
        routes.add(Route.get("/v1/key", Access.ANY_KEY, this::own));
        return routes;
    }

    private List<Route> routesAt(String path, Access access) {
        return List.of(
                Route.post(path, access, this::create),
                Route.get(path, access, this::list),
                Route.of(HttpMethod.DELETE, path + "/{key_id}", access, this::revoke));
    }

    private CompletableFuture<Response> create(Call call) {
        JsonNode body = JsonBody.read(call, List.of("scope", "name", "types", "request_id"));
        KeyScope scope = Arrays.stream(KeyScope.values())
                .filter(candidate ->
                        Caller.textOf(candidate).equals(body.path("scope").asText()))
                .findAny()
                .orElseThrow(() -> HttpError.malformed("scope must be write, read, resolve, enrich, admin or metrics"));
        if (scope == KeyScope.METRICS && !Objects.requireNonNull(call.caller()).isClusterAdmin()) {
            throw Caller.forbidden("metrics are the whole cluster's, so only its admin key may make a key for them");
        }
        String name = body.path("name").asText("");
        JsonBody.require(
                (!body.hasNonNull("name") || body.get("name").isTextual()) && name.length() <= NAME_CHARACTERS_MAX,
                "name must be text of at most " + NAME_CHARACTERS_MAX + " characters");
        String requestId =
                body.hasNonNull("request_id") ? body.get("request_id").asText() : null;
        JsonBody.require(
                requestId == null || REQUEST_ID.matcher(requestId).matches(),
                "request_id must be a random UUID (version 4), as from uuidgen -r");
        var wish = new Wish(scope, name, typesIn(body, scope));
        if (requestId == null) {
            return create(call, authenticator::newKey, wish);
        }
        return call.inTime(limit -> tenants.administration().within(limit).keySalt())
                .thenCompose(salt -> create(call, () -> keyFor(call, salt, requestId, wish), wish));
    }

    private static List<String> typesIn(JsonNode body, KeyScope scope) {
        if (!body.hasNonNull("types")) {
            return List.of();
        }
        JsonBody.require(
                scope == KeyScope.RESOLVE || scope == KeyScope.ENRICH,
                "only a key with the scope resolve or enrich can have types, since a read key can export everything");
        JsonNode types = body.get("types");
        JsonBody.require(
                types.isArray() && types.valueStream().allMatch(JsonNode::isTextual),
                "types must be an array of strings");
        return MemberFields.checkedTypes(
                types.valueStream().map(JsonNode::asText).toList());
    }

    private CompletableFuture<Response> create(Call call, Supplier<String> secret, Wish wish) {
        return onLoop(call, administration -> {
            String key = secret.get();
            return administration
                    .createKey(ownerIn(call), KeyHash.of(key), wish.scope(), wish.name(), wish.types())
                    .thenApply(entry -> Response.json(json -> {
                                json.writeStringField("key", key);
                                write(json, entry);
                            })
                            .withHeader("cache-control", "no-store"));
        });
    }

    /** The salt and a tenant's seed are secret, so an admin whose own key is revoked cannot work this one out. */
    private String keyFor(Call call, String salt, String requestId, Wish wish) {
        TenantEntry tenant = tenants.administration().cachedTenant(ownerIn(call));
        String seed = tenant == null ? "" : Long.toString(tenant.seed());
        String rights = wish.scope().name() + (wish.types().isEmpty() ? "" : wish.types());
        return Authenticator.keyFor(
                call.request(), String.join(" ", salt, requestId, ownerIn(call), seed, rights, wish.name()));
    }

    private CompletableFuture<Response> list(Call call) {
        return onLoop(call, administration -> administration.keys(ownerIn(call)))
                .thenApply(keys ->
                        Response.json(json -> JsonParts.objects(json, "keys", keys, key -> write(json, key))));
    }

    private CompletableFuture<Response> revoke(Call call) {
        String id = call.parameters().getLast();
        TimeLimit limit = call.limit();
        return onLoop(
                call,
                administration -> administration
                        .revokeKey(ownerIn(call), id)
                        .thenCompose(unconfirmed -> backups.areKeysArchived(limit)
                                .thenApply(archived -> Response.json(json -> {
                                    json.writeStringField("revoked", id);
                                    JsonParts.texts(json, "unconfirmed_nodes", unconfirmed);
                                    json.writeObjectField("archived", archived.orElse(null));
                                }))));
    }

    private CompletableFuture<Response> resume(Call call) {
        return call.inTime(limit -> tenants.administration().within(limit).resumeKeys())
                .thenApply(_ -> Response.json(json -> json.writeBooleanField("keys_suspended", false)));
    }

    private CompletableFuture<Response> own(Call call) {
        Caller caller = Objects.requireNonNull(call.caller());
        return CompletableFuture.completedFuture(Response.json(json -> {
            json.writeStringField("tenant", caller.tenant());
            json.writeStringField("scope", Caller.textOf(caller.scope()));
            writeTypes(json, caller.types());
            json.writeBooleanField("cluster_admin", caller.isClusterAdmin());
            // It serves as sent_at, which only this node reads, but must date no event.
            if (health.sureMillis().isEmpty()) {
                json.writeBooleanField("now_unconfirmed", true);
            }
            writeTimeIfAgreed(json);
            long inDoubtUntil = tenants.administration().timesInDoubtUntil();
            if (inDoubtUntil > 0) {
                json.writeNumberField("times_in_doubt_until", inDoubtUntil);
            }
            Long lastDeletion = tenants.administration().cachedLastDeletion();
            if (lastDeletion != null) {
                json.writeNumberField(MeantTenant.LAST_DELETION, lastDeletion);
            }
        }));
    }

    /** An operator must be able to revoke keys and accept losses while the clocks disagree. */
    private void writeTimeIfAgreed(JsonGenerator json) throws IOException {
        long now;
        try {
            now = health.nowMillis();
        } catch (ServiceException inDoubt) {
            return;
        }
        json.writeNumberField("now", now);
    }

    /** The work begins in the task that finds the name to be the meant tenant's, since it goes by that name. */
    private <T> CompletableFuture<T> onLoop(Call call, Function<Administration, CompletableFuture<T>> work) {
        Administration administration = tenants.administration().within(call.limit());
        return call.knownTenant() == null
                ? call.inTime(_ -> work.apply(administration))
                : tenants.onLoop(call, (_, _) -> work.apply(administration));
    }

    private static String ownerIn(Call call) {
        return Objects.requireNonNullElse(call.knownTenant(), KeyEntry.EVERY_TENANT);
    }

    private static void write(JsonGenerator json, KeyEntry key) throws IOException {
        json.writeStringField("key_id", key.id());
        json.writeStringField("scope", Caller.textOf(key.scope()));
        writeTypes(json, key.types());
        json.writeStringField("name", key.name().isEmpty() ? null : key.name());
        json.writeNumberField("created_at", key.createdMillis());
    }

    private static void writeTypes(JsonGenerator json, List<String> types) throws IOException {
        if (!types.isEmpty()) {
            JsonParts.texts(json, "types", types);
        }
    }
}
