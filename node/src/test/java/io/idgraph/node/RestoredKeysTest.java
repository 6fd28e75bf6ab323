package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.SimulatedStore;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A key is revoked after a backup, which is then restored. */
class RestoredKeysTest extends LossFixture {
    private static final KeyHash REVOKED = KeyHash.of("a revoked key");
    private static final KeyHash KEPT = KeyHash.of("a kept key");
    private static final List<String> NODES = List.of("n0", "n1", "n2");

    @BeforeEach
    void makeKeys() {
        tenantWithHistory(1);
        List.of(REVOKED, KEPT).forEach(key -> ask(admin -> admin.createKey("t", key, KeyScope.READ, "")));
    }

    @Test
    void withoutAnArchiveNoKeyWorksUntilTheOperatorResumesThem() {
        restore(backUpAndRevoke(), NODES, false);
        cluster.nodeMachines().forEach(Machine::losePower);
        cluster.startStopped();

        assertAnswer(REVOKED, Failure.UNAVAILABLE);
        assertAnswer(KEPT, Failure.UNAVAILABLE);
        assertThat(ask(Administration::cluster).problems().toString()).contains("keys_suspended", "keys resume");

        revoke();
        ask(Administration::resumeKeys);

        assertAnswer(REVOKED, Failure.NOT_FOUND);
        assertAnswer(KEPT, null);
        assertThat(census().areKeysSuspended()).isFalse();
    }

    @Test
    void keepKeysSparesThat() {
        restore(backUp(), NODES, true);

        assertAnswer(KEPT, null);
    }

    @Test
    void aRevocationThatAnyRestoredNodeKnowsOfHolds() {
        restore(backUpAndRevoke(), List.of("n0", "n1"), true);

        assertAnswer(REVOKED, Failure.NOT_FOUND);
    }

    @Test
    void aSecondRestoreTakesNoKeyWithoutTheNodeThatWentOnInTheFirst() {
        List<Drive.Image> withoutKey = backUp();
        KeyHash later = KeyHash.of("a later key");
        ask(admin -> admin.createKey("t", later, KeyScope.READ, ""));
        List<Drive.Image> withKey = backUp();
        ask(admin -> admin.revokeKey("t", later.id()));

        restore(withoutKey, others("n2"), true);
        restore(withKey, others("n2"), true);

        assertAnswer(later, Failure.UNAVAILABLE);
        assertThat(cluster.node("n0").problems().toString()).contains("restore_waits", "--gone n2");
    }

    @Test
    void aRevocationAfterTwoRestoresOfOneBackupReachesEveryNode() {
        List<Drive.Image> backups = backUp();
        for (int round = 0; round < 2; round++) {
            for (int i = 0; i < 10; i++) {
                KeyHash lost = KeyHash.of(round + " " + i);
                ask(admin -> admin.createKey("t", lost, KeyScope.READ, ""));
            }
            cluster.world.runFor(2_000);
            restore(backups, round == 0 ? others("n2") : NODES, true);
        }

        revoke();

        assertAnswer(REVOKED, Failure.NOT_FOUND);
    }

    @Test
    @ExpectedToFail(value = "no disk is left that knows of the revocation", withExceptions = AssertionError.class)
    void aRevocationHoldsThoughEveryNodeGoesBackAndKeepsItsKeys() {
        restore(backUpAndRevoke(), NODES, true);

        assertAnswer(REVOKED, Failure.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchivedRevocationHoldsAndTheOtherKeysWork(boolean keepsKeys) {
        setArchive();
        restore(backUpAndRevoke(), NODES, keepsKeys);

        assertAnswer(REVOKED, Failure.NOT_FOUND);
        assertAnswer(KEPT, null);
    }

    @Test
    void soDoesOneOfAKeyThatAnEarlierRestoreDidNotKnow() {
        setArchive();
        List<Drive.Image> withoutKey = backUp();
        KeyHash later = KeyHash.of("a later key");
        ask(admin -> admin.createKey("t", later, KeyScope.READ, ""));
        List<Drive.Image> withKey = backUp();
        ask(admin -> admin.revokeKey("t", later.id()));
        cluster.world.runFor(5_000);

        restore(withoutKey, NODES, false);
        restore(withKey, NODES, false);

        assertAnswer(later, Failure.NOT_FOUND);
    }

    @Test
    void anArchiveThatTheClusterHasLeftVouchesForNoKey() {
        setArchive();
        cluster.world.runFor(10_000);
        List<Drive.Image> backups = backUp();
        cluster.world.await(
                cluster.node("n0").backups().set("/other", OptionalLong.empty(), TimeLimit.NONE), CALL_MILLIS);
        revoke();
        restore(backups, NODES, false);

        assertThat(census().areKeysSuspended()).isTrue();
        assertAnswer(REVOKED, Failure.UNAVAILABLE);
    }

    @Test
    void norDoesOneThatNeverGotItsFirstRegisterThoughTheTenantsServe() {
        setArchive();
        SimulatedStore store = cluster.world.store(ARCHIVE);
        store.setFull(true);
        cluster.world.runFor(1_000);
        store.names().stream().filter(name -> !name.endsWith("/claim")).forEach(store::lose);
        restore(backUpAndRevoke(), NODES, false);
        assertThat(census().isOpen()).as("it waits to claim its era").isTrue();
        store.setFull(false);
        cluster.world.runFor(15_000);

        assertThat(store.names()).noneMatch(name -> name.contains("/registers/"));
        assertThat(census().isOpen()).isFalse();
        assertThat(census().areKeysSuspended()).isTrue();
        assertAnswer(REVOKED, Failure.UNAVAILABLE);
    }

    @Test
    void noKeyWorksWhileTheArchiveIsOutOfReachNorOnceItIsGivenUp() {
        setArchive();
        List<Drive.Image> backups = backUpAndRevoke();
        cluster.world.store(ARCHIVE).setUnreachable(true);
        restore(backups, NODES, false);

        assertAnswer(KEPT, Failure.UNAVAILABLE);
        assertThat(census().isOpen()).isTrue();

        cluster.world.await(cluster.node("n0").backups().turnOff(TimeLimit.NONE), CALL_MILLIS);
        cluster.world.runFor(70_000);

        assertThat(census().isOpen()).isFalse();
        assertAnswer(REVOKED, Failure.UNAVAILABLE);
    }

    private List<Drive.Image> backUpAndRevoke() {
        cluster.world.runFor(10_000);
        List<Drive.Image> backups = backUp();
        revoke();
        cluster.world.runFor(5_000);
        return backups;
    }

    private void revoke() {
        assertThat(this.<List<String>>ask(admin -> admin.revokeKey("t", REVOKED.id())))
                .isEmpty();
    }

    /** All three are marked, and those named go back. No node may take the revoked key on the way. */
    private void restore(List<Drive.Image> backups, List<String> goingBack, boolean keepsKeys) {
        boolean isRevoked = cluster.administration("n0").cachedKey(REVOKED) == null;
        cluster.nodeMachines().forEach(Machine::kill);
        goingBack.forEach(node -> cluster.world.machine(node).drive().restore(backups.get(NODES.indexOf(node)), false));
        NODES.forEach(node -> mark(node, keepsKeys));
        cluster.startStoppedWithoutWaiting();
        assertThat(cluster.world.runUntil(
                        () -> isRevoked
                                && NODES.stream()
                                        .anyMatch(node ->
                                                cluster.administration(node).cachedKey(REVOKED) != null),
                        20_000))
                .isFalse();
    }

    private void assertAnswer(KeyHash key, Failure expected) {
        for (String node : NODES) {
            Failure failure =
                    cluster.failureOf(node, _ -> cluster.administration(node).key(key));
            assertThat(failure).as("on %s", node).isEqualTo(expected);
        }
    }

    private <T> T ask(Function<Administration, CompletableFuture<T>> call) {
        return cluster.world.await(call.apply(cluster.administration("n0")), CALL_MILLIS);
    }
}
