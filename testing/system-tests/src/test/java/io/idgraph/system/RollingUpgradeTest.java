package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.ClusterInfo;
import io.idgraph.client.Event;
import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Profile;
import io.idgraph.client.Tenant;
import io.idgraph.control.api.Levels;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.Script;
import io.idgraph.testkit.clients.Subject;
import io.idgraph.testkit.clients.TinyScript;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Replicas;
import io.idgraph.testkit.model.Policy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** This build is each side of an upgrade in turn. The second node has two loops. */
@Tag("long")
@Tag("upgrade")
@Timeout(600)
class RollingUpgradeTest {
    private static final int NODES = 3;
    private static final Duration REST = Duration.ofMillis(100);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    private final Map<Integer, Release> releases = new HashMap<>();
    private Release old;
    private Release next;
    private LocalCluster cluster;
    private IdgraphClient client;
    private volatile boolean isOver;

    private void start(Release from, Release to) throws IOException {
        old = from;
        next = to;
        cluster = LocalCluster.onFreePorts(directory.resolve("cluster"), NODES)
                .jvmOptions(node -> releases.getOrDefault(node, old).jvmOptions())
                .nodeOptions(node -> List.of("--loops=" + (node == 1 ? 2 : 1)));
        cluster.up(NODES);
        client = cluster.client();
    }

    @AfterEach
    void stop() throws IOException {
        isOver = true;
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void aClusterGoesForwardBackAndForwardForGoodWithNoFailedCall() throws Throwable {
        start(Release.THIS, NextRelease.build(directory.resolve("next")));

        underApplications(() -> underChecker(() -> {
            goForwardBackAndForward(() -> {});
            finalizeUpgrade();
            for (int node : List.of(0, 1, 2)) {
                await(() -> logOf(node).contains(NextRelease.NEW_FORMAT_APPLIED));
            }
            tryToGoBack();
        }));
    }

    @Test
    @Timeout(1200)
    void soDoesOneOfTheLastReleaseWhoseArchiveServesThroughout() throws Throwable {
        start(PastRelease.LAST.build(directory.resolve("last")), Release.THIS);
        String archive = Files.createDirectory(directory.resolve("archive")).toString();
        run("backup", "set", archive).succeeded();
        client.tenant("archived").put(Map.of("partitions", 2));

        List<Subject> spanning = Stream.of(1, 4)
                .map(partitions -> new Subject("spanning-" + partitions, partitions, new PlainScript(), Long.MAX_VALUE))
                .toList();

        underApplications(() -> underChecker(spanning, () -> {
            underLastReleasesChecker(() -> goForwardBackAndForward(() -> {
                PastRelease.LAST.check(cluster, 20_000);
                changeAndRestore(archive);
            }));
            finalizeUpgrade();
            underChecker(this::tryToGoBack);
        }));

        // The archive is promised to have a write only after this long.
        Thread.sleep(15_000);
        for (Subject subject : spanning) {
            Tenant source = client.tenant(subject.tenant());
            String copy = "copy-" + subject.tenant();
            run(
                            "restore",
                            archive,
                            "-t",
                            subject.tenant(),
                            "--to",
                            "" + source.info().position(),
                            "--as",
                            copy)
                    .succeeded();
            assertThat(profilesOf(client.tenant(copy))).isEqualTo(profilesOf(source));
        }

        changeAndRestore(archive);
        run("backup", "now").succeeded();
        run("backup", "verify").succeeded();
    }

    @Test
    void copiesFromBeforeTheFinalizeTakeAClusterBackWithItsLaterErasures() throws Throwable {
        start(PastRelease.LAST.build(directory.resolve("last")), Release.THIS);
        run("backup", "set", Files.createDirectory(directory.resolve("archive")).toString())
                .succeeded();
        Tenant tenant = client.tenant("archived");
        tenant.put(Map.of("partitions", 2));
        tenant.send(List.of(Event.link(1, "login:ada", "cookie:a"), Event.link(1, "login:bob", "cookie:b")));
        run("backup", "now").succeeded();
        cluster.down();
        for (int node = 0; node < NODES; node++) {
            PathUtils.copyDirectory(cluster.nodeDir(node), directory.resolve("copy" + node));
        }
        startAll(next);
        await(() -> run("upgrade", "finalize").exitCode() == 0);
        run("erase", "-t", "archived", "login:ada", "--suppress", "--yes").succeeded();
        run("backup", "now").succeeded();

        cluster.down();
        for (int node = 0; node < NODES; node++) {
            PathUtils.deleteDirectory(cluster.nodeDir(node));
            PathUtils.copyDirectory(directory.resolve("copy" + node), cluster.nodeDir(node));
            Run.of("mark-restored", "--token=back", "--data=" + cluster.nodeDir(node))
                    .succeeded();
        }
        startAll(next);
        await(() -> run("status").out().contains("tenant recover"));
        run("tenant", "recover", "archived", "--yes").succeeded();
        String fresh = Files.createDirectory(directory.resolve("fresh")).toString();
        run("backup", "set", fresh).succeeded();
        roll(old);

        tenant.send(List.of(Event.link(System.currentTimeMillis(), "login:ada", "cookie:c")));
        assertThat(tenant.resolve("login:ada")).isEmpty();
        assertThat(tenant.resolve("login:bob")).isPresent();
        changeAndRestore(fresh);
    }

    private void startAll(Release release) throws Exception {
        for (int node = 0; node < NODES; node++) {
            releases.put(node, release);
            cluster.start(node);
        }
        cluster.awaitServing(List.of(0, 1, 2));
    }

    /** The model knows only this release's rules. Under a bare cap, those of the last are the same. */
    private record PlainScript() implements Script {
        /** Keeps millions of events within one day, since the fifth edition took a later day for a confirmation. */
        private static final long MILLIS_PER_TICK = 2;

        @Override
        public List<Policy> policies() {
            return List.of(Policy.cappedAt(7), Policy.cappedAt(24));
        }

        @Override
        public Part partOf(int client) {
            return new TinyScript(1, MILLIS_PER_TICK).partOf(client);
        }
    }

    private void changeAndRestore(String archive) {
        Tenant tenant = client.tenant("archived");
        long now = System.currentTimeMillis();
        String copy = "copy-" + now;
        tenant.send(List.of(
                Event.link(now, "login:stays" + now, "cookie:a" + now),
                Event.link(now, "login:leaves" + now, "cookie:b" + now)));
        run("backup", "now", "-t", "archived").succeeded();
        long beforeErasure = tenant.position();
        run("erase", "-t", "archived", "login:leaves" + now, "--yes").succeeded();

        run("restore", archive, "-t", "archived", "--to", "" + beforeErasure, "--as", copy)
                .succeeded();

        assertThat(profilesOf(client.tenant(copy))).isNotEmpty().isEqualTo(profilesOf(tenant));
    }

    private static Set<Profile> profilesOf(Tenant tenant) {
        Set<Profile> profiles = new HashSet<>();
        try (Export export = tenant.export()) {
            export.forEach(profiles::add);
        }
        return profiles;
    }

    private void underApplications(Executable steps) throws Throwable {
        String id = run("status", "--json").json().path("id").asText();
        var applications = new Workers();
        applications.start(() -> writeAndReadBack(client.tenant("whole"), 1));
        applications.start(() -> writeAndReadBack(client.tenant("spread"), 4));

        steps.execute();

        isOver = true;
        applications.join();
        try (var api = new Api(cluster.urls(), cluster.adminKey(), null)) {
            assertThat(Replicas.differences(api)).isEmpty();
        }
        assertThat(client.cluster().level()).isEqualTo(next.level());
        assertThat(run("status", "--json").json().path("id").asText()).isEqualTo(id);
        assertThat(logOf(0) + logOf(1) + logOf(2)).doesNotContain("Internal error", "malformed message");
    }

    private void underChecker(Executable steps) throws Throwable {
        underChecker(
                Subject.usual("check-", 1, new Subject.Shoppers(5_000, 25, Long.MAX_VALUE), Long.MAX_VALUE), steps);
    }

    private void underChecker(List<Subject> subjects, Executable steps) throws Throwable {
        try (var api = new Api(cluster.urls(), cluster.adminKey(), null);
                Trial trial = Trial.start(api, subjects, new Exercise.Crowd(1, REST))) {
            steps.execute();
            trial.stop();
            assertThat(trial.finish())
                    .allSatisfy((_, verdict) ->
                            assertThat(verdict.passed()).as("%s", verdict).isTrue());
        }
    }

    /** Its runs follow each other, so that the restarts fall into them. */
    private void underLastReleasesChecker(Executable steps) throws Throwable {
        var areDone = new AtomicBoolean();
        var checks = new Workers();
        checks.start(() -> {
            while (!areDone.get()) {
                assertDoesNotThrow(() -> PastRelease.LAST.checkThroughRestarts(cluster, 100_000));
            }
        });
        try {
            steps.execute();
        } finally {
            areDone.set(true);
        }
        checks.join();
    }

    private void goForwardBackAndForward(Executable atEachStage) throws Throwable {
        restart(0, next);
        Run refused = run("upgrade", "finalize");
        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.err()).contains("older release: node-1, node-2.");
        atEachStage.execute();
        restart(1, next);
        atEachStage.execute();
        restart(2, next);
        atEachStage.execute();
        roll(old);
        atEachStage.execute();
        roll(next);
        int oldest = next.equals(Release.THIS) ? Levels.OF_THIS_RELEASE.oldest() : old.level();
        assertThat(run("status").out())
                .contains(oldest + "-" + next.level(), "at level " + old.level(), "upgrade finalize");
        assertThat(logOf(0) + logOf(1) + logOf(2)).doesNotContain(NextRelease.NEW_FORMAT_APPLIED);
    }

    private void finalizeUpgrade() {
        assertThat(run("upgrade", "finalize").succeeded().out()).contains("at level " + next.level());
    }

    private void tryToGoBack() throws Exception {
        theOldReleaseRefusesItsDirectory(1);
        peersRefuseTheOldRelease(2);
    }

    private void theOldReleaseRefusesItsDirectory(int node) throws Exception {
        cluster.stop(node);
        Map<Path, Integer> files = hashesOfFiles(node);

        assertThatThrownBy(() -> restart(node, old))
                .hasMessageContainingAll(
                        "has stopped",
                        "the data directory is at level " + next.level(),
                        "start the node with the newer release");

        assertThat(hashesOfFiles(node)).isEqualTo(files);
        restart(node, next);
    }

    private void peersRefuseTheOldRelease(int node) throws Exception {
        cluster.stop(node);
        Files.move(cluster.nodeDir(node), directory.resolve("lost"));
        releases.put(node, old);

        cluster.start(node);

        await(() -> logOf(node).contains("Problem (wrong_release)"));
        await(() -> run("status").out().contains("is refused: the cluster is at level " + next.level()));
        restart(node, next);
    }

    /** With the client's default retries. The checker's clients make single attempts, also at a node that is stopped. */
    private void writeAndReadBack(Tenant tenant, int partitions) {
        tenant.put(Map.of("partitions", partitions));
        for (int i = 0; !isOver; i++) {
            tenant.send(List.of(Event.link(System.currentTimeMillis(), "login:person" + i, "cookie:browser" + i)));
            assertThat(tenant.resolve("cookie:browser" + i).orElseThrow().profileId())
                    .isEqualTo(tenant.resolve("login:person" + i).orElseThrow().profileId());
            LockSupport.parkNanos(REST.toNanos() / 10);
        }
    }

    private void roll(Release release) throws Exception {
        for (int node = 0; node < NODES; node++) {
            restart(node, release);
        }
    }

    private void restart(int node, Release release) throws Exception {
        cluster.stop(node);
        releases.put(node, release);
        cluster.start(node);
        cluster.awaitServing(List.of(node));
        await(() -> {
            List<ClusterInfo.Node> nodes = client.cluster().nodes();
            return nodes.stream().allMatch(ClusterInfo.Node::isUp)
                    && nodes.get(node).maxLevel() == release.level();
        });
    }

    private Run run(String... command) {
        return Run.of(Stream.concat(
                        Stream.of(command),
                        Stream.of("--dir", directory.resolve("cluster").toString()))
                .toArray(String[]::new));
    }

    private String logOf(int node) throws IOException {
        return Files.readString(cluster.logFile(node));
    }

    private Map<Path, Integer> hashesOfFiles(int node) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(cluster.nodeDir(node))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(REST);
        }
    }
}
