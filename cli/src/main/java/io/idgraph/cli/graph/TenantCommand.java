package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.ResendNotice;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.RecoverOptions;
import io.idgraph.client.Recovered;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tenant",
        description = "Create, show, count, list and delete tenants, and change their policy and quota.",
        subcommands = {
            TenantCommand.Create.class,
            TenantCommand.Show.class,
            TenantCommand.Stats.class,
            TenantCommand.Policy.class,
            TenantCommand.SetQuota.class,
            TenantCommand.Recover.class,
            TenantCommand.Delete.class,
            TenantCommand.ListAll.class
        })
public final class TenantCommand {
    abstract static class Named implements Callable<Integer> {
        @Parameters(paramLabel = "NAME", description = "The tenant's name.")
        String name = "";

        @Mixin
        Connection connection = new Connection();

        @Mixin
        Terminal terminal = new Terminal();

        abstract Request request(Tenant tenant) throws IOException;

        Tenant tenant() throws IOException {
            return connection.client().tenant(name);
        }

        @Override
        public Integer call() throws IOException {
            Tenant tenant = tenant();
            JsonNode answer = tenant.call(request(tenant));
            terminal.show(answer);
            answer.path("notices")
                    .forEach(notice ->
                            terminal.remark("Warning: " + notice.path("message").asText()));
            return exitCodeOf(answer);
        }

        int exitCodeOf(JsonNode answer) {
            return Exit.OK;
        }
    }

    @Command(name = "create", description = "Create a tenant. If it exists, only the options given change.")
    static final class Create extends Named {
        @Mixin
        private PolicyOptions policy = new PolicyOptions();

        @Override
        Request request(Tenant tenant) {
            return policy.put();
        }
    }

    @Command(name = "show", description = "Show a tenant's policy, counts and shards.")
    static final class Show extends Named {
        @Override
        Request request(Tenant tenant) {
            return Request.get();
        }
    }

    @Command(name = "stats", description = "Count identifiers by type, profiles by size and held pairs by reason.")
    static final class Stats extends Named {
        @Override
        Request request(Tenant tenant) {
            return Request.get("stats").with("at_least", tenant.info().position());
        }
    }

    @Command(name = "policy", description = "Change a tenant's policy, for later events.")
    static final class Policy extends Named {
        @Mixin
        private PolicyOptions policy = new PolicyOptions();

        /** The PUT would create a tenant whose name is mistyped, or that is deleted between two attempts. */
        @Override
        Tenant tenant() throws IOException {
            return super.tenant().pinned();
        }

        @Override
        Request request(Tenant tenant) {
            return policy.fields().isEmpty() ? Request.get() : policy.put();
        }
    }

    @Command(
            name = "quota",
            description = "Limit what a tenant may use in the whole cluster. Only the options given change.")
    static final class SetQuota extends Named {
        private final Map<String, String> given = new LinkedHashMap<>();

        @Option(names = "--events-per-second", paramLabel = "N|none", description = "Events in batches with links.")
        void events(String limit) {
            given.put("events_per_second", limit);
        }

        @Option(
                names = "--lookups-per-second",
                paramLabel = "N|none",
                description = "Identifiers and profile IDs looked up.")
        void lookups(String limit) {
            given.put("lookups_per_second", limit);
        }

        @Option(names = "--identifiers", paramLabel = "N|none", description = "With so many, it takes no more links.")
        void identifiers(String limit) {
            given.put("identifiers", limit);
        }

        @Override
        Request request(Tenant tenant) {
            Map<String, @Nullable Long> limits = new LinkedHashMap<>();
            given.forEach((field, limit) -> {
                if (!limit.matches("none|[0-9]{1,18}")) {
                    throw new IllegalArgumentException("a limit is a whole number or none, not " + limit);
                }
                limits.put(field, limit.equals("none") ? null : Long.valueOf(limit));
            });
            return Request.of("PUT", "quota").withJson(limits);
        }

        @Override
        int exitCodeOf(JsonNode answer) {
            // An old quota leaks nothing, so a node that is down must not fail the script that sets a new one.
            Removal.OF_QUOTA.report(answer, terminal);
            return super.exitCodeOf(answer);
        }
    }

    @Command(
            name = "recover",
            description =
                    "Rebuild a tenant that is set aside. Policy options count only for --discard, if its own policy was lost.")
    static final class Recover extends Named {
        @Option(names = "--discard", description = "Delete its graph instead, and keep only its policy and keys.")
        private boolean discard;

        @Option(names = "--yes", description = "Go on even if positions would be lost. The old records are then kept.")
        private boolean acceptsLoss;

        @Option(
                names = "--accept-lost-erasures",
                description = "As --yes, and go on even if erased people would come back. Erase them again afterwards.")
        private boolean acceptsLostErasures;

        @Option(
                names = "--free-first",
                description = "Free the old records before it is rebuilt, if the archive has all of it.")
        private boolean freesFirst;

        @Mixin
        private PolicyOptions policy = new PolicyOptions();

        @Override
        Request request(Tenant tenant) throws IOException {
            boolean wasSetAside = isListedAsSetAside();
            Recovered recovered;
            try {
                recovered = tenant.recover(
                        new RecoverOptions(discard, acceptsLoss, freesFirst, policy.fields(), acceptsLostErasures));
            } catch (IdgraphException refusal) {
                // Only the node that ran it knew the outcome.
                if (!wasSetAside || !String.valueOf(refusal.getMessage()).contains("nothing to recover")) {
                    throw refusal;
                }
                terminal.remark(
                        "The recovery has ended, but its report was lost. If the old records were kept, tenant list shows them as lost-ID."
                                + " Send again the erasures since the disks' last copy, or all if there is none.");
                return Request.get();
            }
            if (!discard) {
                terminal.remark("Recovered up to position " + recovered.logEnd() + ".");
            }
            ResendNotice.show(terminal, name, recovered.resendErasuresFrom());
            if (recovered.keptAs() != null) {
                terminal.remark(
                        "Events that only the old records or lost disks had are not in it. The old records are kept as %s: export --remains reads them, and tenant delete frees them."
                                .formatted(recovered.keptAs()));
            }
            return Request.get();
        }

        private boolean isListedAsSetAside() throws IOException {
            return connection
                    .client()
                    .call(Request.get("v1", "cluster"))
                    .path("problems")
                    .valueStream()
                    .anyMatch(problem -> problem.path("message").asText().contains("tenant " + name + " is set aside"));
        }
    }

    @Command(name = "delete", description = "End a tenant for good, with its keys and its backups.")
    static final class Delete extends Named {
        @Option(names = "--confirm", paramLabel = "NAME", required = true, description = "The tenant's name again.")
        private String confirmed = "";

        @Override
        Request request(Tenant tenant) {
            if (!confirmed.equals(name)) {
                throw new IllegalArgumentException("--confirm must repeat the tenant's name");
            }
            return Request.of("DELETE").with("confirm", confirmed);
        }

        @Override
        int exitCodeOf(JsonNode answer) {
            return Removal.OF_TENANT.report(answer, terminal);
        }
    }

    @Command(name = "list", description = "List the tenants.")
    static final class ListAll implements Callable<Integer> {
        @Mixin
        private Connection connection = new Connection();

        @Mixin
        private Terminal terminal = new Terminal();

        @Override
        public Integer call() throws IOException {
            terminal.show(connection.client().call(Request.get("v1", "tenants")));
            return Exit.OK;
        }
    }
}
