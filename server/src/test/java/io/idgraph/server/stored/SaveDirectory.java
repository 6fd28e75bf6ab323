package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes this release's data directories for {@link SavedDirectoryTest}. It runs only when named. */
class SaveDirectory {
    static final Path ARCHIVES = Path.of("src/test/saved-directories");
    static final String FACTS = "facts.json";
    static final String TWINS = "twins_tenants";
    static final String FORGETTING = "forgetting_tenants";
    static final String WHOLE = "/v1/tenants/whole";
    static final String SPREAD = "/v1/tenants/spread";
    static final List<String> TENANTS = List.of(WHOLE, SPREAD);

    private static final int NODES = 3;
    private static final int LOOPS = 2;
    private static final int EPOCH_EVENTS = 100;
    private static final long REPAIR_MILLIS = 2_000;

    private final ObjectNode facts = JsonNodeFactory.instance.objectNode();

    private final List<String> twinsTenants = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void save() throws IOException, InterruptedException {
        Path archive = ARCHIVES.resolve(System.getProperty("release", "unnamed") + ".zip");
        assertThat(archive).as("a released directory is never written again").doesNotExist();
        writeCheckpoints();
        writeLog();
        Files.writeString(directory.resolve(FACTS), facts.toString());
        pack(archive);
    }

    private void writeCheckpoints() throws IOException, InterruptedException {
        TestCluster cluster = start(ReplicationSettings.tiny());
        try {
            TENANTS.forEach(
                    tenant -> cluster.admin().send("PUT", tenant, Story.POLICY).ok());
            tell(cluster, Story.ERAS.getFirst());
            cluster.admin().send("PUT", SPREAD, "{partitions: 4}").ok();
            TestCluster.await(
                    () -> cluster.admin().get(SPREAD).ok().get("shards").size() == 4);
            // Traffic that changes no profile pushes all of the above out of the log.
            String filler = cluster.newTenant("{}");
            String repeats = "[" + "{ts: 1, identifiers: ['cookie:filler']},".repeat(999) + "{}]";
            List<Path> logs = files().stream()
                    .filter(file -> file.toString().contains("/log-"))
                    .toList();
            TestCluster.await(() -> {
                cluster.admin().post(filler + "/events", repeats).ok();
                return logs.stream().noneMatch(Files::exists);
            });
            int groups =
                    1 + cluster.admin().get("/v1/cluster").ok().get("shards").size();
            assertThat(files())
                    .filteredOn(file -> file.toString().matches(".*/checkpoint-\\d+"))
                    .hasSize(NODES * groups);
        } finally {
            cluster.stop();
        }
    }

    private void writeLog() throws IOException, InterruptedException {
        TestCluster cluster = start(ReplicationSettings.defaults());
        try {
            cluster.admin().send("PUT", WHOLE, "{limits: {email: 3}}").ok();
            tell(cluster, Story.ERAS.getLast());
            facts.withObject("answers").setAll(Answers.of(cluster.admin(), TENANTS, Story.ERAS));
            facts.withObject("answers").setAll(Answers.of(cluster.admin(), twinsTenants, List.of()));
            twinsTenants.forEach(facts.withArray(TWINS)::add);
        } finally {
            cluster.stop();
        }
    }

    /** Short, eager epochs overlap and lower the giant line, however light the traffic. */
    private TestCluster start(ReplicationSettings replication) throws IOException {
        ShardSettings usual = ShardSettings.defaults();
        var shards = new ShardSettings(
                usual.eventsKept(),
                0,
                usual.workPerTurn(),
                EPOCH_EVENTS,
                usual.chunkBytes(),
                usual.heapBytesMax(),
                usual.localQuestionBytes(),
                /* busyEpochBytes= */ 0,
                usual.lowGiantLine(),
                usual.copiedProfileSizeMax());
        return new TestCluster(
                directory,
                new NodeSettings(replication, ControlSettings.defaults(), shards, GroupCommit.Settings.DEFAULT),
                NODES,
                LOOPS);
    }

    private void tell(TestCluster cluster, String era) throws InterruptedException {
        TestClient admin = cluster.admin();
        TENANTS.forEach(tenant -> new Story(admin, tenant, era).tell());
        twinsTenants.addAll(TwinsStory.tellInNewTenants(admin, era));
        ForgettingStory.tellInNewTenants(admin, era).forEach(facts.withArray(FORGETTING)::add);
        MovingInStory.tellInNewTenants(cluster, era, facts);
        for (String scope : List.of("read", "write", "admin")) {
            facts.withObject("keys").put(cluster.newKey(WHOLE, scope), scope);
        }
        JsonNode revoked = admin.post(WHOLE + "/keys", "{scope: 'read'}").ok();
        admin.send("DELETE", WHOLE + "/keys/" + revoked.get("key_id").asText(), "{}")
                .ok();
        facts.withArray("revoked_keys").add(revoked.get("key"));
        Thread.sleep(REPAIR_MILLIS);
        TENANTS.forEach(tenant -> new Story(admin, tenant, era).checkProfiles());
    }

    private List<Path> files() throws IOException {
        List<Path> nodes = IntStream.range(0, NODES)
                .mapToObj(i -> directory.resolve("node-" + i))
                .toList();
        try (Stream<Path> all = Files.walk(directory)) {
            return all.filter(Files::isRegularFile)
                    .filter(file -> nodes.stream().anyMatch(file::startsWith) || file.endsWith(FACTS))
                    .sorted()
                    .toList();
        }
    }

    private void pack(Path archive) throws IOException {
        Files.createDirectories(ARCHIVES);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            for (Path file : files()) {
                Path packed = zip.getPath("/" + directory.relativize(file));
                Files.createDirectories(packed.getParent());
                Files.copy(file, packed);
            }
        }
    }
}
