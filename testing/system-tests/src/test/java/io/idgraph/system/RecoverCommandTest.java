package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cold backup is restored beside an archive that has more, which sets its spread tenant aside. */
@Tag("long")
class RecoverCommandTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @Test
    void theTenantComesBackFromTheArchiveAndItsRemainsCanBeImported() throws Exception {
        List<String> early;
        List<String> late;
        try (LocalCluster cluster = LocalCluster.onFreePorts(directory.resolve("cluster"), LocalCluster.FOUNDERS)
                .jvmOptions(_ -> SharedCluster.SHORT_LIVED_JVM)
                .keepKeys(true)) {
            cluster.up(LocalCluster.FOUNDERS);
            Tenant shop = cluster.client().tenant("shop");
            shop.put(Map.of("partitions", 3, "alias_types", List.of("legacy")));
            run("backup", "set", directory.resolve("archive").toString()).succeeded();
            sendPeople(shop, 0);
            run("backup", "now").succeeded();
            early = export("shop");
            cluster.down();
            copy(directory.resolve("cluster"), directory.resolve("cold"));
            cluster.up(LocalCluster.FOUNDERS);
            sendPeople(cluster.client().tenant("shop"), 100);
            run("backup", "now").succeeded();
            late = export("shop");
            cluster.down();
            Files.move(directory.resolve("cluster"), directory.resolve("abandoned"));
            Files.move(directory.resolve("cold"), directory.resolve("cluster"));
            cluster.up(LocalCluster.FOUNDERS);
            Tenant restored = cluster.client().tenant("shop");
            assertThatThrownBy(restored::info).hasMessageContaining("set aside");

            run(
                            "export",
                            "-t",
                            "shop",
                            "--remains",
                            directory.resolve("remains").toString())
                    .succeeded();
            assertThat(run("tenant", "recover", "shop", "--discard", "--free-first")
                            .err())
                    .contains("cannot both");
            assertThat(run("tenant", "recover", "shop").succeeded().err()).contains("Recovered up to position");

            assertThat(profilesIn(export("shop"))).containsExactlyInAnyOrderElementsOf(profilesIn(late));
            String cursor =
                    new ObjectMapper().readTree(late.getFirst()).get("cursor").asText();
            restored.send(List.of(Event.link(1, "cookie:later")));
            assertThat(restored.changes(cursor, Duration.ZERO).changes()).hasSize(1);
            assertThat(run("changes", "-t", "shop", "--after", cursor)
                            .succeeded()
                            .out())
                    .hasLineCount(1);

            run("tenant", "create", "reloaded", "--alias-types", "legacy").succeeded();
            run("import", "-t", "reloaded", directory.resolve("remains").toString())
                    .succeeded();
            assertThat(membersIn(export("reloaded"))).containsExactlyInAnyOrderElementsOf(membersIn(early));
        }
    }

    private static void sendPeople(Tenant tenant, int first) {
        tenant.send(IntStream.range(first, first + 100)
                .boxed()
                .flatMap(i -> Stream.of(
                        Event.link(1, "login:u" + i, "email:u" + i + "@example.org"),
                        Event.link(1, "login:u" + i, "cookie:c" + i),
                        Event.link(1, "login:u" + i, "legacy:b" + i),
                        Event.link(2, "cookie:c" + i, "legacy:b" + i),
                        Event.link(1, "login:u" + i, "cookie:sold" + i),
                        Event.unlink("u" + i, "login:u" + i, "cookie:sold" + i).at(2)))
                .toList());
    }

    private List<String> export(String tenant) throws IOException {
        Path file = directory.resolve("export.jsonl");
        run("export", "-t", tenant, "-o", file.toString()).succeeded();
        return Files.readAllLines(file);
    }

    private static List<String> profilesIn(List<String> export) {
        return export.subList(1, export.size());
    }

    private static List<Set<JsonNode>> membersIn(List<String> export) throws IOException {
        List<Set<JsonNode>> members = new ArrayList<>();
        for (String profile : profilesIn(export)) {
            members.add(new ObjectMapper()
                    .readTree(profile)
                    .get("identifiers")
                    .valueStream()
                    .collect(Collectors.toSet()));
        }
        return members;
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private Run run(String... arguments) {
        return Run.of(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory.resolve("cluster")))
                .toArray(String[]::new));
    }
}
