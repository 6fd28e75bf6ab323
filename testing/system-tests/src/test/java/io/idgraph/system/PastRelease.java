package io.idgraph.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.control.api.Levels;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** A release that is built unchanged from this repository's history. */
record PastRelease(String commit, int level) {
    /** 0.6.0. */
    static final PastRelease LAST = new PastRelease("58bec02e", Levels.THIRD);

    /** 0.5.1. */
    static final PastRelease OF_SECOND_LEVEL = new PastRelease("d057aa4d", Levels.SECOND);

    /** 0.5.0. */
    static final PastRelease OF_FIRST_LEVEL = new PastRelease("99909a71", Levels.FIRST);

    Release build(Path directory) throws IOException, InterruptedException {
        Path jars = checkout().resolve("target/builds/current/lib");
        Files.createDirectories(checkout());
        // Test classes may run in several JVMs.
        try (FileChannel lock = FileChannel.open(Path.of(checkout() + ".lock"), CREATE, WRITE)) {
            lock.lock();
            if (!Files.exists(jars)) {
                Path log = newLog();
                assumeTrue(succeeds("git cat-file -e " + commit, log), "this copy of the source has no history");
                assertThat(succeeds(
                                "git -C \"$(git rev-parse --show-toplevel)\" archive " + commit
                                        + " | tar -x --exclude biome.json && ./idgraph --version",
                                log))
                        .as("see %s", log)
                        .isTrue();
            }
        }
        return Release.of(level, jars + "/*", directory);
    }

    /** Only its own checker knows its rules, which hold until an upgrade is finalized. */
    void check(LocalCluster cluster, int events) throws IOException, InterruptedException {
        Path log = newLog();
        boolean passed = runChecker(cluster, events, log);
        assertThat(passed).as(Files.readString(log)).isTrue();
    }

    /** Its closing comparison of replicas may meet a node that is down, and so be incomplete. */
    void checkThroughRestarts(LocalCluster cluster, int events) throws IOException, InterruptedException {
        Path log = newLog();
        runChecker(cluster, events, log);
        List<String> lines = Files.readAllLines(log);
        assertThat(lines)
                .as("%s", lines)
                .filteredOn(line -> line.endsWith(": no violations"))
                .hasSize(4);
        assertThat(lines).filteredOn(line -> line.contains("not equal")).allMatch(line -> line.contains("incomplete"));
    }

    private boolean runChecker(LocalCluster cluster, int events, Path log) throws IOException, InterruptedException {
        String urls = cluster.urls().stream().map(Object::toString).collect(Collectors.joining(","));
        return succeeds(
                "./idgraph check --url %s --key=%s --clients 2 --events %d".formatted(urls, cluster.adminKey(), events),
                log);
    }

    private Path checkout() {
        return Path.of("target", "release-" + commit).toAbsolutePath();
    }

    private Path newLog() throws IOException {
        return Files.createTempFile(checkout().getParent(), "release", ".log");
    }

    private boolean succeeds(String script, Path log) throws IOException, InterruptedException {
        Process shell = new ProcessBuilder("bash", "-c", script)
                .directory(checkout().toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        return shell.waitFor() == 0;
    }
}
