package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.control.api.Levels;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.node.NodeSettings;
import io.idgraph.server.NodeProcess;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens what each release wrote, as a cold backup. If this fails, users cannot upgrade: change the code, never the archive. */
@Tag("long")
class SavedDirectoryTest {
    static List<Path> archives() throws IOException {
        try (Stream<Path> archives = Files.list(SaveDirectory.ARCHIVES)) {
            return archives.filter(Files::isRegularFile).sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void opensWholeAndCarriesOn(Path archive) throws IOException {
        checkOpens(archive, 1);
    }

    @ParameterizedTest
    @MethodSource("archives")
    void gainsLoopsAsItOpens(Path archive) throws IOException {
        checkOpens(archive, 2);
    }

    private static void checkOpens(Path archive, int loops) throws IOException {
        Path directory = unpack(archive);
        JsonNode facts = TestClient.json(Files.readString(directory.resolve(SaveDirectory.FACTS)));
        try (var cluster = new TestCluster(directory, NodeSettings.defaults(), 3, loops)) {
            TestClient admin = cluster.admin();
            JsonNode answers = facts.get("answers");
            assertThat(answers.findValues("redirected_from")).isNotEmpty();
            String name = archive.getFileName().toString();
            boolean isOfFirstLevel = name.compareTo("0.5.1") < 0 || name.contains("level-1");
            int level = name.compareTo("0.6.0") < 0 ? Levels.SECOND : Levels.THIRD;
            assertThat(admin.get("/v1/cluster").ok().get("level").asInt()).isEqualTo(level);
            if (level >= Levels.THIRD) {
                // Restored copies take no writes until the operator has said that there was no archive.
                admin.send("DELETE", "/v1/backup", "{}").ok();
                TestCluster.await(
                        () -> !admin.get("/v1/cluster").body().matches("(?s).*(restore_needs_archive|census_).*"));
            }
            Map<String, Upgrade> upgrades = new HashMap<>();
            answers.forEachEntry((path, saved) -> {
                String tenant = path.replaceFirst("^(/v1/tenants/[^/]+).*", "$1");
                Upgrade upgrade = upgrades.computeIfAbsent(
                        tenant,
                        _ -> isOfFirstLevel
                                ? Upgrade.await(admin, tenant, answers.get(tenant))
                                : Upgrade.none(answers.get(tenant)));
                assertThat(Answers.shapedLike(saved, upgrade.takenOutOf(Answers.ask(admin, path), saved)))
                        .as(path)
                        .isEqualTo(saved);
                if (path.matches(".*/(log|changes)\\?.*") && saved.hasNonNull("cursor")) {
                    admin.get(path + "&cursor=" + saved.get("cursor").asText()).ok();
                }
            });
            assertThat(admin.get(SaveDirectory.WHOLE).ok().get("shards")).hasSize(1);
            assertThat(admin.get(SaveDirectory.SPREAD).ok().get("shards")).hasSize(4);
            checkKeys(cluster, facts);
            facts.path(SaveDirectory.TWINS).forEach(tenant -> new TwinsStory(admin, tenant.asText()).checkSequel());
            facts.path(SaveDirectory.FORGETTING)
                    .forEach(tenant -> new ForgettingStory(admin, tenant.asText()).checkSequel());
            MovingInStory.checkAudits(cluster, facts);
            MovingInStory.checkSequels(cluster, facts);

            for (String tenant : SaveDirectory.TENANTS) {
                for (String era : Story.ERAS) {
                    new Story(admin, tenant, era).checkProfiles();
                    new Story(admin, tenant, era).checkSequel();
                }
                String newId = admin.get(tenant + "/resolve?identifier=cookie:old3")
                        .ok()
                        .get("profile_id")
                        .toString();
                assertThat(answers.get(tenant + "/changes?limit=10000").toString())
                        .doesNotContain(newId);
            }
        }
    }

    @Test
    void oneDiskOfAnEarlierReleaseKeepsAllThatItHoldsWhenTheLossIsAccepted() throws IOException {
        Path directory = unpack(SaveDirectory.ARCHIVES.resolve("0.3.0.zip"));
        for (String lost : List.of("node-1", "node-2")) {
            Files.move(directory.resolve(lost), directory.resolve("lost-" + lost));
            Files.createDirectory(directory.resolve(lost));
        }
        try (var cluster = new TestCluster(directory, NodeSettings.defaults(), 0)) {
            TestClient admin = cluster.admin();
            TestCluster.await(() -> {
                admin.post("/v1/cluster/accept-loss", "{gone: ['node-1', 'node-2']}");
                var view = admin.get("/v1/cluster");
                return view.status() == 200
                        && view.ok().get("shards").valueStream().allMatch(shard -> shard.hasNonNull("leader"))
                        && SaveDirectory.TENANTS.stream()
                                .allMatch(tenant -> admin.get(tenant + "/held").status() == 200);
            });

            for (String tenant : SaveDirectory.TENANTS) {
                new Story(admin, tenant, Story.ERAS.getLast()).checkProfiles();
            }
        }
    }

    @Test
    void aNodeStartedOnAnotherClustersOldDataIsTurnedAwayAndTheRestServe() throws IOException {
        Path directory = unpack(archives().getFirst());
        var restored = new TestCluster(directory, NodeSettings.defaults());
        // Nodes are ready before the restore has ended, and losing a disk then is losing a second one.
        restored.adminOfEachNode()
                .forEach(node -> TestCluster.await(
                        () -> node.get("/readyz?caught_up=true").status() == 200));
        restored.stop();
        Path other = unpack(archives().get(1));
        NodeProcess.markRestored(other.resolve("node-2"), null);
        Files.move(directory.resolve("node-2"), directory.resolve("replaced"));
        Files.move(other, directory.resolve("other"));
        Files.move(directory.resolve("other/node-2"), directory.resolve("node-2"));

        try (var cluster = new TestCluster(directory, NodeSettings.defaults(), 2)) {
            TestClient admin = cluster.admin();
            TestCluster.await(() ->
                    admin.get("/v1/cluster").body().matches("(?s).*node-2 at \\S+ has the data of another cluster.*"));

            new Story(admin, SaveDirectory.SPREAD, Story.ERAS.getFirst()).checkProfiles();
            admin.post(SaveDirectory.WHOLE + "/events", "[{ts:1, identifiers:['login:later','cookie:later']}]")
                    .ok();
            cluster.adminOfEachNode().get(2).get("/readyz").fails(503, "unavailable");
        }
    }

    static void checkKeys(TestCluster cluster, JsonNode facts) {
        assertThat(List.of(facts.get("keys").size(), facts.get("revoked_keys").size()))
                .containsExactly(6, 2);
        facts.get("keys")
                .forEachEntry((key, scope) -> assertThat(
                                cluster.client(key).get("/v1/key").ok().get("scope"))
                        .isEqualTo(scope));
        facts.get("revoked_keys")
                .forEach(key -> cluster.client(key.asText()).get("/v1/key").fails(401, "unauthorized"));
    }

    static Path unpack(Path archive) throws IOException {
        Path directory = Files.createTempDirectory("idgraph-saved");
        unzip(archive, directory);
        for (String node : List.of("node-0", "node-1", "node-2")) {
            NodeProcess.markRestored(directory.resolve(node), new RestoreMark("saved", true, 0));
        }
        return directory;
    }

    static void unzip(Path archive, Path directory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> packed = Files.walk(zip.getPath("/"))) {
            for (Path file : packed.filter(Files::isRegularFile).toList()) {
                Path target = directory.resolve(file.toString().substring(1));
                Files.createDirectories(target.getParent());
                Files.copy(file, target);
            }
        }
    }
}
