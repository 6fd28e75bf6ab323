package io.idgraph.cli.graph;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Request;
import java.io.IOException;

/** A command that makes one call on a tenant and prints the answer. */
abstract class OneCall extends TenantScoped {
    abstract Request request();

    @Override
    public Integer call() throws IOException {
        terminal.show(tenant().callUnparsed(request()));
        return Exit.OK;
    }
}
