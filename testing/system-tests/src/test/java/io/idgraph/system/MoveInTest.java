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
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    void groupsThatCannotBeOnePersonAreLeftOut() throws IOException {
        Tenant tenant =
                SharedCluster.newTenant("catch-all", Map.of("max_profile_size", 3, "limits", Map.of("email", 1)));
        String table = """
                profile_id,type,value
                UNMATCHED,email,ann@example.com
                UNMATCHED,cookie,c1
                B1,email,bob@example.com
                B1,email,cy@example.com
                B1,cookie,c2
                B2,email,dee@example.com
                B2,cookie,c3
                B2,cookie,c4
                B2,cookie,c5
                B3,email,eve@example.com
                B3,cookie,c6
                """;

        Run run = importing(table, "-t", "catch-all");

        assertThat(run.exitCode()).isEqualTo(Exit.REFUSED);
        assertThat(run.out()).contains("1 arrived whole, 0 were split, 0 met another, 3 were left out");
        assertThat(tenant.info().identifiers()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "each group is judged against the tenant as it was", withExceptions = AssertionError.class)
    void twoGroupsWithOneNewDeviceDoNotGoAroundARetraction() throws IOException {
        Tenant tenant = SharedCluster.newTenant("around", Map.of());
        tenant.send(List.of(Event.link(1, "login:ann", "cookie:bobs"), Event.unlink("1", "login:ann", "cookie:bobs")));

        importing("""
                profile_id,type,value,ts
                B1,user_id,ann,1700000000000
                B1,device,k77,1700000000000
                B2,cookie,bobs,1700000000000
                B2,device,k77,1700000000000
                """, "-t", "around");

        assertThat(tenant.resolve("cookie:bobs").orElseThrow().profileId())
                .isNotEqualTo(tenant.resolve("login:ann").orElseThrow().profileId());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aCutOverUndoesNoErasureRetractionOrHold(int partitions) throws IOException {
        String name = "cut-over-" + partitions;
        Tenant tenant =
                SharedCluster.newTenant(name, Map.of("partitions", partitions, "alias_types", List.of("legacy")));
        long erasedAt = System.currentTimeMillis();
        String table = """
                profile_id,type,value,ts
                B1,user_id,ann,1700000000000
                B1,cookie,anns,%1$d
                B2,user_id,bob,%1$d
                B2,cookie,strangers,%1$d
                B3,user_id,cy,%1$d
                B3,cookie,held,%1$d
                B4,cookie,dees,%1$d
                """;
        importing(table.formatted(1700000000000L), "-t", name, "--alias=legacy").succeeded();
        long later = erasedAt + 3_600_000;
        tenant.send(List.of(
                Event.erase("1", "login:ann"),
                Event.erase("2", "cookie:dees"),
                Event.unlink("3", "login:bob", "cookie:strangers"),
                new Event("hold", "4", null, List.of("login:cy", "cookie:held")),
                Event.link(later, "cookie:anns"),
                Event.link(later, "cookie:strangers", "device:strangers"),
                Event.link(later, "cookie:bobs")));
        String more = "B2,device,strangers,%1$d\nB2,cookie,bobs,%1$d\nB2,cookie,new,%1$d\n";

        importing((table + more).formatted(later), "-t", name, "--alias=legacy", "--confirmed")
                .succeeded();

        assertThat(tenant.resolveAll(List.of("login:ann", "legacy:B1", "legacy:B4"), false))
                .allMatch(Optional::isEmpty);
        assertThat(membersOf(tenant, "login:bob"))
                .containsExactlyInAnyOrder("login:bob", "legacy:B2", "cookie:bobs", "cookie:new");
        assertThat(membersOf(tenant, "login:cy")).containsExactlyInAnyOrder("login:cy", "legacy:B3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1700000000000"})
    void importingAgainCanConfirmASecondEmail(String ts) throws IOException {
        String name = "confirm-group" + ts;
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        String table = "profile_id,type,value,ts\nB1,email,a@x.org,%1$s\nB1,email,b@x.org,%1$s\n".formatted(ts);
        importing(table, "-t", name).succeeded();
        assertThat(membersOf(tenant, "email:a@x.org")).hasSize(1);

        importing(table, "-t", name, "--confirmed").succeeded();

        assertThat(membersOf(tenant, "email:a@x.org")).hasSize(2);
    }

    @Test
    @ExpectedToFail(value = "any time that passes the horizon passes the floor", withExceptions = AssertionError.class)
    void anAliasThatWasErasedBeforeItsAnchorsHorizonStaysErased() throws IOException {
        Tenant tenant = SharedCluster.newTenant("old-erasure", Map.of("alias_types", List.of("legacy")));
        long old = 1700000000000L;
        long now = System.currentTimeMillis();
        tenant.send(List.of(
                Event.link(old, "cookie:c", "legacy:B1"),
                Event.erase("1", "cookie:c").at(old + 1),
                Event.link(now, "cookie:c")));
        tenant.expireAfter("cookie", 30, false);

        importing("profile_id,type,value,ts\nB1,cookie,c," + now + "\n", "-t", "old-erasure", "--alias=legacy");

        assertThat(tenant.resolve("legacy:B1")).isEmpty();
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

    private static List<String> membersOf(Tenant tenant, String identifier) {
        return tenant.resolveAll(List.of(identifier), true)
                .getFirst()
                .orElseThrow()
                .identifiers();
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
