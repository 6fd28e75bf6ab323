package io.idgraph.node;

import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Op;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a restore or a census cannot know. The argument is in journal/limits-of-a-cold-restore.md. */
class OpenRecoveryIssuesTest extends LossFixture {
    private final TenantEntry tenant = tenantWithHistory(1);
    private final List<Drive.Image> backup = backUp();

    @Test
    void anErasureOutlivesARestoreWithoutAnArchiveUntilItIsGivenUp() {
        cluster.write("n0", tenant, operator(Op.ERASE, "e", 5, "cookie:kept"));

        cluster.nodeMachines().forEach(Machine::kill);
        markAndStart(backup);
        awaitCensus();

        assertThatThrownBy(() -> cluster.call("n1", service -> service.tenant("t")))
                .hasMessageContainingAll("erased", "backup off");
    }

    @Test
    void positionsRiseThoughTheClocksAreSetBackBetweenTwoRestores() {
        assertPositionsRiseAfter(Machine::kill);
    }

    @Test
    @ExpectedToFail(value = "only the clocks order two restores of one backup", withExceptions = AssertionError.class)
    void andThoughEveryMachineRebootsToo() {
        assertPositionsRiseAfter(Machine::losePower);
    }

    @Test
    void aLoneSnapshotBringsNobodyBackUnlessThatIsAccepted() {
        var source = new RestoreFixture(cluster);
        source.loneSnapshot(tenant);
        cluster.write("n0", tenant, operator(Op.ERASE, "e", 5, "cookie:kept"));
        cluster.world.runFor(10_000);
        RestoreFixture target = source.elsewhere();
        RestoreRequest plain = RestoreFixture.one("t", "t", 0);
        var withYes = new RestoreRequest(plain.url(), "t", plain.to(), plain.from(), null, 0, 0, false, true);

        assertThat(target.failureOf(plain)).contains("--accept-lost-erasures");
        assertThat(target.failureOf(withYes)).contains("--accept-lost-erasures");
        assertThat(target.exists("t")).isFalse();
        assertThat(target.export(target.restore(plain.acceptingLostErasures()))).isNotEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "its home may as well have been made after the copies",
            withExceptions = CompletionException.class)
    void aTenantWhoseCreationWasCutShortCanBeMadeAfterARestore() {
        cluster.wish(new Change.TenantAsked("unmade", 7, tenant.home(), 1));
        restore(backUp());
        awaitCensus();

        assertThat(write(cluster.put("unmade", 1), "cookie:a")).isPositive();
    }

    @Test
    @ExpectedToFail(value = "the archive may have erasures that the shard lacks", withExceptions = AssertionError.class)
    void aCensusEndsThoughTheArchiveIsSilent() {
        setArchive();
        cluster.world.store(ARCHIVE).setUnreachable(true);
        cluster.wish(new Change.CensusAsked(tenant.home()));
        cluster.world.runFor(60_000);

        assertThat(census().isOpen()).isFalse();
    }

    private void assertPositionsRiseAfter(Consumer<Machine> stop) {
        restore(backup);
        long first = write(tenant, "cookie:first");
        cluster.nodeMachines()
                .forEach(stop.andThen(
                        machine -> machine.jumpWallClock(-Duration.ofDays(1).toMillis())));

        restore(backup);

        assertThat(write(tenant, "cookie:second")).isGreaterThan(first);
    }
}
