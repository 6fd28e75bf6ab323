package io.idgraph.client;

import java.math.BigInteger;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The next changes of many tenants. Ask again from the same place for a tenant that is in neither map.
 *
 * @param errors each as a call for that tenant alone would have thrown it
 */
public record ChangePages(Map<String, ChangePage> pages, Map<String, IdgraphException> errors) {
    /** In place of a cursor, for a tenant that has not been read yet. */
    public static final String BEGINNING = "0";

    record Answer(Map<String, Entry> tenants) {
        ChangePages sorted() {
            var sorted = new ChangePages(new LinkedHashMap<>(), new LinkedHashMap<>());
            tenants.forEach((name, entry) -> {
                if (entry.error() == null) {
                    sorted.pages().put(name, new ChangePage(entry.changes(), entry.cursor(), entry.asOf()));
                } else {
                    sorted.errors().put(name, IdgraphException.ofPart(entry.error(), entry.message()));
                }
            });
            return sorted;
        }
    }

    record Entry(
            List<Change> changes,
            String cursor,
            long asOf,
            @Nullable String error,
            @Nullable String message) {}

    /** For {@link IdgraphClient#call}. The arguments are those of {@link IdgraphClient#changes}. */
    public static Request request(Map<String, String> after, int limit, Duration wait) {
        Map<String, Object> places = new LinkedHashMap<>();
        after.forEach((tenant, place) -> places.put(
                tenant,
                !place.isEmpty() && place.chars().allMatch(Character::isDigit) ? new BigInteger(place) : place));
        Request post = Request.of("POST", "v1", "changes");
        Duration rounded = post.waiting(wait).longPoll();
        return post.withJson(Map.of("after", places, "limit", limit, "wait", rounded.toSeconds()))
                .takingLonger(rounded);
    }
}
