package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages one message of a live group so that it still decodes. Raft believes its peers, so the group may stall or
 * store the damage. But replication may not stop or hang a node. It does not check a state machine's own data.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MessageFuzzTest {
    private static final int HEADER_BYTES = 22;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Append",
                "Forward",
                "Forwarded",
                "Appended",
                "Refused",
                "VoteRequest",
                "Vote",
                "TakeOver",
                "Probe",
                "ProbeAck",
                "Call",
                "Answer",
                "PledgeRequest",
                "Pledge",
                "Recall",
                "Recalled",
                "WordRequest",
                "Word",
                "Pull",
                "Pulled",
                "FetchCheckpoint",
                "CheckpointChunk"
            })
    void noNodeStops(String kind) {
        int damagedRuns = 0;
        for (int seed = 0; seed < 20 * Mutator.EFFORT; seed++) {
            damagedRuns += run(kind, seed) ? 1 : 0;
        }
        assertThat(damagedRuns).isPositive();
    }

    private static boolean run(String kind, int seed) {
        var random = new SplittableRandom(seed);
        var cluster = new TestCluster(1, 4, 1, ReplicationSettings.tiny());
        List<RuntimeException> stops = new ArrayList<>();
        cluster.world.onTaskFailure((_, failure) -> stops.add(failure));
        boolean[] damaged = {false};
        cluster.filter(sent -> {
            if (damaged[0] || !isOfKind(Envelope.decode(sent.bytes()).message(), kind) || random.nextInt(3) > 0) {
                return true;
            }
            new Mutator(random).changeOneByte(sent.bytes(), HEADER_BYTES);
            damaged[0] = true;
            return decodes(sent.bytes());
        });
        try {
            sendEveryKind(cluster);
        } catch (AssertionError stalledOrMisled) {
            assertThat(damaged[0]).as("%s", stalledOrMisled).isTrue();
        }
        // A real network drops a message whose receiver finds it malformed, and the simulated one stops the node.
        assertThat(stops).as("seed %d", seed).allMatch(stop -> onlyDropsTheMessage(stop) || isFromStateMachine(stop));
        return damaged[0];
    }

    private static void sendEveryKind(TestCluster cluster) {
        cluster.lead("a");
        cluster.write(0, 5, 200);
        cluster.awaitAgreement();
        cluster.machine("c").kill();
        cluster.write(0, 5, 10);
        cluster.lead("b");
        cluster.start("c");
        cluster.move(0, List.of("b", "c", "d"));
        cluster.write(0, 5, 10);
        cluster.restartOnOldCopy("d");
        cluster.restartTwiceUnheard("c");
        cluster.awaitAgreement();
        cluster.restoreAllFromCopies();
        cluster.awaitAgreement();
        cluster.machine("d").kill();
        cluster.world.runFor(6_000);
        cluster.sendAs("d", "c", new Message.WordRequest(1, List.of("b", "c", "d")));
        cluster.sendAs("d", "c", new Message.Word(1, 2));
        cluster.stop("b");
        cluster.start("b");
        cluster.write(1);
    }

    /** What is in an entry is the state machine's affair. */
    private static boolean isOfKind(Message message, String kind) {
        return message.getClass().getSimpleName().equals(kind)
                && !(message instanceof Message.Append append
                        && !append.entries().isEmpty());
    }

    private static boolean onlyDropsTheMessage(RuntimeException failure) {
        return failure instanceof MalformedException
                && Stream.of(failure.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().equals(ReplicaHost.class.getName())
                                && frame.getMethodName().equals("receive"));
    }

    private static boolean isFromStateMachine(RuntimeException failure) {
        return Stream.of(failure.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(Ledger.class.getName()));
    }

    private static boolean decodes(byte[] bytes) {
        try {
            Envelope.decode(bytes);
            return true;
        } catch (MalformedException dropped) {
            return false;
        }
    }
}
