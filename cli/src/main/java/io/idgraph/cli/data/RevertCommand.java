package io.idgraph.cli.data;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.EventJson;
import io.idgraph.client.LogRange;
import io.idgraph.client.Result;
import io.idgraph.client.Reversal;
import io.idgraph.client.Revert;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "revert", description = "Retract the pairs that a range of the log newly held or linked.")
public final class RevertCommand extends TenantScoped {
    private static final int NAMED_MAX = 20;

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

    @Option(
            names = "--senders-paused",
            description = "Nobody sends links to the tenant until this ends. Needed only if the command asks for it.")
    private boolean sendersArePaused;

    @Option(
            names = "--free-claims",
            description = "All of the range's pairs are wrong, so let the unconfirmed pairs that they had held link."
                    + " If one was right, a stranger's claim can take its email.")
    private boolean freesClaims;

    @Override
    public Integer call() throws IOException {
        LogRange range = range().sentWith(keyId);
        Tenant tenant = patientTenant(Duration.ofMinutes(5)).pinned();
        Revert revert = tenant.planRevert(range);
        if (revert.entries() == 0) {
            terminal.remark("Nothing in the range" + (keyId == null ? "" : " from the key " + keyId)
                    + " had any effect. Compare it with idgraph log --effective.");
            return Exit.FAILED;
        }
        if (range.byTime()) {
            terminal.remark("By the cluster's clocks, those times are the positions "
                    + revert.positions().from() + " to " + revert.positions().to() + ".");
        }
        if (freesClaims) {
            revert.freeingClaims();
        }
        if (revert.sparedPairs() > 0) {
            terminal.remark(revert.sparedPairs() + " pairs are not retracted, since the range only linked them again.");
        }
        if (!revert.withdrawals().isEmpty()) {
            terminal.remark(
                    revert.withdrawals().size() + " older pairs lose the confirmation that the range gave them.");
        }
        if (!revert.blocked().isEmpty()) {
            terminal.remark(
                    "Blocks are not reverted. If you lift one, run this command again. These came with the range: "
                            + some(revert.blocked()));
        }
        if (dryRun) {
            return print(revert);
        }
        Reversal done = sendersArePaused ? tenant.carryOutWithSendersPaused(revert) : tenant.carryOut(revert);
        return report(done, pairsOf(revert));
    }

    private static String pairsOf(Revert revert) {
        return revert.heldPairs() + " held and " + revert.linkedPairs() + " linked pairs";
    }

    private int print(Revert revert) {
        Stream.of(revert.withdrawals(), revert.unlinks(), revert.restorations())
                .flatMap(List::stream)
                .forEach(event -> terminal.out().println(new String(EventJson.of(event), StandardCharsets.UTF_8)));
        nameDoubts(revert.doubts());
        terminal.remark("Would retract " + pairsOf(revert) + ".");
        return Exit.OK;
    }

    private int report(Reversal done, String pairs) {
        if (done.restoredPairs() > 0) {
            terminal.remark(
                    done.restoredPairs() + " pairs from before the range are back, which another revert had taken.");
        }
        if (done.rejudgedPairs() > 0) {
            terminal.remark(
                    done.rejudgedPairs() + " pairs had linked because of the reverted ones, and were judged anew.");
        }
        if (done.keptClaims() > 0) {
            terminal.remark(done.keptClaims()
                    + " pairs were held beside the reverted ones. They link only if confirmed, except in a cluster"
                    + " whose upgrade from 0.5.1 is not finalized. See idgraph held.");
        }
        if (done.stillConnected() > 0) {
            terminal.remark(
                    "Other links keep the ends of " + done.stillConnected() + " retracted pairs in one profile.");
        }
        nameDoubts(done.doubts());
        long refused = count(done.results(), Result.Status.REFUSED);
        long earlier = count(done.results(), Result.Status.DUPLICATE);
        if (refused > 0) {
            terminal.remark("Of " + pairs + ", " + refused + " could not be retracted. See idgraph refusals.");
            return Exit.FAILED;
        }
        terminal.say("Retracted " + pairs + (earlier > 0 ? ", " + earlier + " of them in an earlier run." : "."));
        if (!done.needingPause().isEmpty()) {
            terminal.remark(
                    "The profiles of these identifiers may still be wrongly merged: " + some(done.needingPause()));
            terminal.remark(
                    "Each has too many pairs to judge anew in one request, and a link between two requests could"
                            + " take one of its identifiers. Pause the tenant's senders, and run this command again with"
                            + " --senders-paused.");
            return Exit.FAILED;
        }
        if (!done.isComplete()) {
            terminal.remark("Some wrong merges may remain. See idgraph refusals, and run this command again.");
            return Exit.FAILED;
        }
        return Exit.OK;
    }

    private void nameDoubts(Collection<List<String>> doubts) {
        doubts.forEach(pair -> terminal.remark(
                "Check this pair, which may not end as it was before the range: " + String.join(" ", pair)));
    }

    private static String some(Collection<String> identifiers) {
        return String.join(" ", identifiers.stream().limit(NAMED_MAX).toList())
                + (identifiers.size() > NAMED_MAX ? " and more" : "");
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
