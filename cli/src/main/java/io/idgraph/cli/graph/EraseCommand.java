package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Subject;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "erase", description = "Remove the people with these identifiers, for good.")
public final class EraseCommand extends EventCommands.Send {
    /** The default limit on a profile's size. */
    private static final int ONE_PERSON_MAX = 1000;

    @Option(
            names = "--scope",
            paramLabel = "SCOPE",
            description = "profile (the default), or identifier to spare the other members.")
    private @Nullable String scope;

    @Option(names = "--suppress", description = "Keep these, and the erased logins and emails, out of later links too.")
    private boolean suppress;

    @Option(names = "--yes", description = "Erase even a profile that may be several people.")
    private boolean confirmed;

    @Override
    int send(Tenant tenant, Event plain) throws IOException {
        if (!confirmed && (scope == null || scope.equals("profile"))) {
            requireOnePersonEach(tenant, plain.identifiers());
        }
        JsonNode result =
                post(tenant, new Event(plain.op(), plain.id(), plain.ts(), plain.identifiers(), null, scope, suppress));
        int exit = show(result);
        if (has(result, "duplicate")) {
            terminal.remark("This erasure was saved before. The changes at its position list what it removed.");
        }
        if (!has(result, "applied")) {
            return exit;
        }
        if (!result.path("held_partners").isEmpty()) {
            terminal.remark(
                    "The held_partners stay, since they may be somebody else's. Erase those that are this person's.");
        }
        if (result.path("removed").asLong() == 0) {
            terminal.remark(
                    "Nothing was removed, since no profile has these identifiers. Check their types and spelling.");
            return Exit.FAILED;
        }
        return Exit.OK;
    }

    private static void requireOnePersonEach(Tenant tenant, List<String> identifiers) throws IOException {
        for (String identifier : identifiers) {
            Subject found = tenant.subject(identifier).orElse(null);
            long logins = found == null
                    ? 0
                    : found.identifiers().stream()
                            .filter(member -> member.startsWith("login:"))
                            .count();
            if (found != null && (logins > 1 || found.size() > ONE_PERSON_MAX)) {
                throw new IOException(
                        "nothing was erased: the profile of " + identifier + " has "
                                + (logins > 1 ? logins + " logins" : found.size() + " identifiers")
                                + ", and may be several people. Look at it with subject, and then split it, or give --scope identifier or --yes");
            }
        }
    }
}
