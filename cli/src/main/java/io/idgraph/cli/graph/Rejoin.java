package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.Event;
import io.idgraph.client.Request;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Where automatic repair is off, tries again the pairs that an identifier's last block was holding. Those that it cut go first, so that whoever provoked the block cannot
 * take the place of the identifier's owner. Limits still apply, so no two known people are joined, and a retry
 * cannot undo a retraction that comes meanwhile.
 */
final class Rejoin {
    private static final int EVENTS_PER_REQUEST = 1000;

    private record Pair(List<String> ends, long ts, boolean wasLinked) {
        static final Comparator<Pair> ORDER = Comparator.comparing((Pair pair) -> !pair.wasLinked)
                .thenComparingInt(pair -> pair.weakness(1))
                .thenComparingInt(pair -> pair.weakness(0))
                .thenComparingLong(Pair::ts);

        /** Strong pairs go first, since a weak one could not join what they join. */
        int weakness(int end) {
            return switch (ends.get(end).split("(_sha256)?:", 2)[0]) {
                case "login" -> 0;
                case "email" -> 1;
                case "phone" -> 3;
                case "device" -> 4;
                case "cookie" -> 5;
                default -> 2;
            };
        }
    }

    private Rejoin() {}

    /** Returns how many pairs are linked now, and how many are not. */
    static Map<String, Long> run(Tenant tenant, List<String> unblocked) {
        String id = "rejoin-" + UUID.randomUUID();
        List<Event> events = unblocked.stream()
                .flatMap(identifier -> pairsOf(tenant, identifier).stream())
                .distinct()
                .sorted(Pair.ORDER)
                .map(pair -> new Event("retry", id, pair.ts, pair.ends))
                .toList();
        long linked = 0;
        for (int from = 0; from < events.size(); from += EVENTS_PER_REQUEST) {
            List<Event> some = events.subList(from, Math.min(events.size(), from + EVENTS_PER_REQUEST));
            List<Result> results = tenant.send(some);
            linked += IntStream.range(0, some.size())
                    .filter(i -> isLinked(tenant, some.get(i).identifiers(), results.get(i)))
                    .count();
        }
        return Map.of("rejoined", linked, "not_rejoined", events.size() - linked);
    }

    /** A duplicate is the client's own second attempt, and does not say what became of the first. */
    private static boolean isLinked(Tenant tenant, List<String> pair, Result ofRetry) {
        return ofRetry.status() == Result.Status.DUPLICATE
                ? tenant.explain(pair.getFirst(), pair.getLast()).size() == 2
                : ofRetry.status() == Result.Status.APPLIED;
    }

    static List<String> blockedAmong(Tenant tenant, List<String> identifiers) {
        return identifiers.stream()
                .filter(identifier -> tenant.call(held(identifier).with("limit", 1))
                        .path("blocked")
                        .asBoolean())
                .toList();
    }

    static boolean hasPairsWaiting(Tenant tenant, List<String> unblocked) {
        return unblocked.stream()
                .anyMatch(identifier -> !pairsOf(tenant, identifier).isEmpty());
    }

    private static Request held(String identifier) {
        return Request.get("held").with("identifier", identifier).with("details", true);
    }

    private static List<Pair> pairsOf(Tenant tenant, String identifier) {
        List<Pair> pairs = new ArrayList<>();
        for (String cursor = ""; cursor != null; ) {
            JsonNode page = tenant.call(held(identifier).with("cursor", cursor.isEmpty() ? null : cursor));
            for (JsonNode held : page.path("held")) {
                if (held.path("by_last_block").asBoolean()) {
                    List<String> ends = held.path("pair")
                            .valueStream()
                            .map(JsonNode::asText)
                            .toList();
                    pairs.add(new Pair(
                            ends,
                            held.path("ts").asLong(),
                            held.path("was_linked").asBoolean()));
                }
            }
            cursor = page.path("cursor").textValue();
        }
        return pairs;
    }
}
