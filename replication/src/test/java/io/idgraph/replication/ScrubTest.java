package io.idgraph.replication;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScrubTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());

    @Test
    void aGroupThatComesWhileTheSegmentIsStartedLetsGoOfTheOldOnes() {
        cluster.drive("b").setSyncMicros(1_500_000, 1_500_000);
        cluster.write(5);
        cluster.world.runFor(100);
        CompletableFuture<Void> scrub = cluster.group("b", 0).scrub();
        cluster.world.runFor(300);

        cluster.write(cluster.addGroup(), 5, 0);
        cluster.drive("b").setSyncMicros(200, 300);

        cluster.await("the scrub's end", scrub::isDone);
        scrub.join();
    }
}
