package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A group whose state is large beside the log's limits, the disk and the rate of copying. */
class LargeGroupTest {
    private static final int VALUES = 40_000;
    private static final int STATE_BYTES = VALUES * Long.BYTES;
    private static final int ENTRY_BYTES = 4_000;
    private static final ReplicationSettings SETTINGS = new ReplicationSettings(
            250, 8 << 10, 16 << 10, 64 << 10, 50, 4 << 10, STATE_BYTES / 20, 1 << 10, 0, false, 1);

    private final TestCluster cluster = new TestCluster(1, 4, 1, SETTINGS);
    private final Set<Long> filesSent = new HashSet<>();

    LargeGroupTest() {
        cluster.lead("a");
        for (int i = 0; i < VALUES; i++) {
            var result = cluster.propose("a", 0, 0);
            if (i % 200 == 199) {
                cluster.await("the proposals", result::isDone);
            }
        }
        cluster.world.runFor(10_000);
        cluster.awaitAgreement();
        cluster.drop((_, message) -> {
            if (message instanceof Message.CheckpointChunk chunk) {
                filesSent.add(chunk.fileId());
            }
            return false;
        });
    }

    @Test
    void aCopyIsNotWastedWhenAnotherVoterLeadsByItsEnd() {
        cluster.group("a", 0).moveTo(List.of("a", "b", "d"));
        cluster.await("a copy", () -> !filesSent.isEmpty());
        cluster.write(0, 10, ENTRY_BYTES);
        cluster.ledger("b", 0).setReplayBytes(Integer.MAX_VALUE);
        cluster.world.runFor(3_000);
        cluster.lead("b");

        cluster.move(0, List.of("a", "b", "d"));
        cluster.awaitAgreement();
        assertThat(filesSent).hasSize(1);
    }

    @Test
    void aDiskOfFourTimesTheStateLetsTheLogGrowPastItsUsualLimit() {
        cluster.drive("b").fill(3L * STATE_BYTES);

        assertThat(longestLogOnB()).isBetween(STATE_BYTES * 2L / 5, (long) STATE_BYTES);
    }

    @Test
    void loopsThatShareADiskEachTakeTheirPartOfIt() {
        cluster.machine("b").kill();
        cluster.start("b", SETTINGS.withLoops(6));
        cluster.awaitAgreement();
        cluster.drive("b").fill(3L * STATE_BYTES);

        assertThat(longestLogOnB()).isLessThan(3L * STATE_BYTES / 6 / 2);
    }

    private long longestLogOnB() {
        long longest = 0;
        for (int i = 0; i < 3 * STATE_BYTES / ENTRY_BYTES; i++) {
            cluster.write(0, 1, ENTRY_BYTES);
            cluster.world.runFor(500);
            long log = cluster.drive("b").fileNames().stream()
                    .filter(name -> name.startsWith("log-"))
                    .mapToLong(name -> cluster.drive("b").contentOf(name).length)
                    .sum();
            longest = Math.max(longest, log);
        }
        return longest;
    }
}
