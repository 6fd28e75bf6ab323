package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cluster's problems and the status of backups must tell the same story. */
class ArchiveOutageEndsTest extends BackupFixture {
    private final TenantEntry tenant = cluster.put("t", 1);

    @BeforeEach
    void catchUp() {
        set(Duration.ofDays(7));
        write(tenant, 3);
        cluster.world.runFor(20_000);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void noProblemIsListedOnceBackupsHaveCaughtUp(boolean isUnmounted, boolean isIdle) {
        store.setUnreachable(!isUnmounted);
        store.setMounted(!isUnmounted);
        // Nothing repeats the write of a snapshot that was asked for.
        assertThat(now("t", null).failures()).isNotEmpty();
        write(tenant, isIdle ? 0 : 3);
        cluster.world.runFor(12_000);
        assertThat(problems()).isNotEmpty();

        store.setUnreachable(false);
        store.setMounted(true);
        eventually(() -> hasCaughtUp(status()));
        cluster.world.runFor(3_000);

        assertThat(problems()).isEmpty();
    }

    @Test
    void anArchiveThatCanOnlyBeReadStaysListed() {
        store.refuse(_ -> true);
        write(tenant, 3);
        awaitProblem("archive_full");

        for (int second = 0; second < 120; second++) {
            cluster.world.runFor(1_000);
            assertThat(problems()).map(Problem::kind).contains("archive_full");
        }
    }

    private static boolean hasCaughtUp(BackupStatus status) {
        return status.areKeysArchived()
                && status.tenants().stream()
                        .allMatch(tenant -> tenant.error() == null
                                && tenant.position() != null
                                && tenant.position().equals(tenant.archivedTo()));
    }
}
