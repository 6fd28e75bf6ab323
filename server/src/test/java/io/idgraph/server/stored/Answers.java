package io.idgraph.server.stored;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.server.TestClient;
import java.util.ArrayList;
import java.util.List;

/** All that a cluster says of its tenants, by the path that was asked. Where they are placed is left out. */
final class Answers {
    private static final List<String> CALLS = List.of(
            "",
            "/keys",
            "/export",
            "/hotspots",
            "/held?limit=1000",
            "/blocked",
            "/log?limit=10000",
            "/changes?limit=10000");

    private Answers() {}

    static ObjectNode of(TestClient admin, List<String> tenants, List<String> eras) {
        ObjectNode answers = JsonNodeFactory.instance.objectNode();
        for (String tenant : tenants) {
            List<String> calls = new ArrayList<>(CALLS);
            for (String era : eras) {
                calls.add("/links?identifier=login:" + era + "ada");
                calls.add("/links?identifier=cookie:" + era + "large0");
                calls.add("/explain?from=cookie:" + era + "giant0&to=cookie:" + era + "giant9");
            }
            for (JsonNode change : ask(admin, tenant + "/changes?limit=10000").get("changes")) {
                if (!change.get("kind").asText().equals("grown")) {
                    change.get("from").forEach(id -> calls.add("/profiles/" + id.asText()));
                }
            }
            calls.forEach(call -> answers.set(tenant + call, ask(admin, tenant + call)));
        }
        return answers;
    }

    static JsonNode ask(TestClient admin, String path) {
        TestClient.Reply reply = admin.get(path);
        if (path.endsWith("/export")) {
            return TestClient.json(
                    "[" + String.join(",", reply.body().lines().sorted().toList()) + "]");
        }
        return ((ObjectNode) reply.ok()).without(List.of("home", "shards"));
    }

    /** The present answer without the fields that the saved one lacks, since a later release may add some. */
    static JsonNode shapedLike(JsonNode saved, JsonNode present) {
        if (present instanceof ObjectNode fields) {
            fields.retain(saved.propertyStream().map(field -> field.getKey()).toList());
            fields.forEachEntry((name, value) -> shapedLike(saved.path(name), value));
        } else {
            for (int i = 0; i < present.size(); i++) {
                shapedLike(saved.path(i), present.get(i));
            }
        }
        return present;
    }
}
