package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Request;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Refuses a query that a call would misread. The OpenAPI description says which parameters each call takes. */
final class QueryCheck {
    /** Stands for a bare plus. No decoded byte can be this character. */
    private static final String BARE_PLUS = "\u0100";

    /** Where a plus and a space are both possible, and may name two people. */
    private static final Pattern AMBIGUOUS_PLUS = Pattern.compile("""
            [\\s\\u0100]*+
            (?: phone [\\s\\u0100]*+ : [^\\d+\\u0100]*+ \\u0100 [^\\d+]*+ \\d
              | email [\\s\\u0100]*+ : [^\\u0100]*+ \\u0100 [^@]*+ @
              | (?:email|phone)_sha256 [\\s\\u0100]*+ : [^\\u0100]*+ \\u0100 )""", Pattern.CASE_INSENSITIVE | Pattern.COMMENTS);

    private final IdentityHashMap<Route, List<String>> parameters = new IdentityHashMap<>();

    private final IdentityHashMap<Route, String> operations = new IdentityHashMap<>();

    QueryCheck(List<Route> routes) {
        JsonNode description = readDescription();
        for (Route route : routes) {
            String method = route.method().name().toLowerCase(Locale.ROOT);
            JsonNode operation = description.path("paths").path(route.path()).path(method);
            parameters.put(route, queryParameters(description, operation));
            operations.put(route, operation.path("operationId").asText());
        }
    }

    String operationOf(Route route) {
        return operations.getOrDefault(route, "");
    }

    void check(Route route, Request request) {
        // Nobody chooses what an SDK adds to its URL, and the SDK would drop a batch that got a 400.
        // Nor what a balancer adds to its probe. But a misspelt caught_up must not hurry a rollout on.
        boolean isPlainProbe = route.kind() == Route.Kind.PROBE
                && !request.query().raw().toLowerCase(Locale.ROOT).contains("caught");
        if (route.access() == Access.SEGMENT || isPlainProbe) {
            request.ignoreQuery();
            return;
        }
        List<String> known = parameters.getOrDefault(route, List.of());
        String unknown = request.query().firstUnknown(known);
        if (unknown != null) {
            throw HttpError.malformed(
                    "unknown query parameter " + unknown + "; this call takes " + (known.isEmpty() ? "none" : known));
        }
        if (request.query().hasBarePlus()) {
            requireNoAmbiguousPlus(request.query().raw());
        }
    }

    private static void requireNoAmbiguousPlus(String query) {
        var marked = new QueryStringDecoder(query.replace("+", BARE_PLUS), ISO_8859_1, false, Integer.MAX_VALUE, true);
        marked.parameters().forEach((name, values) -> {
            if (values.stream().anyMatch(value -> AMBIGUOUS_PLUS.matcher(value).lookingAt())) {
                throw HttpError.malformed(name + " has an unescaped +, which a query reads as a space; "
                        + "write %2B for a plus, or %20 for a space");
            }
        });
    }

    private static List<String> queryParameters(JsonNode description, JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(item -> item.has("$ref")
                        ? description.at(item.get("$ref").asText().substring(1))
                        : item)
                .filter(parameter -> parameter.path("in").asText().equals("query"))
                .map(parameter -> parameter.path("name").asText())
                .toList();
    }

    private static JsonNode readDescription() {
        try (InputStream in = QueryCheck.class.getResourceAsStream("/io/idgraph/server/openapi.json")) {
            return new ObjectMapper().readTree(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
