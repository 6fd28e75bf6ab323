package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Progress;
import io.idgraph.client.Tenant;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.Checksum;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Causes the fault that each alert names, on real nodes under a real Prometheus. The rules are the shipped ones, without
 * their waiting times, which {@code alerts.test.yml} checks, and with the disk's threshold moved to within reach.
 */
@Tag("long")
@Timeout(300)
class AlertsTest {
    private static final long GIB = 1L << 30;
    private static final int FIRST_FRAME_AT = 16;
    private static final int CONTENT_AT = 17;
    private static final int RECORDS = 2;
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    @TempDir
    private Path directory;

    private final Set<String> fired = new HashSet<>();
    private LocalCluster cluster;
    private IdgraphClient client;
    private Prometheus prometheus;
    private int people;

    @Test
    void eachAlertIsSilentUntilItsFaultAndThenFires() throws Exception {
        String rules = Files.readString(Path.of("../deploy/alerts.yml"));
        try (LocalCluster nodes = LocalCluster.onFreePorts(directory, 3)
                .jvmOptions(_ -> SharedCluster.SHORT_LIVED_JVM)
                .nodeOptions(node -> List.of(node == 0 ? "--memory=128m" : "--memory=2g"))) {
            cluster = nodes;
            cluster.awaitServing(cluster.up(3));
            client = cluster.client();
            String key = client.keys().create("metrics", "prometheus").key();
            long diskThreshold = directory.toFile().getUsableSpace() - 2 * GIB;
            String quickRules = rules.replaceAll("(?m)^ +for: .*\n", "").replace("2 * 2^30", "" + diskThreshold);
            try (var started = new Prometheus(directory.resolve("prometheus"), cluster.urls(), key, quickRules)) {
                prometheus = started;
                await("count(idgraph_ready == 1) == 3 and absent(ALERTS)", () -> {});
                fillTheDisk(diskThreshold);
                spoilTheCredentials();
                fillTheMemory();
                breakATenant();
                failADisk();
                cause(() -> cluster.kill(2), () -> {}, "Unreachable", "NodeDown", "ReplicasMissing");
                cause(() -> cluster.kill(1), () -> {}, "NoLeader", "NotReady", "Stuck");
                assertThat(List.of(
                                "cpu_seconds_total",
                                "resident_memory_bytes",
                                "open_fds",
                                "max_fds",
                                "start_time_seconds"))
                        .allMatch(name -> prometheus.finds("process_" + name));
            }
        }
        assertThat(Pattern.compile("alert: Idgraph(\\w+)")
                        .matcher(rules)
                        .results()
                        .map(found -> found.group(1)))
                .containsExactlyInAnyOrderElementsOf(fired);
    }

    private void fillTheDisk(long threshold) throws Exception {
        Path ballast = directory.resolve("ballast");
        Action fill = () -> {
            long more = directory.toFile().getUsableSpace() - threshold + GIB / 4;
            if (more > 0) {
                run("fallocate", "--length=" + (ballast.toFile().length() + more), ballast.toString());
            }
        };
        cause(fill, fill, "DiskNearlyFull");
        Files.delete(ballast);
    }

    private void spoilTheCredentials() throws Exception {
        Path list = directory.resolve("admin.key.accepted");
        cause(() -> Files.writeString(list, "short"), () -> {}, "Problem");
        Files.delete(list);
    }

    /** A backup whose one profile is nonsense, under a sound checksum, stands in for a bug that has damaged a record. */
    private void breakATenant() throws Exception {
        Tenant sound = client.tenant("sound");
        sound.put(Map.of());
        sound.send(List.of(Event.link(1, "login:ada", "cookie:a")));
        Path file = directory.resolve("sound.backup");
        sound.backup(file, Progress.NONE);
        Files.write(file, withNonsenseProfile(Files.readAllBytes(file)));
        Tenant broken = impatient().tenant("broken");
        client.tenant("broken").restore(file, null, Progress.NONE);

        Action write = () -> attempt(() -> broken.send(List.of(Event.link(2, "login:ada", "cookie:b"))));
        cause(write, () -> {}, "InternalError", "Stuck");
        client.tenant("broken").delete();
    }

    private static byte[] withNonsenseProfile(byte[] backup) {
        ByteBuffer file = ByteBuffer.wrap(backup).order(ByteOrder.LITTLE_ENDIAN);
        int frame = FIRST_FRAME_AT;
        while (backup[frame + Integer.BYTES] != RECORDS) {
            frame += CONTENT_AT + file.getInt(frame) + Integer.BYTES;
        }
        int length = file.getInt(frame);
        Mutations.forEach(new ByteReader(backup, frame + CONTENT_AT, length), (meaning, _, start) -> {
            if (meaning == Mutations.Meaning.RESHAPES_PROFILE) {
                ByteReader record = Mutations.recordAt(backup, (int) start);
                Arrays.fill(backup, record.position(), record.position() + record.remaining(), (byte) -1);
            }
        });
        file.putInt(frame + CONTENT_AT + length, Checksum.of(backup, frame, CONTENT_AT + length));
        return backup;
    }

    private void fillTheMemory() throws Exception {
        client.tenant("greedy").put(Map.of());
        Tenant greedy = impatient().tenant("greedy");
        cause(() -> {}, () -> attempt(() -> greedy.send(newPeople(5_000))), "MemoryNearlyFull", "RequestsFailing");
        await(
                "idgraph_tenant_bytes{tenant='greedy'} > 1e7 and max_over_time(idgraph_tenant_events_per_second[5m]) > 0",
                () -> {});
        await(
                "idgraph_tenant_lookups_per_second{tenant='greedy'}",
                () -> attempt(() -> greedy.resolve("login:nobody")));
        client.tenant("greedy").delete();
    }

    private void failADisk() throws Exception {
        Action failWrites =
                () -> run("prlimit", "--pid=" + cluster.process(2).orElseThrow().pid(), "--fsize=0");
        cause(failWrites, () -> client.tenant("sound").send(newPeople(1)), "DiskUnwritable", "ReplicasBehind");
        assertThat(prometheus.finds("idgraph_replica_lag_seconds > 1")).isTrue();
    }

    private void cause(Action fault, Action meanwhile, String... alerts) throws Exception {
        for (String alert : alerts) {
            await("absent(" + firing(alert) + ")", () -> {});
        }
        fault.run();
        for (String alert : alerts) {
            await(firing(alert), meanwhile);
            fired.add(alert);
        }
    }

    private void await(String expression, Action meanwhile) throws Exception {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (!prometheus.finds(expression)) {
            assertThat(Instant.now()).as("waiting for " + expression).isBefore(deadline);
            meanwhile.run();
            Thread.sleep(50);
        }
    }

    private static String firing(String alert) {
        return "ALERTS{alertname='Idgraph" + alert + "', alertstate='firing'}";
    }

    private List<Event> newPeople(int count) {
        return Stream.generate(() -> Event.link(1, "login:" + people++ + "~".repeat(400)))
                .limit(count)
                .toList();
    }

    private IdgraphClient impatient() throws IOException {
        return IdgraphClient.builder(cluster.urls(), cluster.adminKey())
                .retryFor(Duration.ZERO)
                .build();
    }

    private static void attempt(Runnable call) {
        try {
            call.run();
        } catch (IdgraphException refused) {
            assertThat(refused.isTemporary()).as(refused.getMessage()).isTrue();
        }
    }

    private static void run(String... command) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
    }

    private interface Action {
        void run() throws Exception;
    }
}
