package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The answer to lookups of several tenants. A tenant has either profiles and a position, or a failure.
 *
 * @param profiles one for each of the tenant's identifiers, in order, and empty for an unknown one
 * @param asOf the one position at which each tenant was read
 */
public record TenantProfiles(
        Map<String, List<Optional<Profile>>> profiles, Map<String, Long> asOf, Map<String, IdgraphException> failures) {

    static TenantProfiles of(Map<String, List<String>> asked, JsonNode answer) {
        var read = new TenantProfiles(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
        Iterator<JsonNode> results = answer.path("profiles").iterator();
        asked.forEach((tenant, identifiers) -> {
            List<Optional<Profile>> found = new ArrayList<>();
            long asOf = answer.path("as_of").path(tenant).asLong();
            for (int i = 0; i < identifiers.size(); i++) {
                JsonNode result = results.next();
                if (result.has("error")) {
                    read.failures.put(
                            tenant,
                            IdgraphException.ofPart(
                                    result.get("error").asText(),
                                    result.path("message").asText()));
                } else if (result instanceof ObjectNode profile) {
                    found.add(Optional.of(Json.MAPPER.convertValue(profile.put("as_of", asOf), Profile.class)));
                } else {
                    found.add(Optional.empty());
                }
            }
            if (!found.isEmpty() && !read.failures.containsKey(tenant)) {
                read.profiles.put(tenant, found);
                read.asOf.put(tenant, asOf);
            }
        });
        return read;
    }
}
