package io.idgraph.cli.remote;

import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that works on one tenant. */
public abstract class TenantScoped implements Callable<Integer> {
    private static final long RETRY_REMARK_NANOS = Duration.ofSeconds(5).toNanos();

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

    protected Tenant tenant() throws IOException {
        return connection.client().tenant(tenantName);
    }

    /** For long work: routes to the tenant's leader, and waits out trouble while saying so now and then. */
    protected Tenant patientTenant(Duration retryFor) throws IOException {
        AtomicLong remarkedAt = new AtomicLong(System.nanoTime() - RETRY_REMARK_NANOS);
        return connection
                .builder()
                .retryFor(retryFor)
                .onRetry(failure -> {
                    if (System.nanoTime() - remarkedAt.get() >= RETRY_REMARK_NANOS) {
                        remarkedAt.set(System.nanoTime());
                        terminal.remark("retrying: " + failure.getMessage());
                    }
                })
                .build()
                .tenant(tenantName);
    }
}
