package io.idgraph.cli.remote;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that works on one tenant. */
public abstract class TenantScoped implements Callable<Integer> {
    @Option(
            names = {"-t", "--tenant"},
            order = 0,
            required = true,
            paramLabel = "NAME",
            defaultValue = "${env:IDGRAPH_TENANT}",
            description = "Default: IDGRAPH_TENANT.")
    protected String tenantName = "";

    @Mixin
    protected Terminal terminal = new Terminal();

    @Mixin
    private Connection connection = new Connection();

    protected IdgraphClient client() throws IOException {
        return connection.client();
    }

    protected Tenant tenant() throws IOException {
        return client().tenant(tenantName);
    }

    protected Tenant patientTenant(Duration retryFor) throws IOException {
        return connection.patientClient(retryFor, terminal).tenant(tenantName);
    }
}
