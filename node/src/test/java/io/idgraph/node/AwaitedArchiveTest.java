package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a power loss, which may as well be a rollback, keys and tenants wait until the archive has told which. */
class AwaitedArchiveTest extends LossFixture {
    private static final KeyHash KEY = KeyHash.of("a key");

    private TenantEntry tenant;

    private void begin(int partitions) {
        tenant = tenantWithHistory(partitions);
        cluster.call("n0", _ -> cluster.administration("n0").createKey("t", KEY, KeyScope.READ, ""));
        setArchive();
        cluster.world.runFor(30_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void withAWorkingArchiveTheyAreBackWithinSeconds(int partitions) {
        begin(partitions);
        write(tenant, "cookie:last");
        long lostAt = cluster.world.millis();

        losePower();

        assertThat(cluster.world.runUntil(() -> cluster.administration("n1").cachedKey(KEY) != null, 5_000))
                .isTrue();
        write(tenant, "cookie:since");
        assertThat(cluster.world.millis() - lostAt).isLessThan(5_000);
        assertThat(idOf(tenant, "cookie:last")).isNotNull();
        cluster.world.runFor(10_000);
        assertThat(problems()).isEqualTo("[]");
    }

    @Test
    void aRestartOrOneRebootNeedsNoArchive() {
        begin(1);
        silenceArchive(true);

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.machine("n1").losePower();
        cluster.startStopped();
        cluster.world.runFor(2_000);

        assertServes();
    }

    @Test
    void theyWaitForASilentOneThroughRestartsAndGoOnWhenItAnswers() {
        beginWaiting();
        assertThat(problems())
                .contains("archive_awaited", "keys get 503", "shard " + tenant.home(), "idgraph vouch n0 n1 n2");

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        assertWaits();

        silenceArchive(false);
        cluster.world.runFor(3_000);
        assertServes();
    }

    @Test
    void aWordForMostDisksEndsTheWaitUntilTheNextPowerLoss() {
        beginWaiting();

        vouch("n0");
        assertWaits();

        vouch("n0", "n1", "n2");
        assertServes();
        assertThat(problems()).doesNotContain("archive_awaited");

        losePower();
        assertWaits();
    }

    @Test
    void soDoesGivingTheArchiveUp() {
        beginWaiting();

        cluster.call("n0", _ -> cluster.node("n0").backups().turnOff(true, TimeLimit.NONE));
        cluster.world.runFor(2_000);

        assertServes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noKeyThatTheSnapshotsPredateTheRevocationOfWorksForAMoment(boolean isSilent) {
        begin(1);
        List<Drive.Image> snapshots = backUp();
        cluster.call("n0", _ -> cluster.administration("n0").revokeKey("t", KEY.id()));
        cluster.world.runFor(10_000);
        silenceArchive(isSilent);
        cluster.world.store(ARCHIVE).setDelayMillisMax(500);

        goBackWithoutWaiting(snapshots);

        assertThat(cluster.world.runUntil(
                        () -> cluster.nodeMachines().stream()
                                .anyMatch(machine ->
                                        cluster.administration(machine.name()).cachedKey(KEY) != null),
                        30_000))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutTheControlGroupAShardServesOnlyIfTheArchiveHasNoLaterCatalog(boolean hasGoneBack) {
        begin(1);
        List<Drive.Image> snapshots = backUp();
        if (hasGoneBack) {
            cluster.call("n0", service -> service.deleteTenant("t"));
            cluster.world.runFor(10_000);
        }
        cluster.starve(_ -> true, group -> group == ShardEntry.CONTROL_GROUP);

        goBackWithoutWaiting(snapshots);
        cluster.world.runFor(20_000);

        assertThat(cluster.failureOf("n1", service -> service.describe(tenant)))
                .isEqualTo(hasGoneBack ? Failure.UNAVAILABLE : null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHomeThatHasMovedSinceServesOnlyIfItWroteNothingThere(boolean writes) {
        begin(1);
        List<Drive.Image> snapshots = backUp();
        int successor = tenant.home() % 4 + 1;
        cluster.moveHome(tenant, successor, List.of(successor));
        if (writes) {
            write(tenant, "cookie:later");
        }
        cluster.world.runFor(30_000);

        rebootOn(snapshots);

        for (int seconds = 0; writes && seconds < 30; seconds++) {
            assertThat(cluster.failureOf("n1", service -> service.describe(tenant)))
                    .isNotNull();
            cluster.world.runFor(1_000);
        }
        cluster.world.runFor(30_000);
        assertThat(cluster.failureOf("n1", service -> service.describe(tenant)))
                .isEqualTo(writes ? Failure.SET_ASIDE : null);
    }

    /** The shard lists only the end of its log, which must reach back to the snapshots. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 3_000})
    void aLostWriteIsFoundHoweverLongAgoItWas(int minutes) {
        begin(1);
        write(tenant, "cookie:remembered");
        cluster.world.runFor(10_000);
        List<Drive.Image> snapshots = backUp();
        write(tenant, "cookie:later");
        cluster.world.runFor(10_000);
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(minutes * 60_000L));
        cluster.world.store(ARCHIVE).setDelayMillisMax(200);

        rebootOn(snapshots);

        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isEqualTo(Failure.SET_ASIDE);
    }

    private void goBackWithoutWaiting(List<Drive.Image> snapshots) {
        for (int i = 0; i < snapshots.size(); i++) {
            cluster.nodeMachines().get(i).losePower();
            cluster.nodeMachines().get(i).drive().restore(snapshots.get(i), true);
        }
        cluster.startStoppedWithoutWaiting();
    }

    private void beginWaiting() {
        begin(1);
        silenceArchive(true);
        losePower();
        assertWaits();
    }

    private void losePower() {
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.startStopped();
    }

    private void silenceArchive(boolean isSilent) {
        cluster.world.store(ARCHIVE).setUnreachable(isSilent);
    }

    private void assertWaits() {
        cluster.world.runFor(10_000);
        assertThat(cluster.failureOf("n1", _ -> cluster.administration("n1").key(KEY)))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isEqualTo(Failure.UNAVAILABLE);
    }

    private void assertServes() {
        assertThat(cluster.failureOf("n1", _ -> cluster.administration("n1").key(KEY)))
                .isNull();
        write(tenant, "cookie:since");
    }

    private String problems() {
        return cluster.call("n0", _ -> cluster.administration("n0").cluster())
                .problems()
                .toString();
    }
}
