package io.idgraph.cli.graph;

import io.idgraph.client.Request;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        description = "Create, list and revoke a tenant's keys.",
        subcommands = {KeysCommand.Create.class, KeysCommand.ListAll.class, KeysCommand.Revoke.class})
public final class KeysCommand {
    @Command(name = "create", description = "Make a key. It is shown only now.")
    static final class Create extends OneCall {
        @Option(names = "--scope", required = true, paramLabel = "SCOPE", description = "write, read or admin.")
        private String scope = "";

        @Override
        Request request() {
            return Request.of("POST", "keys").withJson(Map.of("scope", scope));
        }
    }

    @Command(name = "list", description = "List the IDs and scopes of the keys.")
    static final class ListAll extends OneCall {
        @Override
        Request request() {
            return Request.get("keys");
        }
    }

    @Command(name = "revoke", description = "Make a key stop working.")
    static final class Revoke extends OneCall {
        @Parameters(paramLabel = "KEY_ID", description = "As 'keys list' shows it.")
        private String keyId = "";

        @Override
        Request request() {
            return Request.of("DELETE", "keys", keyId);
        }
    }
}
