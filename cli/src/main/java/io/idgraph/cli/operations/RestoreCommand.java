package io.idgraph.cli.operations;

import io.idgraph.cli.remote.Connection;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.ResendNotice;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "restore",
        description =
                "Restore tenants from an archive or a lone snapshot. It replaces no tenant, and is safe to run again.")
public final class RestoreCommand implements Callable<Integer> {
    private static final Duration RETRY_FOR = Duration.ofSeconds(45);
    private static final long REMARK_NANOS = Duration.ofSeconds(5).toNanos();

    @Parameters(paramLabel = "URL", description = "A directory that every node can reach, or s3://BUCKET/PREFIX.")
    private String url = "";

    @Option(names = "--all", description = "Every tenant, with its keys.")
    private boolean all;

    @Option(
            names = {"-t", "--tenant"},
            paramLabel = "NAME",
            description = "One tenant, with its keys.")
    private @Nullable String tenant;

    @Option(names = "--to", paramLabel = "POSITION", description = "Leave out what follows this position of its log.")
    private @Nullable Long to;

    @Option(
            names = "--from",
            paramLabel = "POSITION",
            description = "Start from a snapshot at or before this position, as when a later one is damaged.")
    private @Nullable Long from;

    @Option(names = "--yes", description = "Accept that a tenant may lack its last events.")
    private boolean acceptsLoss;

    @Option(
            names = "--accept-lost-erasures",
            description = "As --yes, and go on even if erased people would come back. Erase them again afterwards.")
    private boolean acceptsLostErasures;

    @Option(names = "--as", paramLabel = "NAME", description = "Give it another name, and none of its keys.")
    private @Nullable String as;

    @Option(names = "--partitions", paramLabel = "N", description = "Its shards. Default: as its policy and size need.")
    private @Nullable Integer partitions;

    @Option(names = "--cluster", paramLabel = "ID", description = "Whose tenants, if two clusters shared the archive.")
    private @Nullable String cluster;

    @Option(
            names = "--keep-keys",
            description = "Take the keys even if the cluster left this archive. Those revoked since then work again.")
    private boolean keepsKeys;

    @Mixin
    private Connection connection = new Connection();

    @Mixin
    private Terminal terminal = new Terminal();

    private long remarkedAt = System.nanoTime();

    @Override
    public Integer call() throws IOException {
        if (all == (tenant != null)) {
            throw new IllegalArgumentException("give either --all or -t NAME");
        }
        if (all && (to != null || from != null || as != null || partitions != null)) {
            throw new IllegalArgumentException("--to, --from, --as and --partitions need one tenant: -t NAME");
        }
        String source = url.contains("://")
                ? url
                : Path.of(url).toAbsolutePath().normalize().toString();
        Restore restore = connection
                .builder()
                .routeToLeaders(false)
                .retryFor(RETRY_FOR)
                .build()
                .restore(source);
        if (all) {
            restore.all();
        }
        if (keepsKeys) {
            restore.keepKeys();
        }
        if (acceptsLostErasures) {
            restore.acceptLostErasures();
        }
        if (acceptsLoss) {
            restore.acceptLoss();
        }
        Optional.ofNullable(tenant).ifPresent(restore::tenant);
        Optional.ofNullable(to).ifPresent(restore::to);
        Optional.ofNullable(from).ifPresent(restore::from);
        Optional.ofNullable(as).ifPresent(restore::as);
        Optional.ofNullable(partitions).ifPresent(restore::partitions);
        Optional.ofNullable(cluster).ifPresent(restore::cluster);

        List<Restore.Result> results = restore.onProgress(this::remark).run();
        results.stream().sorted(Comparator.comparing(Restore.Result::tenant)).forEach(this::show);
        return results.stream().anyMatch(result -> result.failure() != null) ? Exit.FAILED : Exit.OK;
    }

    private void remark(double share) {
        if (System.nanoTime() - remarkedAt >= REMARK_NANOS) {
            remarkedAt = System.nanoTime();
            terminal.remark("restoring: " + (int) (100 * share) + "%");
        }
    }

    private void show(Restore.Result result) {
        if (result.failure() != null) {
            terminal.remark("idgraph: " + result.tenant() + " was not restored: " + result.failure());
        } else if (result.status().equals("restored")) {
            String keys = result.keys() == 0 ? "no keys" : result.keys() == 1 ? "1 key" : result.keys() + " keys";
            terminal.say(result.tenant() + ": restored through position " + result.position() + ", with " + keys);
            if (result.loneSnapshot()) {
                terminal.remark(result.tenant() + " came from a lone snapshot.");
            }
            ResendNotice.show(terminal, result.tenant(), result.resendErasuresFrom());
            if (result.acceptedLoss() != null) {
                terminal.remark(result.tenant() + " came back with a loss: " + result.acceptedLoss());
            }
        } else {
            terminal.say(result.tenant() + ": restored earlier, and left as it is");
            terminal.remark(result.tenant() + ": unless that run told you from when, send again all its erasures.");
        }
    }
}
