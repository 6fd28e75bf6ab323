package io.idgraph.testkit.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.Status;
import io.idgraph.testkit.model.WeakJoins;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns the API's JSON into the terms of a history. A missing field is an {@link IllegalArgumentException}. */
public final class Answers {
    /** An answer and the prefix that it claims to show. */
    public record At<A extends Read.Answer>(long asOf, A answer) {}

    private Answers() {}

    public static List<Event> events(byte[] jsonLines) {
        return Json.parseLines(jsonLines, Answers::event);
    }

    public static List<Result> results(Response response) {
        return list(response.json().required("results"), Answers::result);
    }

    public static List<LogEntry> log(Response response) {
        return list(response.json().required("events"), Answers::logEntry);
    }

    public static LogEntry logEntry(JsonNode json) {
        return new LogEntry(number(json, "position"), text(json, "op").equals("policy") ? policy(json) : event(json));
    }

    public static List<Change<String>> changes(Response response) {
        return list(response.json().required("changes"), Answers::change);
    }

    public static Change<String> change(JsonNode json) {
        return new Change<>(
                number(json, "position"),
                constant(Change.Kind.class, text(json, "kind")),
                Set.copyOf(strings(json, "from")),
                Set.copyOf(strings(json, "to")),
                map(json.required("moved"), JsonNode::asText),
                Set.copyOf(list(json.path("removed"), JsonNode::asText)));
    }

    public static At<Read.Resolved> resolvedOne(String identifier, Response response) {
        JsonNode json = response.json();
        var profiles = new ArrayList<@Nullable ProfileView>();
        profiles.add(response.isOk() ? profile(json) : null);
        return at(json, new Read.Resolved(List.of(identifier), profiles));
    }

    public static At<Read.Resolved> resolvedAll(List<String> identifiers, Response response) {
        JsonNode json = response.json();
        var profiles = new ArrayList<@Nullable ProfileView>();
        json.required("profiles").forEach(profile -> profiles.add(profile.isNull() ? null : profile(profile)));
        return at(json, new Read.Resolved(identifiers, profiles));
    }

    public static At<Read.ById> byId(String id, Response response) {
        JsonNode json = response.json();
        ProfileView profile = response.isOk() ? profile(json) : null;
        return at(json, new Read.ById(id, profile, json.path("redirected_from").textValue()));
    }

    public static At<Read.Explained> explained(String from, String to, Response response) {
        JsonNode json = response.json();
        return at(json, new Read.Explained(from, to, json.hasNonNull("path") ? strings(json, "path") : null));
    }

    public static At<Read.Counts> counts(Response tenant) {
        JsonNode json = tenant.json();
        return new At<>(
                number(json, "position"),
                new Read.Counts(number(json, "identifiers"), number(json, "profiles"), number(json, "held")));
    }

    public static At<Read.Export> export(Response response) {
        List<JsonNode> lines = Json.parseLines(response.body(), line -> line);
        return at(lines.getFirst(), new Read.Export(list(lines.subList(1, lines.size()), Answers::profile)));
    }

    public static List<String> blocked(Response response) {
        return strings(response.json(), "blocked");
    }

    public static Map<Pair, HoldReason> held(Response response) {
        return held(response.json());
    }

    public static Map<Pair, HoldReason> held(JsonNode json) {
        var held = new HashMap<Pair, HoldReason>();
        for (JsonNode hold : json.path("held")) {
            List<String> ends = strings(hold, "pair");
            held.put(Pair.of(ends.get(0), ends.get(1)), constant(HoldReason.class, text(hold, "reason")));
        }
        return Map.copyOf(held);
    }

    static List<String> strings(JsonNode json, String field) {
        return list(json.required(field), JsonNode::asText);
    }

    public static Event event(JsonNode json) {
        return new Event(
                constant(Op.class, json.path("op").asText("link")),
                json.path(json.path("op").asText().equals("expire") ? "type" : "id")
                        .textValue(),
                json.path("ts").asLong(Event.NO_TS),
                strings(json, "identifiers"),
                json.path("confirmed").asBoolean(),
                json.path("scope").asText().equals("identifier"),
                json.path("suppress").asBoolean());
    }

    private static Policy policy(JsonNode json) {
        return new Policy(
                (int) number(json, "max_profile_size"),
                map(json.required("limits"), JsonNode::asInt),
                Set.copyOf(strings(json, "weak_types")),
                json.required("auto_repair").asBoolean(),
                json.path("confirm_emails").asBoolean(),
                json.path("hashed_emails").asBoolean(),
                constant(WeakJoins.class, json.path("weak_joins").asText("first")),
                json.has("alias_types") ? Set.copyOf(strings(json, "alias_types")) : Set.of());
    }

    public static Result result(JsonNode json) {
        Status status = constant(Status.class, text(json, "status"));
        return new Result(
                status == Status.REFUSED ? 0 : number(json, "position"),
                new Outcome(
                        status,
                        held(json),
                        json.path("still_connected").asBoolean(),
                        expired(json),
                        json.path("removed").asLong(),
                        Set.copyOf(list(json.path("held_partners"), JsonNode::asText))));
    }

    private static Set<String> expired(JsonNode result) {
        return Set.copyOf(result.path("ignored")
                .valueStream()
                .filter(ignored -> text(ignored, "reason").equals("expired"))
                .map(ignored -> text(ignored, "identifier"))
                .toList());
    }

    public static ProfileView profile(JsonNode json) {
        return new ProfileView(
                text(json, "profile_id"),
                number(json, "version"),
                (int) number(json, "size"),
                json.has("identifiers") ? strings(json, "identifiers") : null);
    }

    private static <A extends Read.Answer> At<A> at(JsonNode json, A answer) {
        return new At<>(number(json, "as_of"), answer);
    }

    private static long number(JsonNode json, String field) {
        return json.required(field).asLong();
    }

    private static String text(JsonNode json, String field) {
        return json.required(field).asText();
    }

    private static <E extends Enum<E>> E constant(Class<E> type, String name) {
        return Enum.valueOf(type, name.toUpperCase(Locale.ROOT));
    }

    public static <T> List<T> list(Iterable<JsonNode> array, Function<JsonNode, T> convert) {
        var values = new ArrayList<T>();
        array.forEach(element -> values.add(convert.apply(element)));
        return values;
    }

    private static <T> Map<String, T> map(JsonNode object, Function<JsonNode, T> convert) {
        var values = new HashMap<String, T>();
        object.properties().forEach(field -> values.put(field.getKey(), convert.apply(field.getValue())));
        return values;
    }
}
