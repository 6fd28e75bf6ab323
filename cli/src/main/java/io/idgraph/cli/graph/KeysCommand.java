package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Request;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        description = "Create, list and revoke a tenant's keys, or those for every tenant.",
        subcommands = {
            KeysCommand.Create.class,
            KeysCommand.ListAll.class,
            KeysCommand.Revoke.class,
            KeysCommand.Resume.class
        })
public final class KeysCommand {
    abstract static class OnKeys implements Callable<Integer> {
        @Option(
                names = {"-t", "--tenant"},
                order = 0,
                paramLabel = "NAME",
                description = "Default: IDGRAPH_TENANT.")
        private @Nullable String tenant;

        @Option(names = "--all-tenants", order = 1, description = "Keys for every tenant, present and future.")
        private boolean allTenants;

        @Mixin
        private Terminal terminal = new Terminal();

        @Mixin
        private Connection connection = new Connection();

        abstract Request request();

        @Override
        public Integer call() throws IOException {
            String owner = tenant != null || allTenants ? tenant : System.getenv("IDGRAPH_TENANT");
            if (allTenants == (owner != null)) {
                throw new IllegalArgumentException("give either --tenant or --all-tenants");
            }
            IdgraphClient client = connection.client();
            JsonNode answer = owner == null
                    ? client.call(request().under(Request.get("v1")))
                    : client.tenant(owner).call(request());
            terminal.show(answer);
            return Removal.OF_KEY.report(answer, terminal);
        }
    }

    @Command(name = "create", description = "Make a key. It is shown only now.")
    static final class Create extends OnKeys {
        @Option(
                names = "--scope",
                required = true,
                paramLabel = "SCOPE",
                description = "write, read, resolve, enrich, admin or metrics.")
        private String scope = "";

        @Option(
                names = "--types",
                split = ",",
                paramLabel = "TYPE",
                description = "For resolve and enrich: the types of the members that it may list, such as device.")
        private @Nullable List<String> types;

        @Option(names = "--name", paramLabel = "TEXT", description = "A reminder of what it is for.")
        private String name = "";

        @Option(
                names = "--request-id",
                paramLabel = "UUID",
                description =
                        "Random (uuidgen -r) and secret. With the same one, the same command gives the same key again.")
        private @Nullable String requestId;

        @Override
        Request request() {
            record Fields(
                    String scope,
                    String name,
                    @Nullable List<String> types,
                    @Nullable String requestId) {}
            return Request.of("POST", "keys").withJson(new Fields(scope, name, types, requestId));
        }
    }

    @Command(name = "list", description = "List the IDs, scopes and names of the keys.")
    static final class ListAll extends OnKeys {
        @Override
        Request request() {
            return Request.get("keys");
        }
    }

    @Command(name = "revoke", description = "Make a key stop working. Fails if any node does not confirm it.")
    static final class Revoke extends OnKeys {
        @Parameters(paramLabel = "KEY_ID", description = "As 'keys list' shows it.")
        private String keyId = "";

        @Override
        Request request() {
            return Request.of("DELETE", "keys", keyId);
        }
    }

    @Command(name = "resume", description = "Let all keys work again after a restore. Revoke the unwanted ones first.")
    static final class Resume implements Callable<Integer> {
        @Mixin
        private Terminal terminal = new Terminal();

        @Mixin
        private Connection connection = new Connection();

        @Override
        public Integer call() throws IOException {
            connection.client().resumeKeys();
            terminal.say("Keys work again.");
            return Exit.OK;
        }
    }
}
