package io.idgraph.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of two people that could as well be one person's. */
@ExtendWith(SharedCluster.class)
class ImportedStrangersTest {
    @TempDir
    Path directory;

    @Test
    void twoSystemsThatNumberTheirCustomersAlikeStayApart() throws IOException {
        assertTwoPeople(
                "alike-numbers", "user_id,email\n17,ines@example.com\n", "customer_id,email\n17,omar@example.org\n");
    }

    @Test
    void soDoColleaguesWhoShareTheirOnlyPhone() throws IOException {
        assertTwoPeople(
                "only-switchboard", "user_id,email,phone\n,ines@example.com,+14155550141\nomar,,+14155550141\n");
    }

    @ParameterizedTest
    @CsvSource({"source, 10", "bu, 300"})
    void soDoTwoSystemsInOneFile(String column, int ofSecond) throws IOException {
        String name = "one-file-" + column;
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        String sheet = IntStream.range(0, 300 + ofSecond)
                .mapToObj(i -> "u%d,person%d@x.org,+1415867%04d,b%d\n".formatted(i % 300, i, i, i / 300))
                .collect(joining("", "user_id,email,phone," + column + "\n", ""));

        Run run = importing(name, sheet).succeeded();

        assertThat(tenant.info().profiles()).isEqualTo(300 + ofSecond);
        assertThat(tenant.resolve("login:u0").orElseThrow().size()).isEqualTo(3);
        assertThat(run.out()).contains("Pairs held as unconfirmed: " + 2 * ofSecond + ".", "--confirmed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "2026-01-31T09:30:00Z"})
    void aChangeOfAddressLinksOnceTheSameFileComesConfirmed(String ts) throws IOException {
        String name = "changed-address-" + ts.length();
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        String sheet =
                "user_id,email,ts\nines,old@x.org,%1$s\nines,new@x.org,%1$s\nines,new@x.org,%1$s\n".formatted(ts);

        assertThat(importing(name, sheet).succeeded().out()).contains("Pairs held as unconfirmed: 1.");
        assertThat(tenant.info().profiles()).isEqualTo(2);

        assertThat(importing(name, sheet, "--confirmed").succeeded().out()).doesNotContain("held");
        assertThat(tenant.info().profiles()).isEqualTo(1);
    }

    @Test
    void jsonEventsConfirmThemselves() throws IOException {
        String name = "confirmed-json";
        Tenant tenant = SharedCluster.newTenant(name, Map.of());

        assertThat(importing(name, "{\"ts\":1,\"identifiers\":[\"login:a\"]}\n", "--confirmed")
                        .err())
                .contains("only for CSV");
        assertThat(tenant.info().identifiers()).isZero();
    }

    /** Why the checks still judge a table that is sent unconfirmed. */
    @Test
    void theRulesAloneWouldGiveAClerkHisCustomersCookies() throws IOException {
        String name = "unconfirmed-clerk";
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        String sheet = IntStream.range(0, 12)
                .mapToObj("clerk,person%1$d@x.org,c%1$d\n"::formatted)
                .collect(joining("", "user_id,email,cookie\n", ""));

        assertThat(importing(name, sheet).err()).contains("seems to name staff");
        assertThat(tenant.info().identifiers()).isZero();

        importing(name, sheet, "--accept=user_id").succeeded();
        assertThat(tenant.resolve("login:clerk").orElseThrow().size()).isEqualTo(14);
    }

    private Run importing(String tenant, String sheet, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("file"), sheet);
        return Run.onSharedCluster(
                Stream.concat(Stream.of("import", file.toString(), "--tenant", tenant), Stream.of(options))
                        .toArray(String[]::new));
    }

    private void assertTwoPeople(String name, String... sheets) throws IOException {
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        for (String sheet : sheets) {
            Path file = Files.writeString(directory.resolve("file"), sheet);
            Run.onSharedCluster("import", file.toString(), "--tenant", name).succeeded();
        }

        assertThat(tenant.info().profiles()).isEqualTo(2);
    }
}
