package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class ImportAgainTest {
    @Test
    void addsNothingThoughARowThatWasHeldIsFreeByThen(@TempDir Path directory)
            throws IOException, InterruptedException {
        Tenant tenant = SharedCluster.newTenant("freed-row", Map.of());
        Path file = Files.writeString(
                directory.resolve("file"), "login,email,phone,mobile\nbob,bob@x.org,,\nann,bob@x.org,+14155552000,\n");
        Run.onSharedCluster("import", file.toString(), "--tenant", "freed-row", "--column", "phone=phone")
                .succeeded();
        tenant.send(List.of(Event.unlink("u", "login:bob", "email:bob@x.org")));
        awaitRepair(tenant);
        long identifiers = tenant.info().identifiers();

        Run.onSharedCluster("import", file.toString(), "--tenant", "freed-row", "--column", "phone=phone")
                .succeeded();

        assertThat(tenant.info().identifiers()).isEqualTo(identifiers);
    }

    @Test
    void aPhoneOfTwoLoginsJoinsNoGuest(@TempDir Path directory) throws IOException {
        Tenant tenant = SharedCluster.newTenant("shared-phone", Map.of("phone_region", "US"));
        Path file = Files.writeString(
                directory.resolve("file"),
                "user_id,email,phone\nomar,,+14155552671\npia,,(415) 555-2671\n,ines@acme.org,415 555 2671\n");

        for (int again = 0; again < 2; again++) {
            Run.onSharedCluster("import", file.toString(), "--tenant", "shared-phone")
                    .succeeded();

            assertThat(tenant.info().profiles()).isEqualTo(3);
        }
    }

    /** Until then Ann's row is still held.  */
    private static void awaitRepair(Tenant tenant) throws InterruptedException {
        long end = System.nanoTime() + Duration.ofSeconds(60).toNanos();
        while (tenant.resolve("login:ann").orElseThrow().size() == 1) {
            if (System.nanoTime() - end > 0) {
                throw new IllegalStateException("repair did not give Ann her email");
            }
            Thread.sleep(20);
        }
    }
}
