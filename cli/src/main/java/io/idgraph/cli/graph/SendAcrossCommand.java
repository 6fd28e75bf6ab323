package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "send-across", description = "Save the events of several tenants, in one call.")
public final class SendAcrossCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description = "JSON Lines or a JSON array of up to 10,000 events, each with a tenant.")
    private Path file = Path.of("");

    @Option(names = "--profiles", description = "Show the profile ID of each link's strongest identifier too.")
    private boolean profiles;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        JsonNode answer = connection
                .client()
                .call(Request.of("POST", "v1", "events")
                        .with("profiles", profiles ? true : null)
                        .withBody(Files.readAllBytes(file)));
        terminal.show(answer);
        List<String> statuses = answer.findValuesAsText("status");
        if (statuses.contains("retry")) {
            return Exit.FAILED;
        }
        return statuses.contains("refused") ? Exit.REFUSED : Exit.OK;
    }
}
