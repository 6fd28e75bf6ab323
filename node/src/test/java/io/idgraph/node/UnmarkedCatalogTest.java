package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk goes back unmarked, and only the archive has a later change of the catalog. */
class UnmarkedCatalogTest extends LossFixture {
    private static final String LATER_ARCHIVE = "/later";
    private static final KeyHash REVOKED = KeyHash.of("a revoked key");
    private static final KeyHash KEPT = KeyHash.of("a kept key");

    private final TenantEntry tenant = tenantWithHistory(1);
    private final List<Drive.Image> snapshots;

    UnmarkedCatalogTest() {
        List.of(REVOKED, KEPT).forEach(this::createKey);
        setArchive();
        cluster.world.runFor(30_000);
        snapshots = backUp();
    }

    @Test
    void keysAreAsTheArchiveHasThem() {
        KeyHash later = KeyHash.of("a later key");
        createKey(later);
        revoke();

        goBack();

        assertAnswer(REVOKED, Failure.NOT_FOUND);
        assertAnswer(KEPT, null);
        assertAnswer(later, null);
        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
    }

    @Test
    void aSecondPowerLossHidesNoRevocationAndCostsNoWrite() {
        revoke();

        goBackBesideASilentArchive(() -> {
            write(tenant, "cookie:since");
            rebootOn(backUp());
        });

        assertAnswer(REVOKED, Failure.NOT_FOUND);
        assertThat(idOf(tenant, "cookie:since")).isNotNull();
    }

    @Test
    void aDeletedTenantDoesNotServe() {
        cluster.call("n0", service -> service.deleteTenant("t"));

        goBack();

        assertSetAside();
        assertAnswer(KEPT, Failure.NOT_FOUND);
        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT)).hasMessageContaining("deletion");
    }

    @Test
    void aLaterTenantCanBeRestoredAndArchivingBeginsAgain() {
        write(cluster.put("later", 1), "cookie:later");
        goBack();

        TenantEntry restored = new RestoreFixture(cluster).restore(RestoreFixture.one("later", "later", 0));
        setArchive();
        cluster.world.runFor(30_000);

        assertThat(idOf(restored, "cookie:later")).isNotNull();
        assertThat(setting().writes()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterArchiveCounts(boolean writesMeanwhile) {
        await(cluster.node("n0").backups().set(LATER_ARCHIVE, OptionalLong.empty(), TimeLimit.NONE));
        write(tenant, "cookie:later");
        revoke();

        goBackBesideASilentArchive(() -> {
            if (writesMeanwhile) {
                write(tenant, "cookie:since");
            }
        });

        assertAnswer(REVOKED, Failure.NOT_FOUND);
        assertAnswer(KEPT, null);
        assertSetAside();
        cluster.recover(
                tenant,
                writesMeanwhile ? RecoveryRequest.WITH_LOSS.acceptingLostErasures() : RecoveryRequest.WITH_LOSS);
        assertThat(idOf(cluster.call("n1", service -> service.tenant("t")), "cookie:later"))
                .isNotNull();
    }

    @Test
    void afterBackupOffKeysAndTenantsWaitForTheOperator() {
        await(cluster.node("n0").backups().turnOff(TimeLimit.NONE));
        revoke();

        goBack();

        assertAnswer(REVOKED, Failure.UNAVAILABLE);
        assertSetAside();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 50, 100, 200, 400, 5_000})
    void aPowerLossDuringBackupSetIsNoRollback(int millis) {
        revoke();
        var _ = cluster.node("n0").backups().set(LATER_ARCHIVE, OptionalLong.empty(), TimeLimit.NONE);
        cluster.world.runFor(millis);

        rebootOn(backUp());
        cluster.world.runFor(30_000);

        assertThat(setting().writes()).isTrue();
        assertAnswer(KEPT, null);
        write(tenant, "cookie:since");
    }

    private void goBack() {
        cluster.world.runFor(30_000);
        rebootOn(snapshots);
        cluster.world.runFor(30_000);
    }

    private void goBackBesideASilentArchive(Runnable meanwhile) {
        cluster.world.runFor(30_000);
        cluster.world.store(ARCHIVE).setUnreachable(true);
        rebootOn(snapshots);
        vouchForAll();
        meanwhile.run();
        cluster.world.store(ARCHIVE).setUnreachable(false);
        cluster.world.runFor(90_000);
    }

    private BackupSetting setting() {
        return await(cluster.node("n0").backups().status(TimeLimit.NONE)).setting();
    }

    private void createKey(KeyHash key) {
        await(cluster.administration("n0").createKey("t", key, KeyScope.READ, ""));
    }

    private void revoke() {
        await(cluster.administration("n0").revokeKey("t", REVOKED.id()));
    }

    private void assertSetAside() {
        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isEqualTo(Failure.SET_ASIDE);
    }

    private void assertAnswer(KeyHash key, Failure expected) {
        assertThat(cluster.failureOf("n1", _ -> cluster.administration("n1").key(key)))
                .isEqualTo(expected);
    }

    private <T> T await(CompletableFuture<T> call) {
        return cluster.world.await(call, CALL_MILLIS);
    }
}
