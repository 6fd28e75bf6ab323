package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.Quota;
import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Keys and quotas that are newer than a cold backup, or than the archive. */
class ColdRestoreAccessTest extends ColdRestoreFixture {
    private static final Quota QUOTA = new Quota(5_000, Quota.UNLIMITED, Quota.UNLIMITED);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void archivedKeysAndQuotasComeBack(boolean areInLaterFolder) {
        if (areInLaterFolder) {
            turnArchiveOff();
            archive.archive();
        }
        List<KeyHash> kept = List.of(makeKey("shop", "own"), makeKey(KeyEntry.EVERY_TENANT, "for all"));
        KeyHash revoked = makeKey("shop", "revoked");
        cluster.call("n0", _ -> cluster.administration("n0").revokeKey("shop", revoked.id()));
        cluster.wish(new Change.QuotaSet(original.id(), QUOTA));
        cluster.world.runFor(10_000);
        restoreBackup();

        assertThat(kept).allSatisfy(key -> assertThat(failureOf(key)).isNull());
        assertThat(failureOf(revoked)).isEqualTo(Failure.NOT_FOUND);
        assertThat(archive.find("shop").quota()).isEqualTo(QUOTA);
    }

    @Test
    void anArchiveThatIsBehindTakesNoQuotaBack() {
        archive.store().setUnreachable(true);
        cluster.wish(new Change.QuotaSet(original.id(), QUOTA));
        cluster.world.runFor(10_000);
        cluster.nodeMachines().forEach(Machine::kill);
        archive.store().setUnreachable(false);
        restore(backUp());
        awaitCensus();

        assertThat(archive.find("shop").quota()).isEqualTo(QUOTA);
    }

    @Test
    void theKeysOfAnotherClusterAtTheSameUrlOpenNothing() {
        cluster.nodeMachines().forEach(Machine::kill);
        RestoreFixture stranger = archive.elsewhere();
        stranger.tenant("first", 1);
        assertThat(stranger.tenant("shop", 1).seed()).isNotEqualTo(original.seed());
        List<KeyHash> keys = Stream.of("shop", KeyEntry.EVERY_TENANT)
                .map(tenant -> makeKey(stranger.cluster, tenant, tenant))
                .toList();
        stranger.archive();
        stranger.store().copyTo(archive.store());
        restoreBackup();

        assertThat(keys).allSatisfy(key -> assertThat(failureOf(key)).isEqualTo(Failure.NOT_FOUND));
        assertThat(has("shop", "login:ada")).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "its folder looks like a drill's, whose keys must not open this cluster",
            withExceptions = AssertionError.class)
    void aSuccessorsKeyForEveryTenantComesBack() {
        cluster.nodeMachines().forEach(Machine::kill);
        RestoreFixture successor = archive.elsewhere();
        successor.restore(ArchiveScenes.ALL);
        KeyHash key = makeKey(successor.cluster, KeyEntry.EVERY_TENANT, "for all");
        successor.archive();
        successor.store().copyTo(archive.store());

        restoreBackup();

        assertThat(failureOf(key)).isNull();
    }

    private KeyHash makeKey(String tenant, String secret) {
        return makeKey(cluster, tenant, secret);
    }

    private static KeyHash makeKey(TestCluster in, String tenant, String secret) {
        KeyHash hash = KeyHash.of(secret);
        in.wish(new Change.KeyCreated(new KeyEntry(hash, tenant, KeyScope.WRITE, 0, "")));
        return hash;
    }

    private Failure failureOf(KeyHash key) {
        return cluster.failureOf("n1", _ -> cluster.administration("n1").key(key));
    }
}
