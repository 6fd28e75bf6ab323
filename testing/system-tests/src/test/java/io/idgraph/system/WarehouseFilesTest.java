package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Profile;
import io.idgraph.client.Quota;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class WarehouseFilesTest {
    @TempDir
    Path folder;

    @Test
    void eachRowOfAFolderReachesOnlyItsTenant() throws IOException {
        Tenant au = SharedCluster.newTenant("wh-au", Map.of("phone_region", "AU"));
        Tenant us = SharedCluster.newTenant("wh-us", Map.of("phone_region", "US"));
        write("part-0.csv.gz", "Brand,login,phone\nwh-us,7,4155552671\nwh-au,7,412345678\n");
        write("day=2/part-1.csv", "login,phone,brand\n8,,\n9,,wh-none\n10,,WH-AU\n");
        write("part-2.csv.gz", "");
        for (String other : List.of(
                "_SUCCESS",
                ".part-0.csv.gz.crc",
                "_temporary/0/part-0.csv",
                "manifest",
                "~$part-1.xlsx",
                "desktop.ini",
                "Thumbs.db")) {
            write(other, "brand,login,phone\nwh-us,stray,\n");
        }

        for (Run run : List.of(
                importing("--tenant-from=column:brand", "--dry-run"), importing("--tenant-from=column:brand"))) {
            assertThat(run.exitCode()).isEqualTo(Exit.REFUSED);
            assertThat(run.err())
                    .contains("day=2/part-1.csv, line 2", "names no tenant", "tenant create wh-none", "\"WH-AU\"");
        }
        assertThat(identifiersOf(au)).containsExactlyInAnyOrder("login:7", "phone:+61412345678");
        assertThat(identifiersOf(us)).containsExactlyInAnyOrder("login:7", "phone:+14155552671");
    }

    @Test
    void aPartitionsFolderCountsAsAColumn() throws IOException {
        Tenant a = SharedCluster.newTenant("hive-a", Map.of());
        Tenant b = SharedCluster.newTenant("hive-b", Map.of());
        write("tenant=hive-a/part-0.csv", "login,cookie\n7,a\n");
        write("tenant=hive-b/part-0.csv", "login,cookie\n7,b\n");

        assertThat(importing("-t", "hive-a").err()).contains("names the tenant \"hive-b\"");
        importing("--tenant-from=column:tenant").succeeded();

        assertThat(identifiersOf(a)).containsExactlyInAnyOrder("login:7", "cookie:a");
        assertThat(identifiersOf(b)).containsExactlyInAnyOrder("login:7", "cookie:b");
    }

    @Test
    void aLineThatNamesTwoTenantsReachesNeither() throws IOException {
        Tenant a = SharedCluster.newTenant("two-a", Map.of());
        Tenant b = SharedCluster.newTenant("two-b", Map.of());
        write("events.json", """
                {"context": {"shop": "two-a"}, "ts": 1, "identifiers": ["login:a"]}
                {"context": {"shop": "two-b"}, "ts": 1, "identifiers": ["login:b"]}
                {"context": {"shop": "two-a", "shop": "two-b"}, "ts": 1, "identifiers": ["login:c"]}
                {"context": {"shop": "two-a"}, "tenant": "two-b", "ts": 1, "identifiers": ["login:d"]}
                {"ts": 1, "identifiers": ["login:e"]}
                """);

        assertThat(importing("--tenant-from=field:context.shop").exitCode()).isEqualTo(Exit.REFUSED);

        assertThat(identifiersOf(a)).containsExactly("login:a");
        assertThat(identifiersOf(b)).containsExactly("login:b");
    }

    @Test
    void aTenantThatWaitsForItsQuotaLosesNothing() throws IOException {
        Tenant slow = SharedCluster.newTenant("wait-0", Map.of());
        Tenant fast = SharedCluster.newTenant("wait-1", Map.of());
        slow.setQuota(new Quota(500L, null, null));
        var lines = new StringBuilder();
        for (int i = 0; i < 4_000; i++) {
            lines.append("{\"tenant\":\"wait-" + i % 2 + "\",\"ts\":1,\"identifiers\":[\"login:u" + i + "\"]}\n");
        }
        write("events.json.gz", lines.toString());

        importing("--tenant-from=field").succeeded();

        assertThat(identifiersOf(slow)).hasSize(2_000);
        assertThat(identifiersOf(fast)).hasSize(2_000);
    }

    @Test
    @Tag("long")
    void aFullTenantStopsNoOtherAndGetsItsRowsNextTime() throws IOException {
        Tenant full = SharedCluster.newTenant("no-room", Map.of());
        Tenant free = SharedCluster.newTenant("has-room", Map.of());
        full.setQuota(new Quota(null, null, 0L));
        write("part-0.csv", "tenant,login\n" + "no-room,ann\n".repeat(31_000) + "has-room,bob\nno-room,cy\n");

        Run run = importing("--tenant-from=column:tenant");

        assertThat(run.exitCode()).isEqualTo(Exit.FAILED);
        assertThat(run.err()).contains("no-room: its last 31,001 rows may not have been saved");
        assertThat(identifiersOf(free)).containsExactly("login:bob");

        full.setQuota(Quota.NONE);
        importing("--tenant-from=column:tenant").succeeded();
        assertThat(identifiersOf(full)).containsExactlyInAnyOrder("login:ann", "login:cy");
    }

    @Test
    void sendsNothingOfAFolderWithAForeignPart() throws IOException {
        Tenant tenant = SharedCluster.newTenant("foreign-part", Map.of());
        assertThat(importing("-t", "foreign-part").err()).contains("no file with data");
        write("part-0", "login,email\n7,a@x.org\n");

        write("part-1", "PAR1\0\0\0\0PAR1");
        assertThat(importing("-t", "foreign-part").err()).contains("cannot read", "part-1 as Parquet");
        write("part-1", "8,b@x.org\n");
        assertThat(importing("-t", "foreign-part").err()).contains("part-1, line 1", "add a header");
        write("part-1", "login,cookie\n8,c\n");
        assertThat(importing("-t", "foreign-part").err()).contains("part-0 and part-1 differ");

        assertThat(identifiersOf(tenant)).isEmpty();
    }

    @Test
    void exportsARowForEachIdentifier() throws IOException {
        Tenant tenant = SharedCluster.newTenant("flat-table", Map.of());
        tenant.send(List.of(Event.link(1, "login:zoë,\"b", "cookie:c1")));
        Profile profile = tenant.resolve("cookie:c1").orElseThrow();
        Path file = folder.resolve("map.csv");

        Run.onSharedCluster("export", "-t", "flat-table", "--format", "csv", "-o", file.toString())
                .succeeded();

        String rest = "," + profile.profileId() + "," + profile.version();
        assertThat(Files.readAllLines(file))
                .hasSize(3)
                .startsWith("identifier,profile_id,version")
                .contains("cookie:c1" + rest, "\"login:zoë,\"\"b\"" + rest);
    }

    private static List<String> identifiersOf(Tenant tenant) {
        List<String> identifiers = new ArrayList<>();
        try (var export = tenant.export()) {
            export.forEach(profile -> identifiers.addAll(profile.identifiers()));
        }
        return identifiers;
    }

    private void write(String name, String content) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        try (OutputStream plain = Files.newOutputStream(file);
                OutputStream out = name.endsWith(".gz") ? new GZIPOutputStream(plain) : plain) {
            out.write(content.getBytes(UTF_8));
        }
    }

    private Run importing(String... options) {
        return Run.onSharedCluster(Stream.concat(Stream.of("import", folder.toString()), Stream.of(options))
                .toArray(String[]::new));
    }
}
