package io.idgraph.cli.operations;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "audit", description = "Print who did what besides linking, oldest first, as JSON Lines.")
public final class AuditCommand implements Callable<Integer> {
    @Option(
            names = {"-t", "--tenant"},
            paramLabel = "NAME",
            description = "Only this one's, even if it is deleted.")
    private @Nullable String tenant;

    @Option(names = "--from", paramLabel = "TIME", description = "Such as 2027-01-05T09:30:00Z, or epoch milliseconds.")
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The last time, in the same form.")
    private @Nullable String to;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        IdgraphClient client = connection.client();
        Request search = Request.get("v1", "audit")
                .with("tenant", tenant)
                .with("from", from)
                .with("to", to);
        SortedSet<String> missing = new TreeSet<>();
        boolean isWhole = true;
        String cursor = null;
        do {
            JsonNode page = client.call(search.with("cursor", cursor));
            page.path("entries").forEach(entry -> terminal.say(entry.toString()));
            page.path("missing_nodes").forEach(node -> missing.add(node.asText()));
            isWhole &= page.path("missing_nodes").size() < 2;
            cursor = page.path("cursor").textValue();
        } while (cursor != null && !terminal.out().checkError());
        if (!missing.isEmpty()) {
            terminal.remark("These nodes could not give their entries: " + String.join(" ", missing)
                    + ". Each entry is on two" + (isWhole ? "." : ", so some may be missing."));
        }
        return isWhole ? Exit.OK : Exit.FAILED;
    }
}
