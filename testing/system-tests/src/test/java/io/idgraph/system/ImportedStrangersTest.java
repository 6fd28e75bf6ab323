package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files of two people that could as well be one person's. */
@ExtendWith(SharedCluster.class)
class ImportedStrangersTest {
    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "a few such rows could as well be changes of address",
            withExceptions = AssertionError.class)
    void twoSystemsThatNumberTheirCustomersAlikeStayApart() throws IOException {
        assertTwoPeople(
                "alike-numbers", "user_id,email\n17,ines@example.com\n", "customer_id,email\n17,omar@example.org\n");
    }

    @Test
    @ExpectedToFail(
            value = "these rows could as well be a customer and her own call",
            withExceptions = AssertionError.class)
    void soDoColleaguesWhoShareTheirOnlyPhone() throws IOException {
        assertTwoPeople(
                "only-switchboard", "user_id,email,phone\n,ines@example.com,+14155550141\nomar,,+14155550141\n");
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
