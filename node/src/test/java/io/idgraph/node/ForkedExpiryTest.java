package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.simulated.Drive;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies from before the archive sweep by their old policy, until {@code backup set} shows them a later one. */
class ForkedExpiryTest extends ColdRestoreFixture {
    private static final long TWENTY_DAYS = Duration.ofDays(20).toMillis();

    ForkedExpiryTest() {
        super(BEFORE_FINALIZE);
    }

    @ParameterizedTest
    @CsvSource({"400, true", "35, false"})
    void aRecoveredTenantExpiresByItsOwnPolicy(int archivedDays, boolean stays) {
        turnArchiveOff();
        archive.store().names().forEach(archive.store()::lose);
        expireCookiesAfter(30);
        cluster.write(
                "n0",
                original,
                TestCluster.link(cluster.world.machine("n0").wallMillis() - TWENTY_DAYS, "login:ada", "cookie:c"));
        cluster.world.runFor(10_000);
        List<Drive.Image> copies = backUp();
        archive.archive();
        expireCookiesAfter(archivedDays);
        cluster.world.runFor(10_000);
        cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(TWENTY_DAYS));
        markAndStart(copies);
        awaitCensus();
        cluster.world.runFor(90_000);
        assertThat(has("shop", "cookie:c")).as("under the old policy").isFalse();

        setArchive(ARCHIVE);
        recover("shop", RecoveryRequest.WITH_LOSS);
        cluster.world.runFor(90_000);

        assertThat(has("shop", "cookie:c")).isEqualTo(stays);
    }

    private void expireCookiesAfter(int days) {
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withExpiry(Map.of("cookie", days))));
    }
}
