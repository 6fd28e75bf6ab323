package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.ChangePages;
import io.idgraph.client.IdgraphClient;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes-across",
        description = "Print the changes of several tenants, or of all, each tenant's in order.")
public final class ChangesAcrossCommand implements Callable<Integer> {
    private static final int PAGE = 10_000;
    private static final Duration LONG_POLL = Duration.ofSeconds(20);

    @Parameters(
            paramLabel = "TENANT[=POSITION|CURSOR]",
            description = "Whose changes, and after what. Default: every tenant that there is now, from 0.")
    private List<String> places = List.of();

    @Option(names = "--follow", description = "Keep waiting for more.")
    private boolean follow;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        IdgraphClient client = connection.patientClient(Duration.ofMinutes(1), terminal);
        Map<String, String> after = new LinkedHashMap<>();
        for (String place : places.isEmpty() ? client.tenantNames() : places) {
            String[] parts = place.split("=", 2);
            after.put(parts[0], parts.length > 1 ? parts[1] : ChangePages.BEGINNING);
        }
        int exit = Exit.OK;
        while (!after.isEmpty()) {
            JsonNode answer = client.call(ChangePages.request(after, PAGE, follow ? LONG_POLL : Duration.ZERO));
            boolean mustPause = false;
            for (var tenant : answer.path("tenants").properties()) {
                JsonNode page = tenant.getValue();
                if (page.has("error")) {
                    terminal.remark(
                            tenant.getKey() + ": " + page.path("message").asText());
                    if (follow && page.path("error").asText().matches("unavailable|overloaded")) {
                        mustPause = true;
                    } else {
                        after.remove(tenant.getKey());
                        exit = Exit.FAILED;
                    }
                } else if (follow || !page.path("changes").isEmpty()) {
                    print(tenant.getKey(), page);
                    after.put(tenant.getKey(), page.path("cursor").asText());
                } else {
                    after.remove(tenant.getKey());
                }
            }
            if (terminal.out().checkError()) {
                return Exit.FAILED;
            }
            if (mustPause) {
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
        return exit;
    }

    private void print(String tenant, JsonNode page) {
        var lines = new StringBuilder();
        for (JsonNode change : page.path("changes")) {
            ObjectNode line = JsonNodeFactory.instance.objectNode().put("tenant", tenant);
            line.setAll((ObjectNode) change);
            lines.append(line).append('\n');
        }
        terminal.out().print(lines);
    }
}
