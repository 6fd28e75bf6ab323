package io.idgraph.testkit.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Tenants whose only use is to make a request a collector's, which takes a path of its own. All runs share them. */
final class Bystanders {
    static final int COUNT = 32;

    private static final int MADE_AT_ONCE = 8;
    private static final List<String> NAMES =
            IntStream.range(0, COUNT).mapToObj(i -> "check-bystander-" + i).toList();

    private Bystanders() {}

    static void ensure(Api api) throws IOException {
        Workers.forEach(NAMES, MADE_AT_ONCE, name -> api.require(Request.partitions(name, 1)));
    }

    /** A request with these lines, and then a link for each bystander. */
    static Request after(byte[] lines) {
        var body = new ByteArrayOutputStream();
        body.writeBytes(lines);
        for (String name : NAMES) {
            body.writeBytes("""
                    {"tenant": "%s", "ts": 1, "identifiers": ["login:a", "cookie:a"]}
                    """.formatted(name).getBytes(UTF_8));
        }
        return Request.eventsOfManyTenants(body.toByteArray());
    }
}
