package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The keys of one tenant, or those for every tenant. Every method may throw {@link IdgraphException}. */
public final class Keys {
    private final Function<Request, JsonNode> call;

    /** Only {@link #create} gives the secret, {@code key}. {@code types} is empty unless it was made with some. */
    public record Key(
            String keyId,
            String scope,
            @Nullable String name,
            long createdAt,
            @Nullable String key,
            List<String> types) {
        public Key(String keyId, String scope, @Nullable String name, long createdAt, @Nullable String key) {
            this(keyId, scope, name, createdAt, key, List.of());
        }
    }

    private record Revoked(@Nullable List<String> unconfirmedNodes) {}

    private record Listed(List<Key> keys) {}

    Keys(Function<Request, JsonNode> call) {
        this.call = call;
    }

    /**
     * Makes a key.
     *
     * @param scope {@code write}, {@code read}, {@code resolve}, {@code admin} or {@code metrics}
     * @param name a reminder of what the key is for; may be empty
     */
    public Key create(String scope, String name) {
        return call(Request.of("POST", "keys").withJson(Map.of("scope", scope, "name", name)), Key.class);
    }

    /**
     * The same, for a program that may have to ask again after a crash. With the same arguments and admin key it gets the
     * same key. Retries within one call need no ID.
     *
     * @param requestId a random UUID, of version 4. Keep it as secret as the key
     */
    public Key create(String scope, String name, String requestId) {
        Map<String, String> fields = Map.of("scope", scope, "name", name, "request_id", requestId);
        return call(Request.of("POST", "keys").withJson(fields), Key.class);
    }

    /** Makes a {@code resolve} or {@code enrich} key that may list the members of these types, and no others. */
    public Key createWithTypes(String scope, String name, List<String> types) {
        return call(
                Request.of("POST", "keys").withJson(Map.of("scope", scope, "name", name, "types", types)), Key.class);
    }

    /** Oldest first. */
    public List<Key> list() {
        return call(Request.get("keys"), Listed.class).keys();
    }

    /** Gives the nodes that have not confirmed it. They accept the key until they hear from a node that knows. */
    public List<String> revoke(String keyId) {
        Revoked revoked = call(Request.of("DELETE", "keys", keyId), Revoked.class);
        return Objects.requireNonNullElse(revoked.unconfirmedNodes(), List.of());
    }

    private <T> T call(Request request, Class<T> type) {
        return Json.read(Json.write(call.apply(request)), type);
    }
}
