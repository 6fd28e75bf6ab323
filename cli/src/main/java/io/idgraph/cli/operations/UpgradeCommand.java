package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "upgrade", description = "Finish a rolling upgrade.", subcommands = UpgradeCommand.Finalize.class)
public final class UpgradeCommand {
    @Command(
            name = "finalize",
            description = {
                "Raise the cluster's level, once every node is up and runs the new release.",
                "Until then any node can go back to the older release. Afterwards none can."
            })
    static final class Finalize implements Callable<Integer> {
        private static final int READS_AT_ONCE = 32;
        private static final int NAMED_MAX = 20;

        @Mixin
        private Connection connection = new Connection();

        @Mixin
        private Terminal terminal = new Terminal();

        @Override
        public Integer call() throws IOException {
            IdgraphClient client = connection.client();
            terminal.say(
                    "The cluster is at level " + client.finalizeUpgrade() + ", the newest that its nodes support.");
            reportIntroductions(client);
            return Exit.OK;
        }

        /** The level is raised by now, so a tenant that cannot be read does not fail the command. */
        private void reportIntroductions(IdgraphClient client) {
            List<Reading> readings;
            try {
                readings = client.tenantNames().stream()
                        .gather(Gatherers.mapConcurrent(READS_AT_ONCE, name -> read(client, name)))
                        .toList();
            } catch (IdgraphException e) {
                terminal.remark("The tenants' policies could not be read, so run this again: " + e.getMessage());
                return;
            }
            List<String> first = namesOf(readings, "first");
            List<String> unread = namesOf(readings, null);
            terminal.say("Tenants with weak_joins first: " + first.size() + some(first) + ".");
            if (!first.isEmpty()) {
                terminal.say("There a browser or phone can join a guest's email to a customer. New tenants have none."
                        + " To change one, run: idgraph tenant policy "
                        + (first.size() == 1 ? first.getFirst() : "NAME")
                        + " --weak-joins none");
            }
            if (!unread.isEmpty()) {
                terminal.remark("Tenants whose policy could not be read: " + unread.size() + some(unread) + ".");
            }
        }

        private record Reading(String tenant, @Nullable String weakJoins) {}

        private static Reading read(IdgraphClient client, String name) {
            try {
                return new Reading(name, client.tenant(name).info().weakJoins());
            } catch (IdgraphException _) {
                return new Reading(name, null);
            }
        }

        private static List<String> namesOf(List<Reading> readings, @Nullable String weakJoins) {
            return readings.stream()
                    .filter(reading -> Objects.equals(reading.weakJoins(), weakJoins))
                    .map(Reading::tenant)
                    .toList();
        }

        private static String some(List<String> names) {
            String shown = String.join(", ", names.subList(0, Math.min(names.size(), NAMED_MAX)));
            return names.isEmpty() ? "" : " (" + shown + (names.size() > NAMED_MAX ? " and more)" : ")");
        }
    }
}
