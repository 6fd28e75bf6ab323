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
import org.junitpioneer.jupiter.ExpectedToFail;

@ExtendWith(SharedCluster.class)
class ImportAgainTest {
    @Test
    @ExpectedToFail(value = "the first run might as well have stopped early", withExceptions = AssertionError.class)
    void addsNoOfficeNumberThatWasLeftOutWhileItsRowWasHeld(@TempDir Path directory)
            throws IOException, InterruptedException {
        Tenant tenant = SharedCluster.newTenant("freed-row", Map.of());
        Path file = Files.writeString(
                directory.resolve("file"), "login,email,phone,mobile\nbob,bob@x.org,,\nann,bob@x.org,+14155552000,\n");
        Run.onSharedCluster("import", file.toString(), "--tenant", "freed-row").succeeded();
        tenant.send(List.of(Event.unlink("u", "login:bob", "email:bob@x.org")));
        awaitRepair(tenant);
        long identifiers = tenant.info().identifiers();

        Run.onSharedCluster("import", file.toString(), "--tenant", "freed-row").succeeded();

        assertThat(tenant.info().identifiers()).isEqualTo(identifiers);
    }

    /** Until then Ann's row is still held. A timeout is no AssertionError, which would pass for the expected failure. */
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
