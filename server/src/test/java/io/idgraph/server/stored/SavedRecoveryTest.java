package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.node.NodeSettings;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens what the recoveries of 0.4.0 wrote, each for one tenant on four shards. Change the code, never the archive. */
@Tag("long")
class SavedRecoveryTest {
    private static final String TENANT = SaveDirectory.SPREAD;

    /** It lost a slice after the first era. Its log begins with the salvage's statements, and then has the second era. */
    @Test
    void aSalvagedTenantOpensWholeAndCarriesOn() throws IOException {
        Path directory = unpack("0.4.0-salvaged.zip");
        JsonNode answers = answersIn(directory);
        assertThat(answers.get(TENANT + "/log?limit=10000").toString()).contains("salvage-stated:");
        try (var cluster = new TestCluster(directory, NodeSettings.defaults())) {
            assertAnswers(cluster.admin(), answers);

            new Story(cluster.admin(), TENANT, "new").checkProfiles();
            new Story(cluster.admin(), TENANT, "new").checkSequel();
        }
    }

    /** The nodes were stopped when a tenth of its log had been replayed. */
    @Test
    void aTenantInTheMiddleOfItsRecoveryIsRecoveredWhole() throws IOException {
        Path directory = unpack("0.4.0-mid-recovery.zip");
        JsonNode answers = answersIn(directory);
        try (var cluster = new TestCluster(directory, NodeSettings.defaults())) {
            TestClient admin = cluster.admin();
            recover(admin);

            // Its giant line is set, so it comes back from its records, and its feeds begin anew.
            List<String> feeds = answers.propertyStream()
                    .map(Map.Entry::getKey)
                    .filter(path -> path.matches(".*/(log|changes)\\b.*"))
                    .toList();
            assertThat(feeds).hasSize(2).allMatch(path -> admin.get(path).status() == 410);
            assertAnswers(admin, ((ObjectNode) answers).remove(feeds));
            for (String era : Story.ERAS) {
                new Story(admin, TENANT, era).checkProfiles();
                new Story(admin, TENANT, era).checkSequel();
            }
            assertThat(admin.get("/v1/tenants").ok().get("tenants")).hasSize(1);
        }
    }

    @Test
    @ExpectedToFail(
            value = "its log lacks the giant line, and so is not replayed",
            withExceptions = AssertionError.class)
    void itKeepsItsLogAndChangesToo() throws IOException {
        Path directory = unpack("0.4.0-mid-recovery.zip");
        try (var cluster = new TestCluster(directory, NodeSettings.defaults())) {
            recover(cluster.admin());

            assertAnswers(cluster.admin(), answersIn(directory));
        }
    }

    private static void recover(TestClient admin) {
        TestCluster.await(() -> admin.get(TENANT).body().contains("set_aside"));
        TestCluster.await(() -> admin.post(TENANT + "/recover", "{discard: false}")
                .ok()
                .get("done")
                .asBoolean());
    }

    /** The upgrade and a recovery each add a policy to the log, so only the position may differ. */
    private static void assertAnswers(TestClient admin, JsonNode answers) {
        long end = answers.get(TENANT).get("position").asLong();
        answers.forEachEntry((path, saved) -> {
            JsonNode present = Answers.ask(admin, path);
            if (present.get("events") instanceof ArrayNode log) {
                log.removeIf(entry -> entry.get("position").asLong() > end
                        && entry.get("op").asText().equals("policy"));
            }
            assertThat(Answers.shapedLike(withoutPosition(saved), present))
                    .as(path)
                    .isEqualTo(saved);
        });
    }

    private static JsonNode withoutPosition(JsonNode answer) {
        ((ObjectNode) (answer.isArray() ? answer.get(0) : answer)).remove(List.of("position", "as_of"));
        return answer;
    }

    private static Path unpack(String name) throws IOException {
        return SavedDirectoryTest.unpack(
                SaveDirectory.ARCHIVES.resolve("recoveries").resolve(name));
    }

    private static JsonNode answersIn(Path directory) throws IOException {
        return TestClient.json(Files.readString(directory.resolve(SaveDirectory.FACTS)))
                .get("answers");
    }
}
