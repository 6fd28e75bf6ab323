package io.idgraph.testkit.bench;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Profile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The model behind just enough HTTP for a benchmark of one tenant, with a place to plant faults. */
final class ModelServer implements AutoCloseable {
    private final HttpServer http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Model model = new Model();
    private final UnaryOperator<Event> tampering;
    private long position = 1;

    ModelServer(UnaryOperator<Event> tampering) throws IOException {
        this.tampering = tampering;
        http.createContext("/", this::serve);
        http.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + http.getAddress().getPort());
    }

    @Override
    public void close() {
        http.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        byte[] request = exchange.getRequestBody().readAllBytes();
        String path = exchange.getRequestURI().getPath();
        byte[] answer = switch (path.substring(path.lastIndexOf('/'))) {
            case "/events" ->
                Json.bytes(Map.of(
                        "results",
                        Answers.events(request).stream().map(this::apply).toList()));
            case "/resolve" -> resolve(request);
            case "/export" -> export();
            default ->
                Json.bytes(Map.of(
                        "position", position,
                        "identifiers", model.identifierCount(),
                        "profiles", model.profiles().size(),
                        "held", model.heldPairs().size()));
        };
        exchange.sendResponseHeaders(200, 0);
        try (var body = exchange.getResponseBody()) {
            body.write(answer);
        }
    }

    private Object apply(Event event) {
        Outcome outcome = model.apply(++position, tampering.apply(event));
        var held = new ArrayList<Object>();
        outcome.held()
                .forEach((pair, reason) ->
                        held.add(Map.of("pair", List.of(pair.stronger(), pair.weaker()), "reason", lower(reason))));
        return Map.of(
                "position",
                position,
                "status",
                lower(outcome.status()),
                "held",
                held,
                "still_connected",
                outcome.stillConnected());
    }

    private byte[] resolve(byte[] request) {
        var profiles = new ArrayList<Object>();
        Json.parse(request)
                .get("identifiers")
                .forEach(identifier -> profiles.add(view(model.resolve(identifier.asText()))));
        return Json.bytes(Map.of("as_of", position, "profiles", profiles));
    }

    private byte[] export() {
        var lines = new ByteArrayOutputStream();
        lines.writeBytes(Json.bytes(Map.of("as_of", position)));
        model.profiles().forEach(profile -> lines.writeBytes(Json.bytes(view(profile))));
        return lines.toByteArray();
    }

    private static Object view(Profile profile) {
        if (profile == null) {
            return null;
        }
        List<String> members = profile.members();
        return Map.of(
                "profile_id",
                "p" + profile.id(),
                "version",
                profile.version(),
                "size",
                members.size(),
                "identifiers",
                members);
    }

    private static String lower(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
