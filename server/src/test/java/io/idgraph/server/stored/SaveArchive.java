package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.node.NodeSettings;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes this release's backup archive for {@link SavedArchiveTest}. It runs only when named. */
class SaveArchive {
    static final Path ARCHIVES = Path.of("src/test/saved-archives");
    static final String FOLDER = "archive";

    private static final long REPAIR_MILLIS = 2_000;

    private final ObjectNode facts = JsonNodeFactory.instance.objectNode();

    @TempDir
    Path directory;

    @TempDir
    Path saved;

    /** The first era is in the snapshots, and the second only in the log. */
    @Test
    void save() throws IOException, InterruptedException {
        Path zip = ARCHIVES.resolve(System.getProperty("release", "unnamed") + ".zip");
        assertThat(zip).as("a released archive is never written again").doesNotExist();
        var cluster = new TestCluster(directory, NodeSettings.defaults());
        try {
            TestClient admin = cluster.admin();
            SaveDirectory.TENANTS.forEach(
                    tenant -> admin.send("PUT", tenant, Story.POLICY).ok());
            admin.send("PUT", SaveDirectory.SPREAD, "{partitions: 4}").ok();
            tell(cluster, Story.ERAS.getFirst());
            admin.send("PUT", "/v1/backup", "{url: '%s'}".formatted(Files.createDirectory(saved.resolve(FOLDER))))
                    .ok();
            awaitArchived(admin);
            tell(cluster, Story.ERAS.getLast());
            awaitArchived(admin);
            facts.set("level", admin.get("/v1/cluster").ok().get("level"));
            facts.set("answers", Answers.of(admin, SaveDirectory.TENANTS, Story.ERAS));
        } finally {
            cluster.stop();
        }
        Files.writeString(saved.resolve(SaveDirectory.FACTS), facts.toString());
        pack(zip);
    }

    private void tell(TestCluster cluster, String era) throws InterruptedException {
        TestClient admin = cluster.admin();
        SaveDirectory.TENANTS.forEach(tenant -> new Story(admin, tenant, era).tell());
        ForgettingStory.tellInNewTenants(admin, era).forEach(facts.withArray(SaveDirectory.FORGETTING)::add);
        MovingInStory.tellInNewTenants(cluster, era, facts);
        for (String scope : List.of("read", "write", "admin")) {
            facts.withObject("keys").put(cluster.newKey(SaveDirectory.WHOLE, scope), scope);
        }
        JsonNode revoked =
                admin.post(SaveDirectory.WHOLE + "/keys", "{scope: 'read'}").ok();
        admin.send(
                        "DELETE",
                        SaveDirectory.WHOLE + "/keys/" + revoked.get("key_id").asText(),
                        "{}")
                .ok();
        facts.withArray("revoked_keys").add(revoked.get("key"));
        Thread.sleep(REPAIR_MILLIS);
    }

    private static void awaitArchived(TestClient admin) {
        TestCluster.await(() -> {
            JsonNode status = admin.get("/v1/backup").ok();
            return status.get("keys_archived").asBoolean()
                    && status.get("tenants")
                            .valueStream()
                            .allMatch(tenant -> tenant.hasNonNull("position")
                                    && tenant.get("position").equals(tenant.get("archived_to"))
                                    && tenant.get("position").equals(tenant.get("removals_archived_to")));
        });
    }

    private void pack(Path target) throws IOException {
        Files.createDirectories(ARCHIVES);
        try (FileSystem zip = FileSystems.newFileSystem(target, Map.of("create", true));
                Stream<Path> all = Files.walk(saved)) {
            for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
                Path packed = zip.getPath("/" + saved.relativize(file));
                Files.createDirectories(packed.getParent());
                Files.copy(file, packed);
            }
        }
    }
}
