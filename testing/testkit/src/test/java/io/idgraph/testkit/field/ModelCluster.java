package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Profile;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A model for each tenant behind just enough HTTP for field traffic, with places to plant faults. */
final class ModelCluster implements AutoCloseable {
    volatile UnaryOperator<Event> tampering = event -> event;
    volatile Consumer<String> beforeCall = _ -> {};
    volatile boolean asksForEachEventTwice;

    /** The first copy of each event is saved, yet answered {@code unavailable}. */
    volatile boolean losesFirstAnswers;

    /** Such events are acknowledged, and neither applied nor counted. */
    volatile Predicate<Event> loses = _ -> false;

    volatile Object routes = Map.of("error", "not_found");

    /** The host that each request for many tenants named, with those tenants. */
    final Map<String, Set<String>> tenantsByHost = new ConcurrentHashMap<>();

    volatile long readsBehindBy;
    volatile long marksOffBy;
    volatile String replicas = "equal";

    private final HttpServer http = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Map<String, Model> models = new HashMap<>();
    private final Set<String> eventIds = new HashSet<>();
    private final Map<String, Long> eventCounts = new HashMap<>();
    private final Map<Pair, Long> marks = new HashMap<>();
    private long position;
    private long readings;

    ModelCluster() throws IOException {
        http.createContext("/", this::serve);
        http.setExecutor(threads);
        http.start();
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + http.getAddress().getPort());
    }

    synchronized long saved() {
        return position;
    }

    @Override
    public void close() {
        http.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String path = exchange.getRequestURI().getPath();
        beforeCall.accept(path);
        if (path.equals("/v1/events")) {
            Set<String> tenants = tenantsByHost.computeIfAbsent(
                    exchange.getRequestHeaders().getFirst("host"), _ -> ConcurrentHashMap.newKeySet());
            body.lines()
                    .forEach(line -> tenants.add(Json.parse(line.getBytes(StandardCharsets.UTF_8))
                            .get("tenant")
                            .asText()));
        }
        Object answer = answer(path, exchange.getRequestURI().getQuery(), body);
        byte[] bytes = answer instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : Json.bytes(answer);
        exchange.sendResponseHeaders(
                answer instanceof Map<?, ?> map && map.containsKey("error") ? 404 : 200, bytes.length);
        try (var out = exchange.getResponseBody()) {
            out.write(bytes);
        }
    }

    private synchronized Object answer(String path, String query, String body) {
        return switch (path.substring(path.lastIndexOf('/'))) {
            case "/events" -> Map.of("results", body.lines().map(this::apply).toList());
            case "/resolve" -> resolve(path.split("/", -1)[3], query.split("[=&]", -1)[1]);
            case "/links" -> Map.of("links", linksOf(query.split("[=&]", -1)[1]));
            case "/routes" -> routes;
            case "/usage" -> Map.of("tenants", usage());
            case "/metrics" -> "process_cpu_time_ns_total " + ++readings + ".0E9\n";
            case "/cluster" ->
                Map.of("nodes", List.of(Map.of("id", "a", "state", "up", "url", url())), "shards", List.of());
            case "/compare" -> Map.of("shards", List.of(Map.of("id", 1, "state", replicas, "nodes", List.of("a"))));
            default -> Map.of("position", position, "home", 1, "shards", List.of(1));
        };
    }

    private Object apply(String line) {
        byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
        JsonNode json = Json.parse(bytes);
        if (asksForEachEventTwice && eventIds.add(json.get("id").asText())) {
            return Map.of("status", "retry", "reason", "overloaded");
        }
        Event event = tampering.apply(Answers.events(bytes).getFirst());
        position++;
        if (!loses.test(event)) {
            models.computeIfAbsent(json.get("tenant").asText(), _ -> new Model())
                    .apply(position, event);
            event.pairs().forEach(pair -> marks.merge(pair, event.ts(), Math::max));
            eventCounts.merge(json.get("tenant").asText(), 1L, Long::sum);
        }
        if (losesFirstAnswers && eventIds.add(json.get("id").asText())) {
            return Map.of("status", "retry", "reason", "unavailable");
        }
        return Map.of("status", "applied", "position", position);
    }

    private List<?> linksOf(String cookie) {
        return marks.entrySet().stream()
                .filter(mark -> mark.getKey().weaker().equals(cookie))
                .map(mark ->
                        Map.of("pair", List.of(mark.getKey().stronger(), cookie), "ts", mark.getValue() + marksOffBy))
                .toList();
    }

    private Map<String, Object> usage() {
        var usage = new HashMap<String, Object>();
        models.forEach((tenant, model) -> usage.put(
                tenant,
                Map.of(
                        "events",
                        eventCounts.get(tenant),
                        "identifiers",
                        model.identifierCount(),
                        "profiles",
                        model.profiles().size())));
        return usage;
    }

    private Object resolve(String tenant, String identifier) {
        Profile profile = models.get(tenant).resolve(identifier);
        long asOf = position - readsBehindBy;
        return profile == null
                ? Map.of("error", "unknown_identifier", "as_of", asOf)
                : Map.of(
                        "as_of",
                        asOf,
                        "size",
                        profile.members().size(),
                        "identifiers",
                        new ArrayList<>(profile.members()));
    }
}
