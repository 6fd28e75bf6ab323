package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Census;
import io.idgraph.client.IdgraphClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "census",
        description = "Show each tenant's last position after a loss or a restore, and why any was set aside.")
public final class CensusCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL = Duration.ofMillis(250);

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return report(connection.client(), 0, terminal) ? Exit.OK : Exit.FAILED;
    }

    /** Waits for an open census, prints the verdicts since the given one, and says whether those tenants all serve. */
    static boolean report(IdgraphClient client, int afterCensus, Terminal terminal) throws InterruptedException {
        Census census = client.census();
        for (long left = PATIENCE.dividedBy(POLL); census.open() && left > 0; left--) {
            Thread.sleep(POLL);
            census = client.census();
        }
        if (census.open()) {
            terminal.remark("The census has not ended. See idgraph status, and then run idgraph census.");
            return false;
        }
        List<Census.Finding> found = census.tenants().stream()
                .filter(tenant -> tenant.census() > afterCensus)
                .toList();
        found.forEach(tenant -> terminal.say(describe(tenant)));
        if (found.isEmpty()) {
            terminal.say("No tenant has gone back.");
        }
        if (census.keysSuspended()) {
            terminal.remark(
                    "Keys are suspended. Repeat the revocations, erasures and deletions since the backup, then run idgraph keys resume.");
        }
        return found.stream().allMatch(tenant -> tenant.setAside() == null);
    }

    private static String describe(Census.Finding tenant) {
        return tenant.setAside() == null
                ? "%s goes on from position %d".formatted(tenant.name(), tenant.position())
                : "%s is set aside at position %d of at least %d, since %s. Run: idgraph tenant recover %s"
                        .formatted(
                                tenant.name(),
                                tenant.position(),
                                Math.max(tenant.position(), tenant.furthest()),
                                tenant.setAside(),
                                tenant.name());
    }
}
