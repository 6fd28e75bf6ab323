package io.idgraph.replication;

import static io.idgraph.replication.TestCluster.ABC;

import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disks go back, and no running node has seen what they lack. The group must wait, or have every write. */
class UnseenRollbackTest {
    private TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    /** So that a setup which breaks does not pass for the expected failure. */
    private static final class LostWrites extends RuntimeException {
        private static final long serialVersionUID = 1;

        LostWrites(int kept, int acknowledged) {
            super("the leader has " + kept + " of " + acknowledged + " acknowledged values");
        }
    }

    @Test
    @ExpectedToFail(value = "they look like disks after a power loss", withExceptions = LostWrites.class)
    void unmarkedSnapshotsOfEveryDiskLoseNothing() {
        List<Drive.Image> snapshots =
                ABC.stream().map(node -> cluster.drive(node).copy()).toList();
        writeAndKillAll();

        ABC.forEach(node -> cluster.rebootOnSnapshot(node, snapshots.get(ABC.indexOf(node))));

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "it looks like a machine that was paused", withExceptions = LostWrites.class)
    void norDoesAMachineThatGoesBackWithItsMemory() {
        cluster.machine("c").kill();
        Runnable goBack = snapshotWithMemory("b");
        cluster.start("b");
        writeAndKillAll();

        goBack.run();
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the operator's word is believed", withExceptions = LostWrites.class)
    void norASnapshotThatIsVouchedFor() {
        rollBackBBesideALaggingC();

        cluster.vouch();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the operator's word is believed", withExceptions = LostWrites.class)
    void norASnapshotOfATrustedDisk() {
        cluster = TestCluster.ofThree(ReplicationSettings.defaults().withTrustedDisk());

        rollBackBBesideALaggingC();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    void norASnapshotThatNobodyVouchesFor() {
        rollBackBBesideALaggingC();

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the witness still has the parting word", withExceptions = LostWrites.class)
    void norASnapshotThatMeetsAWitnessWhoWasNamedAsGone() {
        Drive.Image parted = stopBWithCAsWitness();
        cluster.machine("c").kill();
        List.of("a", "b").forEach(cluster::start);
        cluster.world.runFor(20_000);
        cluster.acceptLoss(List.of("c"));
        writeAndKillAll();

        cluster.unawareOfLosses.addAll(List.of("b", "c"));
        cluster.rebootOnSnapshot("b", parted);
        cluster.start("c");

        assertWaitsOrHasEveryWrite();
    }

    @Test
    @ExpectedToFail(value = "the witness still has the parting word", withExceptions = LostWrites.class)
    void orOneWhoWasReplaced() {
        Drive.Image parted = stopBWithCAsWitness();
        Runnable bringBackWitness = snapshotWithMemory("c");
        cluster.drive("c").wipe();
        ABC.forEach(cluster::start);
        writeAndKillAll();

        cluster.rebootOnSnapshot("b", parted);
        bringBackWitness.run();

        assertWaitsOrHasEveryWrite();
    }

    private Drive.Image stopBWithCAsWitness() {
        cluster.machine("a").kill();
        cluster.world.runFor(6_000);
        cluster.stop("b");
        return cluster.drive("b").copy();
    }

    private void rollBackBBesideALaggingC() {
        cluster.machine("c").kill();
        Drive.Image snapshot = cluster.drive("b").copy();
        writeAndKillAll();
        cluster.rebootOnSnapshot("b", snapshot);
        cluster.start("c");
    }

    /** Kills the node, and gives what starts it with the disk and the note that it has now. */
    private Runnable snapshotWithMemory(String node) {
        cluster.machine(node).kill();
        Drive.Image snapshot = cluster.drive(node).copy();
        byte[] note = cluster.drive(node).note();
        return () -> {
            cluster.drive(node).restore(snapshot, true);
            cluster.machine(node).start().disk().note(note);
            cluster.machine(node).kill();
            cluster.start(node);
        };
    }

    private void writeAndKillAll() {
        cluster.write(3);
        ABC.forEach(node -> cluster.machine(node).kill());
    }

    private void assertWaitsOrHasEveryWrite() {
        cluster.world.runFor(20_000);
        int acknowledged = cluster.history(0).size();
        for (String leader : cluster.leaders(0)) {
            int kept = cluster.ledger(leader, 0).size();
            if (kept < acknowledged) {
                throw new LostWrites(kept, acknowledged);
            }
        }
    }
}
