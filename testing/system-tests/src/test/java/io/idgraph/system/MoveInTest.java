package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
class MoveInTest {
    private static final String TABLE = """
            profile_id,type,value
            B1,user_id,ann
            B2,anonymous_id,c2
            B3,user_id,bob
            B4,email,dee@example.com
            B3,user_id,cy
            B4,email,dee@example.org
            B1,email,ann@example.com
            B5,email,Ann@Example.com
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oldIdsResolveAndTheReportSaysWhatDiffers(int partitions) throws IOException {
        String name = "move-in-" + partitions;
        Tenant tenant = SharedCluster.newTenant(name, Map.of("partitions", partitions));
        Path report = folder.resolve("report.csv");
        assertThat(importing(TABLE, "-t", name, "--alias=legacy").err()).contains("--alias-types legacy");
        assertThat(tenant.info().identifiers()).isZero();
        Run.onSharedCluster("tenant", "policy", name, "--alias-types", "legacy").succeeded();

        for (int again = 0; again < 2; again++) {
            Run run = importing(TABLE, "-t", name, "--alias=legacy", "--report=" + report);

            assertThat(run.exitCode()).isEqualTo(Exit.REFUSED);
            assertThat(run.out()).contains("1 arrived whole, 1 were split, 2 met another, 1 were left out");
            assertThat(Files.readAllLines(report))
                    .map(line -> line.replaceFirst("^([^,]*,[^,]*),.*", "$1"))
                    .containsExactlyInAnyOrder(
                            "old_profile,outcome", "B1,met_another", "B3,left_out", "B4,split", "B5,met_another");
        }
        tenant.send(List.of(Event.link(1, "login:eve", "cookie:c2")));

        assertThat(tenant.info().aliasTypes()).containsExactly("legacy");
        assertThat(tenant.resolve("login:bob")).isEmpty();
        assertThat(tenant.resolve("legacy:B2").orElseThrow().profileId())
                .isEqualTo(tenant.resolve("login:eve").orElseThrow().profileId());
    }

    @Test
    void eachTenantHasItsOwnGroups() throws IOException {
        Tenant a = SharedCluster.newTenant("groups-a", Map.of());
        Tenant b = SharedCluster.newTenant("groups-b", Map.of());
        String table = "brand,profile_id,type,value\ngroups-a,1,login,ann\ngroups-b,1,login,bob\ngroups-a,1,cookie,c\n";

        assertThat(importing(table, "--tenant-from=column:brand").succeeded().out())
                .contains("2 arrived whole");

        assertThat(a.resolve("login:ann").orElseThrow().size()).isEqualTo(2);
        assertThat(b.resolve("login:bob").orElseThrow().size()).isOne();
    }

    @Test
    void aTenantsLogCanBeImported() throws IOException {
        SharedCluster.newTenant("log-from", Map.of()).send(List.of(Event.link(1, "login:ann", "cookie:c")));
        Tenant copy = SharedCluster.newTenant("log-to", Map.of());
        Path log = Files.writeString(
                folder.resolve("log"),
                Run.onSharedCluster("log", "-t", "log-from").succeeded().out());

        Run run = Run.onSharedCluster("import", log.toString(), "-t", "log-to").succeeded();

        assertThat(run.err()).contains("Skipping the log's policies");
        assertThat(copy.info().identifiers()).isEqualTo(2);
    }

    private Run importing(String table, String... options) throws IOException {
        Path file = Files.writeString(folder.resolve("old.csv"), table);
        return Run.onSharedCluster(Stream.concat(
                        Stream.of(
                                "import",
                                file.toString(),
                                "--group-by=profile_id",
                                "--type-column=type",
                                "--value-column=value"),
                        Stream.of(options))
                .toArray(String[]::new));
    }
}
