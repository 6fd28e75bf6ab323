package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every node is killed at one moment after another of a recovery, which is then asked for again. */
@Tag("long")
class InterruptedRecoveryTest {
    private static final long MILLIS_MAX = 8_000;

    @ParameterizedTest
    @CsvSource({"false, false, false", "false, true, true", "true, false, false"})
    void theSecondRunEndsAsTheFirstWould(boolean discards, boolean acceptsLoss, boolean freesFirst) {
        int interrupted = 0;
        for (long millis = 5; millis < MILLIS_MAX; millis = millis * 3 / 2) {
            interrupted +=
                    new Story().killAfter(millis, new RecoveryRequest(discards, acceptsLoss, freesFirst, null)) ? 1 : 0;
        }
        assertThat(interrupted).isGreaterThan(3);
    }

    private static final class Story extends ColdRestoreFixture {
        /** Says whether the first run was cut short. */
        boolean killAfter(long millis, RecoveryRequest request) {
            archiveLink("login:eve");
            archiveErasureOfAda();
            restoreBackup();
            Futures.detach(cluster.service("n1").recover(original, request));
            cluster.world.runFor(millis);
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
            cluster.world.runFor(2_000);

            boolean isCutShort = archive.find("shop").id() == original.id();
            if (isCutShort) {
                recover("shop", request);
            }

            write(archive.find("shop"), "login:ada");
            assertThat(List.of(has("shop", "login:eve"), has("shop", "login:ada")))
                    .as("killed after %d ms", millis)
                    .containsExactly(!request.discards(), false);
            cluster.world.runFor(15_000);
            assertThat(archive.tenantsInMemory())
                    .isSubsetOf(archive.find("shop").id());
            return isCutShort;
        }
    }
}
