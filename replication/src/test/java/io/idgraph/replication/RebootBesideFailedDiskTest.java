package io.idgraph.replication;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RebootBesideFailedDiskTest {
    static IntStream seeds() {
        return IntStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestartStopsNothing(int seed) {
        TestCluster cluster = withFailedDisk(seed);

        cluster.stop("b");
        cluster.start("b");

        cluster.write(3);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoesARebootOnceItIsVouchedFor(int seed) {
        TestCluster cluster = withFailedDisk(seed);

        cluster.stop("b");
        cluster.machine("b").losePower();
        cluster.start("b");
        cluster.world.runFor(3_000);
        cluster.vouch();

        cluster.write(3);
    }

    private static TestCluster withFailedDisk(int seed) {
        var cluster = new TestCluster(seed, 4, 1, ReplicationSettings.defaults());
        cluster.write(5);
        cluster.lead(seed % 2 == 0 ? "b" : "c");
        cluster.awaitAgreement();
        if (seed % 4 < 2) {
            cluster.drive("a").setSyncMicros(Integer.MAX_VALUE - 2, Integer.MAX_VALUE - 1);
        } else {
            cluster.drive("a").failSyncs(1);
        }
        for (int second = 0; second < 8; second++) {
            cluster.write(1);
            cluster.world.runFor(1_000);
        }
        return cluster;
    }
}
