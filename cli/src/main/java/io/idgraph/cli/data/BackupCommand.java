package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.BackupInfo;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = {
            "Write a running tenant, at one position, to a file that 'restore' reads.",
            "It needs the cluster's admin key. The file has every identifier in it, so keep it safe."
        })
public final class BackupCommand implements Callable<Integer> {
    private static final Duration RETRY_FOR = Duration.ofMinutes(1);

    @Option(
            names = {"-t", "--tenant"},
            paramLabel = "NAME",
            description = "Default: IDGRAPH_TENANT.")
    private @Nullable String tenant;

    @Option(names = "--all", description = "Every tenant, each as NAME.backup in the folder that --output names.")
    private boolean all;

    @Option(
            names = {"-o", "--output"},
            required = true,
            paramLabel = "FILE",
            description = "Appears only once it is whole.")
    private Path output = Path.of("");

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        String one = tenant != null || all ? tenant : System.getenv("IDGRAPH_TENANT");
        if (all == (one != null)) {
            throw new IllegalArgumentException("give either --tenant or --all");
        }
        IdgraphClient client = connection.patientClient(RETRY_FOR, terminal);
        if (one == null) {
            return saveAll(client);
        }
        save(client, one, output);
        return Exit.OK;
    }

    /** One tenant's trouble does not cost the others their backups. */
    private int saveAll(IdgraphClient client) throws IOException {
        Files.createDirectories(output);
        List<String> failed = new ArrayList<>();
        for (JsonNode listed : client.call(Request.get("v1", "tenants")).path("tenants")) {
            String name = listed.asText();
            try {
                save(client, name, output.resolve(name + ".backup"));
            } catch (IdgraphException e) {
                terminal.remark(name + ": " + e.getMessage() + " (" + e.code() + ")");
                failed.add(name);
            }
        }
        if (!failed.isEmpty()) {
            terminal.remark("Not backed up: " + String.join(", ", failed));
        }
        return failed.isEmpty() ? Exit.OK : Exit.FAILED;
    }

    private void save(IdgraphClient client, String name, Path file) throws IOException {
        BackupInfo info = client.tenant(name).backup(file, new ProgressLines(terminal, name));
        terminal.remark("Wrote " + file + ": " + ProgressLines.describe(info) + ".");
    }
}
