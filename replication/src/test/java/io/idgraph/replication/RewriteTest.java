package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.Drive;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RewriteTest {
    private final TestCluster cluster = TestCluster.ofThree(1, ReplicationSettings.tiny());

    /** The log is down to one segment by the time that the replica has caught up. */
    @Test
    void oneThatWaitsForDamageToBeMadeGoodEndsOnAnIdleNode() {
        cluster.write(3);
        cluster.awaitAgreement();
        Drive drive = cluster.drive("b");
        cluster.machine("b").kill();
        cluster.machine("c").kill();
        drive.fileNames().stream().filter(name -> name.startsWith("log-")).forEach(name -> drive.corrupt(name, 20));
        cluster.start("b");
        cluster.world.runFor(1_000);

        CompletableFuture<Void> rewrite = cluster.host("b").rewriteFiles();
        cluster.world.runFor(5_000);
        assertThat(rewrite).isNotDone();
        assertThat(drive.fileNames()).anyMatch(name -> name.startsWith("damaged-"));

        cluster.start("c");
        cluster.awaitAgreement();
        cluster.world.runFor(10_000);

        assertThat(rewrite).isCompleted();
        assertThat(drive.fileNames()).noneMatch(name -> name.startsWith("damaged-"));
    }
}
