package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "changes-across", description = "Print the changes of several tenants, over one connection.")
public final class ChangesAcrossCommand implements Callable<Integer> {
    private static final Duration LONG_POLL = Duration.ofSeconds(20);
    private static final Set<String> PASSING_ERRORS = Set.of("unavailable", "overloaded");
    private static final long PAUSE_MILLIS = 250;

    @Parameters(
            paramLabel = "TENANT[=POSITION]",
            description = "Start after this position, or at the beginning. Default: every tenant.")
    private List<String> tenants = List.of();

    @Option(names = "--follow", description = "Keep waiting for more.")
    private boolean follow;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        IdgraphClient client = connection.patientClient(Duration.ofMinutes(1), terminal);
        Map<String, Long> after = new LinkedHashMap<>();
        for (String tenant : tenants.isEmpty() ? client.tenantNames() : tenants) {
            if (!tenant.matches("[^=]+(=[0-9]{1,18})?")) {
                throw new IllegalArgumentException("give TENANT or TENANT=POSITION, such as shop=120, not " + tenant);
            }
            String[] parts = tenant.split("=", 2);
            after.put(parts[0], parts.length > 1 ? Long.parseLong(parts[1]) : 0);
        }
        boolean anyFailed = false;
        while (!after.isEmpty() && !terminal.out().checkError()) {
            JsonNode answer = client.call(Request.changes(after, follow ? LONG_POLL : Duration.ZERO));
            boolean mustPause = false;
            for (var result : answer.path("tenants").properties()) {
                JsonNode page = result.getValue();
                if (!page.has("error")) {
                    print(result.getKey(), page, after);
                } else if (follow && PASSING_ERRORS.contains(page.path("error").asText())) {
                    mustPause = true;
                } else {
                    terminal.remark(
                            result.getKey() + ": " + page.path("message").asText());
                    after.remove(result.getKey());
                    anyFailed = true;
                }
            }
            Thread.sleep(mustPause ? PAUSE_MILLIS : 0);
        }
        return anyFailed || terminal.out().checkError() ? Exit.FAILED : Exit.OK;
    }

    private void print(String tenant, JsonNode page, Map<String, Long> after) {
        for (JsonNode change : page.path("changes")) {
            terminal.out()
                    .println(JsonNodeFactory.instance
                            .objectNode()
                            .put("tenant", tenant)
                            .<ObjectNode>setAll((ObjectNode) change));
        }
        if (follow || !page.path("changes").isEmpty()) {
            after.put(tenant, page.path("as_of").asLong());
        } else {
            after.remove(tenant);
        }
    }
}
