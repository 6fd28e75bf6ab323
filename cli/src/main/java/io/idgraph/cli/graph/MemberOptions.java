package io.idgraph.cli.graph;

import io.idgraph.client.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which members a lookup lists. */
final class MemberOptions {
    @Option(names = "--members", description = "List the profile's identifiers.")
    private boolean members;

    @Option(
            names = "--types",
            split = ",",
            paramLabel = "TYPE",
            description = "List only those of these types. email_sha256 gives the hash of every email.")
    private @Nullable List<String> types;

    @Option(names = "--limit", paramLabel = "N", description = "List the N most recently seen of each type.")
    private @Nullable Long limit;

    Request addTo(Request request) {
        return request.with("members", members)
                .with("types", types == null ? null : String.join(",", types))
                .with("limit", limit);
    }

    /** A body with these and the given fields, but for those that are null. */
    Map<String, Object> addTo(Map<String, ? extends @Nullable Object> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.put("members", members);
        body.put("types", types);
        body.put("limit", limit);
        body.values().removeIf(Objects::isNull);
        return body;
    }
}
