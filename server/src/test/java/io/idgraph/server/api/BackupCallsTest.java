package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are refused, and so leave the shared cluster without an archive. */
@ExtendWith(TestCluster.Shared.class)
class BackupCallsTest {
    private final TestCluster cluster;
    private final TestClient admin;

    @TempDir
    private Path directory;

    BackupCallsTest(TestCluster cluster) {
        this.cluster = cluster;
        admin = cluster.admin();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{url: 7}",
                "{url: 'relative'}",
                "{url: 's3://key:hunter2@bucket'}",
                "{url: '%s', keep_seconds: 0}",
                "{url: '%s', keep_seconds: 1.5}",
                "{url: '%s', keep_seconds: '7d'}",
                "{url: '%s', keep_seconds: 99999999999999999999}",
                "{url: '%s', keep: 7}"
            })
    void aMalformedSettingChangesNothing(String body) {
        JsonNode refusal =
                admin.send("PUT", "/v1/backup", body.formatted(directory)).fails(400, "malformed");

        assertThat(refusal.toString()).doesNotContain("hunter2");
        assertThat(directory).isEmptyDirectory();
        assertThat(admin.get("/v1/backup").ok().get("state").asText()).isEqualTo("off");
    }

    @Test
    void aRestoreSpellsAUrlAsTheSettingDoes() {
        String id = admin.send("POST", "/v1/restores", "{url: 'file://%s/', all: true}".formatted(directory))
                .ok()
                .get("id")
                .asText();

        JsonNode ended = Stream.generate(() -> admin.get("/v1/restores/" + id).ok())
                .filter(progress -> progress.get("done").asBoolean())
                .findFirst()
                .orElseThrow();
        assertThat(ended.get("failure").asText()).endsWith(" at " + directory);
    }

    @Test
    void aPlaceThatDoesNotWorkIsRefusedWithTheCause() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));

        JsonNode refusal = admin.send("PUT", "/v1/backup", "{url: 'file://%s/'}".formatted(file))
                .fails(409, "conflict");

        assertThat(refusal.get("message").asText())
                .isEqualTo("the archive " + file + " is unreachable: Not a directory");
    }

    @Test
    void withoutAnArchiveJobsNeedAUrlAndARevocationIsNeitherArchivedNorNot() {
        admin.post("/v1/backup/now", "").fails(404, "not_found");
        admin.post("/v1/backup/verify", "").fails(404, "not_found");

        String tenant = cluster.newTenant("{}");
        String key = admin.post(tenant + "/keys", "{scope: 'read'}")
                .ok()
                .get("key_id")
                .asText();
        assertThat(admin.send("DELETE", tenant + "/keys/" + key, "")
                        .ok()
                        .get("archived")
                        .isNull())
                .isTrue();
    }
}
