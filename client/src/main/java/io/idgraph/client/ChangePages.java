package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The changes of several tenants. One that is in neither map has nothing to report yet.
 *
 * @param failures such as {@code gone}, after which that tenant's mirror must start again from an export
 */
public record ChangePages(Map<String, ChangePage> pages, Map<String, Failure> failures) {
    /** Why a tenant has no page. */
    public record Failure(String error, String message) {}

    static ChangePages of(JsonNode answer) {
        Map<String, ChangePage> pages = new LinkedHashMap<>();
        Map<String, Failure> failures = new LinkedHashMap<>();
        answer.path("tenants").forEachEntry((tenant, result) -> {
            if (result.has("error")) {
                failures.put(tenant, Json.MAPPER.convertValue(result, Failure.class));
            } else {
                pages.put(tenant, Json.MAPPER.convertValue(result, ChangePage.class));
            }
        });
        return new ChangePages(pages, failures);
    }
}
