package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.LogRange;
import io.idgraph.client.Result;
import io.idgraph.client.Revert;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "revert", description = "Retract the pairs that a range of the log newly held or linked.")
public final class RevertCommand extends TenantScoped {
    private static final int BLOCKS_NAMED_MAX = 20;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "A",
            description = "The first position, or a time of receipt such as 2027-01-05T09:30:00Z.")
    private String from = "";

    @Option(names = "--to", required = true, paramLabel = "B", description = "The last, in the same form.")
    private String to = "";

    @Option(names = "--key-id", paramLabel = "K", description = "Only what this key sent, as `log` shows it.")
    private @Nullable String keyId;

    @Option(names = "--dry-run", description = "Print the unlinks as JSON Lines, and send none.")
    private boolean dryRun;

    @Override
    public Integer call() throws IOException {
        LogRange range = range().sentWith(keyId);
        Tenant tenant = patientTenant(Duration.ofMinutes(5));
        Revert revert = tenant.planRevert(range);
        if (revert.entries() == 0) {
            terminal.remark("Nothing in the range" + (keyId == null ? "" : " from the key " + keyId)
                    + " had any effect. Compare it with idgraph log --effective.");
            return Exit.FAILED;
        }
        if (revert.sparedPairs() > 0) {
            terminal.remark(revert.sparedPairs()
                    + " pairs stay, which were linked again after a block or a repair had taken them apart.");
        }
        String pairs = revert.heldPairs() + " held and " + revert.linkedPairs() + " linked pairs";
        if (!revert.blocked().isEmpty()) {
            terminal.remark("Blocks are not reverted. These were made in the range: "
                    + String.join(
                            " ",
                            revert.blocked().stream().limit(BLOCKS_NAMED_MAX).toList())
                    + (revert.blocked().size() > BLOCKS_NAMED_MAX ? " and more" : ""));
        }
        if (dryRun) {
            var json = new ObjectMapper();
            for (Event unlink : revert.unlinks()) {
                terminal.out()
                        .println(json.createObjectNode()
                                .put("op", unlink.op())
                                .put("id", unlink.id())
                                .putPOJO("identifiers", unlink.identifiers()));
            }
            terminal.remark("Would retract " + pairs + ".");
            return Exit.OK;
        }
        List<Result> results = tenant.revert(revert);
        long refused = count(results, Result.Status.REFUSED);
        long earlier = count(results, Result.Status.DUPLICATE);
        if (refused > 0) {
            terminal.remark("Of " + pairs + ", " + refused + " could not be retracted. See idgraph refusals.");
            return Exit.FAILED;
        }
        terminal.say("Retracted " + pairs + (earlier > 0 ? ", " + earlier + " of them in an earlier run." : "."));
        return Exit.OK;
    }

    private LogRange range() {
        if (from.matches("[0-9]{1,18}") && to.matches("[0-9]{1,18}")) {
            return LogRange.ofPositions(Long.parseLong(from), Long.parseLong(to));
        }
        try {
            return LogRange.receivedBetween(
                    OffsetDateTime.parse(from).toInstant(),
                    OffsetDateTime.parse(to).toInstant());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    "--from and --to must both be positions, or both times with a zone, such as 2027-01-05T09:30:00Z",
                    e);
        }
    }

    private static long count(List<Result> results, Result.Status status) {
        return results.stream().filter(result -> result.status() == status).count();
    }
}
