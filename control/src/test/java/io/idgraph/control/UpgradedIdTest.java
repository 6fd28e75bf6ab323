package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.identity.ClusterId;
import io.idgraph.platform.WholeFile;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The founders have the cluster file that release 0.3.0 gave to older directories. */
class UpgradedIdTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");

    @Test
    void clustersThatHadNoTenantDrawDifferentMarks() {
        ClusterId one = idAfterUpgrade(1, 0);

        assertThat(one.agreesWith(idAfterUpgrade(2, 0))).isFalse();
    }

    @Test
    void aMarkThatWasDerivedStays() {
        assertThat(idAfterUpgrade(1, 7).marks().values()).containsExactly(7L);
    }

    private static ClusterId idAfterUpgrade(long seed, long mark) {
        var cluster = new BareCluster(seed);
        for (String node : FOUNDERS) {
            Machine machine = cluster.world.machine(node);
            byte[] firstFormat = new ByteWriter()
                    .u8(1)
                    .string(node)
                    .varint(1)
                    .string("")
                    .i64(mark)
                    .toBytes();
            cluster.world.await(new WholeFile(machine.start().disk(), "cluster").save(firstFormat), 1_000);
            machine.kill();
        }
        cluster.up(3).world.runFor(1_000);
        ClusterId id = cluster.idOf("n0");

        cluster.world.machines().forEach(Machine::losePower);
        cluster.up(3);

        assertThat(FOUNDERS).extracting(cluster::idOf).containsOnly(id);
        return id;
    }
}
