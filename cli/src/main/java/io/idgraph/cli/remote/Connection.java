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
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options by which every client command finds its cluster. */
public final class Connection {
    /** Long enough for two nodes of a zone that is cut off to time out, and another to answer. */
    private static final Duration INTERACTIVE_RETRIES = Duration.ofSeconds(22);

    private static final long RETRY_REMARK_NANOS = Duration.ofSeconds(5).toNanos();

    @Option(
            names = "--url",
            order = 100,
            paramLabel = "URL",
            split = ",",
            description = "One or more nodes. Default without --dir: IDGRAPH_URL, or else the local cluster.")
    private @Nullable List<URI> urls;

    @Option(
            names = "--key",
            order = 101,
            paramLabel = "KEY",
            description = "Default: IDGRAPH_KEY, which other users cannot see, or else the local cluster's admin key.")
    private @Nullable String key;

    @Option(
            names = "--ca-file",
            order = 102,
            paramLabel = "FILE",
            description = "The cluster's ca.crt, for https. Default: IDGRAPH_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--no-routes",
            order = 103,
            description = "Call only the given URLs, as behind a proxy. Default: whether IDGRAPH_NO_ROUTES is set.")
    private boolean ignoresRoutes;

    @Option(
            names = "--actor",
            order = 104,
            paramLabel = "NAME",
            description = "Who is acting, for the audit. Default: IDGRAPH_ACTOR.")
    private @Nullable String actor;

    @Mixin
    private DirectoryOption local = new DirectoryOption();

    public List<URI> urls() throws IOException {
        if (urls != null) {
            return urls;
        }
        Optional<String> exported = exported("IDGRAPH_URL");
        if (exported.isPresent()) {
            return Stream.of(exported.get().split(",")).map(URI::create).toList();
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
        String given = key != null ? key : exported("IDGRAPH_KEY").orElse("");
        if (!given.isBlank()) {
            return given.strip();
        }
        // The local admin key is never sent anywhere else.
        ClusterDirectory directory = local.directory();
        if (!directory.runningUrls().containsAll(urls())) {
            throw new IllegalArgumentException("give a key with --key or IDGRAPH_KEY");
        }
        return directory.adminKey();
    }

    public @Nullable Path caFile() {
        return caFile != null
                ? caFile
                : exported("IDGRAPH_CA_FILE").map(Path::of).orElse(null);
    }

    /** For a command that makes many calls. */
    public IdgraphClient.Builder builder() throws IOException {
        IdgraphClient.Builder builder = IdgraphClient.builder(urls(), key())
                .routeToLeaders(!ignoresRoutes && exported("IDGRAPH_NO_ROUTES").isEmpty());
        Optional.ofNullable(actor).or(() -> exported("IDGRAPH_ACTOR")).ifPresent(builder::actor);
        Path authority = caFile();
        return authority == null ? builder : builder.caFile(authority);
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

    /** With a URL among them the variables describe one cluster, and a --dir on the command line means another. */
    private Optional<String> exported(String variable) {
        boolean isOtherCluster = urls == null && local.isGiven() && System.getenv("IDGRAPH_URL") != null;
        return Optional.ofNullable(isOtherCluster ? null : System.getenv(variable))
                .filter(value -> !value.isBlank());
    }
}
