package io.idgraph.server.stored;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.node.NodeSettings;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores what each release archived. If this fails, users lose their backups: change the code, never the archive. */
@Tag("long")
class SavedArchiveTest {
    static List<Path> archives() throws IOException {
        try (Stream<Path> archives = Files.list(SaveArchive.ARCHIVES)) {
            return archives.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("archives")
    void restoresWholeAndCarriesOn(Path zip, @TempDir Path saved) throws IOException {
        SavedDirectoryTest.unzip(zip, saved);
        JsonNode facts = TestClient.json(Files.readString(saved.resolve(SaveDirectory.FACTS)));
        Path archive = saved.resolve(SaveArchive.FOLDER);
        try (var cluster = new TestCluster(Files.createTempDirectory("idgraph-restored"), NodeSettings.defaults())) {
            TestClient admin = cluster.admin();
            String verification = "{job: 'verify', url: '%s'}".formatted(archive);
            TestCluster.await(() -> admin.post("/v1/backup/verify", verification)
                    .ok()
                    .get("done")
                    .asBoolean());
            assertThat(admin.post("/v1/backup/verify", verification).ok().get("failures"))
                    .isEmpty();

            restoreAll(admin, archive);

            facts.get("answers").forEachEntry((path, answer) -> {
                // A restored tenant's feeds begin anew.
                if (!path.matches(".*/(log|changes)\\b.*")) {
                    assertThat(Answers.shapedLike(withoutPositions(answer), Answers.ask(admin, path)))
                            .as(path)
                            .isEqualTo(answer);
                }
            });
            SavedDirectoryTest.checkKeys(cluster, facts);
            facts.get(SaveDirectory.FORGETTING)
                    .forEach(tenant -> new ForgettingStory(admin, tenant.asText()).checkSequel());
            MovingInStory.checkSequels(cluster, facts);
            for (String tenant : SaveDirectory.TENANTS) {
                for (String era : Story.ERAS) {
                    new Story(admin, tenant, era).checkProfiles();
                    new Story(admin, tenant, era).checkSequel();
                }
            }
        }
    }

    private static void restoreAll(TestClient admin, Path archive) {
        String id = admin.post("/v1/restores", "{all: true, url: '%s'}".formatted(archive))
                .ok()
                .get("id")
                .asText();
        String progress = "/v1/restores/" + URLEncoder.encode(id, UTF_8);
        TestCluster.await(() -> admin.get(progress).ok().get("done").asBoolean());
        JsonNode end = admin.get(progress).ok();
        assertThat(end.hasNonNull("error")).as("%s", end).isFalse();
    }

    /** They leap in a restore, and the feeds begin at its snapshot. */
    private static JsonNode withoutPositions(JsonNode answer) {
        ((ObjectNode) (answer.isArray() ? answer.get(0) : answer))
                .remove(List.of(
                        "position", "as_of", "cursor", "log_from", "effective_from", "changes_from", "tenant_id"));
        return answer;
    }
}
