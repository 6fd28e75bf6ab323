package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.control.api.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Release 0.5.0, built unchanged from this repository's history. */
final class LastRelease {
    private static final String COMMIT = "99909a71";
    private static final Path CHECKOUT = Path.of("target", "release-" + COMMIT).toAbsolutePath();

    private LastRelease() {}

    static synchronized Release build(Path directory) throws IOException, InterruptedException {
        Path jars = CHECKOUT.resolve("target/builds/current/lib");
        if (!Files.exists(jars)) {
            Files.createDirectories(CHECKOUT);
            Path log = newLog();
            assumeTrue(succeeds("git cat-file -e " + COMMIT, log), "this copy of the source has no history");
            assertThat(succeeds(
                            "git -C \"$(git rev-parse --show-toplevel)\" archive " + COMMIT
                                    + " | tar -x --exclude biome.json && ./idgraph --version",
                            log))
                    .as("see %s", log)
                    .isTrue();
        }
        return Release.of(Levels.OF_THIS_RELEASE.oldest(), jars + "/*", directory);
    }

    /** Only its own checker knows its rules, which hold until an upgrade is finalized. */
    static void check(LocalCluster cluster, int events) throws IOException, InterruptedException {
        Path log = newLog();
        boolean passed = runChecker(cluster, events, log);
        assertThat(passed).as(Files.readString(log)).isTrue();
    }

    /** Its closing comparison of replicas may meet a node that is down, and so be incomplete. */
    static void checkThroughRestarts(LocalCluster cluster, int events) throws IOException, InterruptedException {
        Path log = newLog();
        runChecker(cluster, events, log);
        List<String> lines = Files.readAllLines(log);
        assertThat(lines)
                .as("%s", lines)
                .filteredOn(line -> line.endsWith(": no violations"))
                .hasSize(4);
        assertThat(lines).filteredOn(line -> line.contains("not equal")).allMatch(line -> line.contains("incomplete"));
    }

    private static boolean runChecker(LocalCluster cluster, int events, Path log)
            throws IOException, InterruptedException {
        String urls = cluster.urls().stream().map(Object::toString).collect(Collectors.joining(","));
        return succeeds(
                "./idgraph check --url %s --key=%s --clients 2 --events %d".formatted(urls, cluster.adminKey(), events),
                log);
    }

    private static Path newLog() throws IOException {
        return Files.createTempFile(CHECKOUT.getParent(), "release", ".log");
    }

    private static boolean succeeds(String script, Path log) throws IOException, InterruptedException {
        Process shell = new ProcessBuilder("bash", "-c", script)
                .directory(CHECKOUT.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        return shell.waitFor() == 0;
    }
}
