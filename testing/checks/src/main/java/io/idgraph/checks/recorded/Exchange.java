package io.idgraph.checks.recorded;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.http.Json;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a call. Of a call for many tenants it has one tenant's part.
 *
 * @param status 0 if no whole answer came
 * @param answer the body's first line, if that is JSON
 * @param began in milliseconds, like {@code ended}
 */
record Exchange(
        int node,
        JsonNode question,
        int status,
        String text,
        JsonNode answer,
        boolean hasRetryAfter,
        double began,
        double ended) {
    static Exchange of(JsonNode json) {
        JsonNode reply = json.required("reply");
        String text = reply.required("text").asText();
        String firstLine = text.lines().findFirst().orElse("");
        return new Exchange(
                json.required("node").asInt(),
                json.required("question"),
                reply.required("status").asInt(),
                text,
                firstLine.startsWith("{") ? Json.parse(firstLine.getBytes(UTF_8)) : MissingNode.getInstance(),
                reply.path("headers").has("retry-after"),
                reply.required("began").asDouble(),
                reply.required("ended").asDouble());
    }

    static boolean isPassingTrouble(@Nullable String reason) {
        return "overloaded".equals(reason) || "unavailable".equals(reason);
    }

    String kind() {
        return question.required("kind").asText();
    }

    boolean is(String wanted) {
        return kind().equals(wanted);
    }

    boolean isPage() {
        return is("log") || is("changes");
    }

    boolean mayBeRetried() {
        return status == 0 || status == 429 || status == 503;
    }

    long after() {
        return question.required("after").asLong();
    }

    Span span() {
        return new Span(node, (long) (began * 1e6), (long) (ended * 1e6));
    }

    List<JsonNode> results() {
        return is("events") && status == 200
                ? answer.path("results").valueStream().toList()
                : List.of();
    }

    /** Why each lookup in a call for many tenants failed, or an empty text. */
    List<String> errors() {
        return is("resolve-across") && status == 200
                ? answer.path("profiles")
                        .valueStream()
                        .map(each -> each.path("error").asText())
                        .toList()
                : List.of();
    }

    /** The position that an answer shows or, for a write, the last that it took. */
    OptionalLong position() {
        if (is("events")) {
            return results().stream()
                    .filter(result -> result.has("position"))
                    .mapToLong(result -> result.get("position").asLong())
                    .max();
        }
        JsonNode shown = answer.has("as_of") ? answer.path("as_of") : answer.path("position");
        return (status == 200 || status == 404) && !isPage() && shown.isNumber()
                ? OptionalLong.of(shown.asLong())
                : OptionalLong.empty();
    }

    /** The {@code at_least} of each part of the question, which may be missing. */
    List<JsonNode> positionsAsked() {
        return is("resolve-across")
                ? question.path("lookups")
                        .valueStream()
                        .map(lookup -> lookup.path("at_least"))
                        .toList()
                : List.of(question.path("atLeast"));
    }

    @Override
    public String toString() {
        return "%s on node %d at %.0f ms, which gave %d %.300s".formatted(kind(), node, began, status, text.strip());
    }
}
