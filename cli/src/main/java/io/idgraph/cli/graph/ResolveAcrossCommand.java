package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "resolve-across", description = "Find the profiles of identifiers of several tenants, in one call.")
public final class ResolveAcrossCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "TENANT/IDENTIFIER",
            description = "Such as shop/login:ada. Those of one tenant are read at one position.")
    private List<String> lookups = List.of();

    @Mixin
    private MemberOptions members = new MemberOptions();

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    @Override
    public Integer call() throws IOException {
        Map<String, Object> body = members.addTo(Map.of(
                "lookups", lookups.stream().map(ResolveAcrossCommand::parse).toList()));
        JsonNode answer =
                connection.client().call(Request.of("POST", "v1", "resolve").withJson(body));
        terminal.show(answer);
        return answer.path("profiles").findValue("error") == null ? Exit.OK : Exit.FAILED;
    }

    private static Map<String, String> parse(String lookup) {
        int slash = lookup.indexOf('/');
        if (slash < 1 || lookup.lastIndexOf(':', slash) >= 0) {
            throw new IllegalArgumentException("a lookup is TENANT/IDENTIFIER, such as shop/login:ada, not " + lookup);
        }
        return Map.of("tenant", lookup.substring(0, slash), "identifier", lookup.substring(slash + 1));
    }
}
