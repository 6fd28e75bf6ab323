package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Request;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "activity", description = "Show each node's events, requests and their times so far, and its memory.")
public final class ActivityCommand implements Callable<Integer> {
    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        terminal.show(connection.client().call(Request.get("v1", "cluster", "activity")));
        return Exit.OK;
    }
}
