package io.idgraph.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.write.request.RequestPart;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BegunWriteTest {
    @Test
    void anErasureThatHasBegunIsNotGivenUpAsIfItHadDoneNothing() {
        var erasure = new Event(Op.ERASE, "e", 1, List.of(Identifier.of("device:kiosk")));
        var write = new Write(EventBatch.of(List.of(erasure)), new RequestPart(null, 0, 1), "", 0);
        write.setTimeless(true);

        write.giveUp();

        assertThat(ServiceException.of(write.result().exceptionNow()).failure()).isEqualTo(Failure.UNAVAILABLE);
    }
}
