package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Method;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the home's shard goes back to before a recovery, after which the old tenant was freed on the other shards. */
class ReinstatedSalvageTest extends SalvageFixture {
    private final FaultyPeer peer = new FaultyPeer(cluster.world);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allThatTheBackupHeldIsKept(boolean wasSetAside) {
        each(i -> link(1, "login:" + i, "cookie:" + i));
        each(i -> operator(Op.BLOCK, "b", 1, "device:kiosk" + i));
        expireLog();
        if (wasSetAside) {
            setAside(tenant);
        }
        freezeHome();
        if (!wasSetAside) {
            setAside(tenant);
        }
        recover(tenant, false);

        TenantEntry salvaged = goBackAndSalvage();

        assertThat(together(salvaged, "login:%d", "cookie:%d")).isEqualTo(PEOPLE);
        assertThat(cluster.write("n1", salvaged, link(2, "login:7", "device:kiosk7"))
                        .status(0))
                .isEqualTo(Status.HELD);
    }

    @Test
    void whatTheHeirDidSinceComesFirst() {
        each(i -> link(1, "login:" + i, "cookie:" + i));
        expireLog();
        each(i -> link(1, "cookie:seller" + i, "device:" + i));
        each(i -> link(1, "cookie:buyer" + i));
        freezeHome();
        setAside(tenant);
        TenantEntry heir = recover(tenant, false);
        write(heir, PEOPLE, i -> operator(Op.UNLINK, "u", 2, "cookie:seller" + i, "device:" + i));
        write(heir, PEOPLE, i -> link(3, "cookie:buyer" + i, "device:" + i));

        TenantEntry salvaged = goBackAndSalvage();

        assertThat(together(salvaged, "cookie:seller%d", "cookie:buyer%d")).isZero();
        assertThat(together(salvaged, "cookie:buyer%d", "device:%d")).isGreaterThan(PEOPLE / 2);
        assertThat(together(salvaged, "login:%d", "cookie:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void aRetractionInTheLogCutsTheLinkOfAnHeirThatNeverSawIt() {
        assertThat(linksLeftByAnHeirThatLacksTheirRetraction(1, 2)).isZero();
    }

    @Test
    @ExpectedToFail(value = "no mark shows that the heir has not seen it", withExceptions = AssertionError.class)
    void alsoOneThatIsDatedNoLaterThanTheLink() {
        assertThat(linksLeftByAnHeirThatLacksTheirRetraction(2, 1)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "only the heir's shards are left, and they never saw it",
            withExceptions = AssertionError.class)
    void alsoOneThatHasLeftTheLog() {
        each(i -> link(1, "login:" + i, "device:" + i));
        each(i -> operator(Op.UNLINK, "u", 2, "login:" + i, "device:" + i));
        expireLog();

        assertThat(linksLeftByAnHeirThatHasOnlyThem(1)).isZero();
    }

    @Test
    void butNotOneThatTheHeirHasMadeAgainSince() {
        expireLog();
        each(i -> link(1, "login:" + i, "device:" + i));
        each(i -> operator(Op.UNLINK, "u", 2, "login:" + i, "device:" + i));
        each(i -> link(3, "login:" + i, "device:" + i));
        freezeHome();
        setAside(tenant);
        recover(tenant, false);

        assertThat(together(goBackAndSalvage(), "login:%d", "device:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void theHeirOfAnHeirCountsToo() {
        each(i -> link(1, "login:" + i, "cookie:" + i));
        expireLog();
        freezeHome();
        setAside(tenant);
        TenantEntry heir = recover(tenant, false);
        setAside(heir);
        recover(heir, false);

        assertThat(together(goBackAndSalvage(), "login:%d", "cookie:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void anHeirThatWasSalvagedGivesWhatItHas() {
        assertThat(linksKeptAcrossASalvagedHeir()).isGreaterThan(PEOPLE * 3 / 4);
    }

    @Test
    @ExpectedToFail(
            value = "it has other ranges, so part of what its home's shard had is on no disk",
            withExceptions = AssertionError.class)
    void andNoOldLinkIsLostWithIt() {
        assertThat(linksKeptAcrossASalvagedHeir()).isEqualTo(PEOPLE);
    }

    @Test
    void whatWasDiscardedDoesNotComeBackWithAnOlderShard() {
        each(i -> link(1, "login:" + i, "cookie:" + i));
        cluster.world.runFor(2_000);
        cluster.starve("n0", shard -> shard == tenant.home() % 4 + 1);
        cluster.world.runFor(5_000);
        setAside(tenant);
        TenantEntry emptied = recover(tenant, true);
        for (int round = 0; round < 100; round++) {
            write(emptied, PEOPLE, i -> link(1, "cookie:" + "long-".repeat(90) + i));
        }

        TenantEntry salvaged = goBackAndSalvage();

        assertThat(IntStream.range(0, PEOPLE)).allMatch(i -> idOf(salvaged, "login:" + i) == null);
    }

    private int linksKeptAcrossASalvagedHeir() {
        each(i -> link(1, "login:" + i, "cookie:" + i));
        goBackOver(false, () -> each(i -> link(3, "cookie:late" + i)));
        freezeHome();
        salvage();
        cluster.world.runFor(60_000);
        return together(goBackAndSalvage(), "login:%d", "cookie:%d");
    }

    private int linksLeftByAnHeirThatLacksTheirRetraction(long linkedAt, long retractedAt) {
        each(i -> link(linkedAt, "login:" + i, "device:" + i));
        expireLog();
        each(i -> operator(Op.UNLINK, "u", retractedAt, "login:" + i, "device:" + i));
        return linksLeftByAnHeirThatHasOnlyThem(linkedAt);
    }

    private int linksLeftByAnHeirThatHasOnlyThem(long linkedAt) {
        freezeHome();
        setAside(tenant);
        TenantEntry heir = recover(tenant, true);
        for (int round = 0; round < 120; round++) {
            write(heir, PEOPLE, i -> link(linkedAt, "login:" + i, "device:" + i));
        }
        return together(goBackAndSalvage(), "login:%d", "device:%d");
    }

    private void expireLog() {
        for (int round = 0; round < 100; round++) {
            each(i -> link(1, "cookie:" + "long-".repeat(90) + i));
        }
    }

    private void freezeHome() {
        cluster.world.runFor(2_000);
        cluster.starve("n0", shard -> shard == tenant.home());
        cluster.world.runFor(5_000);
    }

    private void setAside(TenantEntry which) {
        var request = new Address(which.home(), which.id()).request().i64(which.seed());
        peer.send(Stream.of("n0", "n1", "n2"), Method.STOP_HOME, request);
        cluster.world.runFor(2_000);
    }

    private TenantEntry recover(TenantEntry which, boolean discard) {
        cluster.recover(which, discard);
        cluster.world.runFor(20_000);
        return listed();
    }

    private TenantEntry goBackAndSalvage() {
        goBackToStarvedNode();
        cluster.world.runFor(60_000);
        TenantEntry stopped = listed();
        RecoveryProgress progress;
        do {
            progress = cluster.call("n1", service -> service.salvage(stopped, null));
        } while (!progress.done());
        cluster.awaitSetAside(false);
        return listed();
    }

    private TenantEntry listed() {
        return cluster.call("n1", service -> service.tenant("t"));
    }
}
