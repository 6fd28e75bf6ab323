package io.idgraph.cluster.admission;

import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.write.request.RequestPart;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.simulated.World;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
    private final WriteQueue queue =
            new WriteQueue(new World(1).addMachine("n0").start().loop(), new WriteQueue.NodeBudget());

    @Test
    void anErasureDoesNotOvertakeTheRestOfARepair() {
        Write repair = write(Op.RETRY, 3);
        Write erasure = write(Op.ERASE, 1);
        queue.add(erasure);
        queue.addFirst(repair);

        queue.among(write -> !write.erases(), () -> take(1));

        assertThat(queue.bytes())
                .isEqualTo(repair.batch().byteSize() + erasure.batch().byteSize());
        assertThat(take(10)).extracting(Write.Part::write).containsExactly(repair, erasure);
    }

    private List<Write.Part> take(int events) {
        return queue.take(events, Integer.MAX_VALUE, Long.MAX_VALUE, "");
    }

    private static Write write(Op op, int events) {
        var batch = EventBatch.of(Collections.nCopies(events, operator(op, "id", 1, "login:a", "cookie:b")));
        return new Write(batch, new RequestPart(null, 0, events), "", 0);
    }
}
