package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "erase", description = "Remove the people with these identifiers, for good.")
public final class EraseCommand extends EventCommands.Send {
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
        JsonNode result = post(
                tenant,
                new Event(plain.op(), plain.id(), plain.ts(), plain.identifiers(), null, scope, suppress, !confirmed));
        int exit = show(result);
        if (!result.path("archived").asBoolean(true)) {
            terminal.remark(
                    "The erasure is not known to be archived yet, so a restore could undo it. See: idgraph backup status");
        }
        if (has(result, "duplicate")) {
            terminal.remark("This erasure was saved before. The changes at its position list what it removed.");
        }
        if (result.path("reason").asText().equals("several_people")) {
            terminal.remark(
                    "This may be several people. Look with subject, and then split the profile, or give --scope identifier or --yes.");
            return Exit.FAILED;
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
}
