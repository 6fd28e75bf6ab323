package io.idgraph.cli.remote;

import io.idgraph.cli.local.ClusterDirectory;
import io.idgraph.cli.local.DirectoryOption;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which every client command finds its cluster. */
public final class Connection {
    /** Long enough for one node to time out and another to answer. */
    private static final Duration INTERACTIVE_RETRIES = Duration.ofSeconds(12);

    private static final long RETRY_REMARK_NANOS = Duration.ofSeconds(5).toNanos();

    @Option(
            names = "--url",
            order = 100,
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:IDGRAPH_URL}",
            description = "One or more nodes. Default: IDGRAPH_URL, or else the local cluster.")
    private @Nullable List<URI> urls;

    @Option(
            names = "--key",
            order = 101,
            paramLabel = "KEY",
            description = "Default: IDGRAPH_KEY, which other users cannot see, or else the local cluster's admin key.")
    private @Nullable String key = System.getenv("IDGRAPH_KEY");

    @Option(
            names = "--ca-file",
            order = 102,
            paramLabel = "FILE",
            defaultValue = "${env:IDGRAPH_CA_FILE}",
            description = "The cluster's ca.crt, for https. Default: IDGRAPH_CA_FILE.")
    private @Nullable Path caFile;

    @Mixin
    private DirectoryOption local = new DirectoryOption();

    public List<URI> urls() throws IOException {
        if (urls != null) {
            return urls;
        }
        ClusterDirectory directory = local.directory();
        List<URI> running = directory.runningUrls();
        if (running.isEmpty()) {
            throw new IOException("no cluster is running in " + directory.path()
                    + ". Start one with 'idgraph up', or give --url or --dir");
        }
        return running;
    }

    public String key() throws IOException {
        if (key != null && !key.isBlank()) {
            return key.strip();
        }
        // The local admin key is never sent anywhere else.
        ClusterDirectory directory = local.directory();
        if (!directory.runningUrls().containsAll(urls())) {
            throw new IllegalArgumentException("give a key with --key or IDGRAPH_KEY");
        }
        return directory.adminKey();
    }

    public @Nullable Path caFile() {
        return caFile;
    }

    /** For a command that makes many calls. */
    public IdgraphClient.Builder builder() throws IOException {
        IdgraphClient.Builder builder = IdgraphClient.builder(urls(), key());
        return caFile == null ? builder : builder.caFile(caFile);
    }

    /** For long work: routes to leaders, and waits out trouble while saying so now and then. */
    public IdgraphClient patientClient(Duration retryFor, Terminal terminal) throws IOException {
        AtomicLong remarkedAt = new AtomicLong(System.nanoTime() - RETRY_REMARK_NANOS);
        return builder()
                .retryFor(retryFor)
                .onRetry(failure -> {
                    if (System.nanoTime() - remarkedAt.get() >= RETRY_REMARK_NANOS) {
                        remarkedAt.set(System.nanoTime());
                        terminal.remark("retrying: " + failure.getMessage());
                    }
                })
                .build();
    }

    /** For a command that makes a call or two, and would gain nothing from finding leaders first. */
    public IdgraphClient client() throws IOException {
        return builder().routeToLeaders(false).retryFor(INTERACTIVE_RETRIES).build();
    }
}
