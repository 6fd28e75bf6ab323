package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class UpAndDownTest {
    @TempDir
    Path directory;

    @AfterEach
    void down() {
        Run.of("down", "--dir=" + directory).succeeded();
    }

    @Test
    void upStartsOnlyWhatIsMissingAndDownKeepsTheData() throws IOException {
        int port = LocalCluster.onFreePorts(directory, 4).url(0).getPort();
        up("--port=" + port).succeeded();
        LocalCluster cluster = new LocalCluster(directory, port);
        Tenant tenant = cluster.client().tenant("kept");
        tenant.put(Map.of());
        tenant.send(List.of(Event.link(1, "login:a", "cookie:a")));
        String untouched = Files.readString(directory.resolve("node-0.pid"));

        cluster.kill(1);
        PathUtils.deleteDirectory(cluster.nodeDir(1));
        assertThat(up("--nodes=4").succeeded().out().lines().filter(line -> line.endsWith("started")))
                .map(line -> line.substring(0, "node-N".length()))
                .containsExactly("node-1", "node-3");
        assertThat(directory.resolve("node-0.pid")).hasContent(untouched);
        assertThat(cluster.client().cluster().nodes()).hasSize(4);
        Run.of("decommission", "node-3", "--dir=" + directory).succeeded();
        assertThat(cluster.client().cluster().nodes()).hasSize(3);

        assertThat(Run.of("down", "--dir=" + directory).out()).startsWith("Stopped 4 of 4");
        assertThat(cluster.process(0)).isEmpty();
        up().succeeded();
        assertThat(tenant.resolve("cookie:a").orElseThrow().size()).isEqualTo(2);
    }

    @Test
    void aNewClustersDirectoryAndLayoutAreSynced() throws IOException {
        Path top = directory.toRealPath().resolve("new");
        Path syncs = directory.resolve("syncs.jfr");
        try (var recording = new Recording();
                LocalCluster cluster = LocalCluster.onFreePorts(top, 3)) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            cluster.up(3);
            recording.dump(syncs);
        }

        assertThat(RecordingFile.readAllEvents(syncs).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime)))
                .map(sync -> sync.getString("path"))
                .contains(top.getParent().toString())
                .endsWith(top.toString());
    }

    @Test
    @Timeout(180)
    void twoLostDisksWaitForAMarkAndForAcceptLoss() throws IOException, InterruptedException {
        int port = LocalCluster.onFreePorts(directory, 3).url(0).getPort();
        up("--port=" + port).succeeded();
        LocalCluster cluster = new LocalCluster(directory, port);
        Tenant tenant = cluster.client().tenant("kept");
        tenant.put(Map.of());
        tenant.send(List.of(Event.link(1, "login:a", "cookie:a")));
        assertThat(acceptLoss("--yes").succeeded().out()).startsWith("No shard is waiting");
        cluster.down();
        for (int node : List.of(1, 2)) {
            PathUtils.deleteDirectory(cluster.nodeDir(node));
        }
        cluster.start(0);
        cluster.start(1);
        awaitStatus("run idgraph mark-restored");
        cluster.down();

        for (int node : List.of(0, 1)) {
            Run.of("mark-restored", "--token=word", "--data=" + cluster.nodeDir(node))
                    .succeeded();
        }
        for (int node = 0; node < 3; node++) {
            cluster.start(node);
        }
        awaitStatus("the restore waits for node-2.");
        assertThat(acceptLoss().exitCode()).isEqualTo(Exit.FAILED);
        assertThat(acceptLoss("--yes").err()).contains("named with --gone");
        assertThat(acceptLoss("--yes", "--gone=node-2").succeeded().out()).contains("reopens");
        forgoArchive();

        assertThat(tenant.resolve("cookie:a").orElseThrow().size()).isEqualTo(2);
        tenant.send(List.of(Event.link(2, "login:a", "cookie:b")));
        assertThat(tenant.resolve("cookie:b").orElseThrow().size()).isEqualTo(3);
    }

    @Test
    @Timeout(180)
    void upRestoresItsOwnCopiesAndKeepsOutANodeOfTheirSource() throws IOException, InterruptedException {
        int port = LocalCluster.onFreePorts(directory, 3).url(0).getPort();
        up("--port=" + port).succeeded();
        LocalCluster cluster = new LocalCluster(directory, port);
        Tenant tenant = cluster.client().tenant("kept");
        tenant.put(Map.of());
        tenant.send(List.of(Event.link(1, "login:a", "cookie:a")));
        cluster.down();
        for (int node = 0; node < 3; node++) {
            Files.move(cluster.nodeDir(node), directory.resolve("source-" + node));
            PathUtils.copyDirectory(directory.resolve("source-" + node), cluster.nodeDir(node));
        }

        assertThat(up().succeeded().err()).contains("go on as a new cluster", "keys resume", "backup off");
        awaitStatus("or idgraph backup off if it had none");
        forgoArchive();
        tenant.send(List.of(Event.link(2, "login:a", "cookie:b")));
        assertThat(tenant.info().position()).isGreaterThan(1L << 40);

        cluster.stop(2);
        PathUtils.deleteDirectory(cluster.nodeDir(2));
        Files.move(directory.resolve("source-2"), cluster.nodeDir(2));
        cluster.start(2);
        awaitStatus("has the data of another cluster");
        assertThat(cluster.process(2)).isPresent();
        assertThat(tenant.resolve("cookie:b").orElseThrow().size()).isEqualTo(3);
    }

    @Test
    @Timeout(180)
    void rebootedNodesWaitForTheThirdOrForAWordAndOnlyMarkedOnesLeap() throws IOException, InterruptedException {
        int port = LocalCluster.onFreePorts(directory, 3).url(0).getPort();
        up("--port=" + port).succeeded();
        LocalCluster cluster = new LocalCluster(directory, port);
        Tenant tenant = cluster.client().tenant("kept");
        tenant.put(Map.of());
        tenant.send(List.of(Event.link(1, "login:a", "cookie:a")));
        for (int node = 0; node < 3; node++) {
            cluster.reboot(node);
            try (Stream<Path> files = Files.list(cluster.nodeDir(node))) {
                for (Path file : files.toList()) {
                    Files.setOwner(file, Files.getOwner(file)); // As a new container does. It sets the change time.
                }
            }
        }
        cluster.start(0);
        cluster.start(1);

        awaitStatus("Start node-2; or, if no disk was restored, run idgraph vouch node-0 node-1");
        Run declined = acceptLoss("--yes");
        assertThat(declined.out()).contains("Nothing need be lost", "idgraph vouch");
        assertThat(declined.err()).doesNotContain("--gone", "revoked");
        assertThat(run("vouch", "node-7").err()).contains("no node named node-7");
        run("vouch", "node-0", "node-1");

        tenant.send(List.of(Event.link(2, "login:a", "cookie:b")));
        assertThat(tenant.resolve("cookie:b").orElseThrow().size()).isEqualTo(3);
        assertThat(tenant.info().position()).isLessThan(100);

        cluster.down();
        for (int node = 0; node < 3; node++) {
            Run.of("mark-restored", "--token=word", "--data=" + cluster.nodeDir(node))
                    .succeeded();
        }
        up().succeeded();
        forgoArchive();
        tenant.send(List.of(Event.link(3, "login:a", "cookie:c")));
        assertThat(tenant.info().position()).isGreaterThan(1L << 40);
    }

    @Test
    void aPortInUseStartsNothing() throws IOException {
        int port = LocalCluster.onFreePorts(directory, 3).url(0).getPort();
        try (ServerSocket taken = new ServerSocket(port + 2, 1, InetAddress.getLoopbackAddress())) {
            Run run = up("--port=" + port);

            assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
            assertThat(run.err()).contains("port " + taken.getLocalPort(), "--port");
            assertThat(directory).isDirectoryNotContaining("glob:**/node-*");
        }
    }

    @Test
    void downLeavesAloneAStrangerThatHasANodesOldProcessId() throws IOException {
        Process stranger = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(directory.resolve("cluster.properties"), "format=1\nport=7400\nnodes=3\n");
            Files.writeString(directory.resolve("node-0.pid"), Long.toString(stranger.pid()));

            assertThat(Run.of("down", "--dir=" + directory).out()).startsWith("Stopped 0 of 3");
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    private void awaitStatus(String text) throws InterruptedException {
        while (!run("status").out().contains(text)) {
            Thread.sleep(200);
        }
    }

    private void forgoArchive() {
        Run.of("backup", "off", "--dir=" + directory).succeeded();
    }

    private Run up(String... options) {
        return run("up", options);
    }

    private Run acceptLoss(String... options) {
        return run("accept-loss", options);
    }

    private Run run(String command, String... options) {
        List<String> arguments = new ArrayList<>(List.of(command, "--dir=" + directory));
        arguments.addAll(List.of(options));
        return Run.of(arguments.toArray(String[]::new));
    }
}
