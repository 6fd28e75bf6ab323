package io.idgraph.control.node;

import io.idgraph.control.api.StallReport;
import io.idgraph.control.message.Ask;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Both ends of asking every node for its stalled groups. It needs no control group, which may be one of them. */
public final class StallSurvey {
    private StallSurvey() {}

    /** Answers {@link Ask#STALLS} or {@link Ask#ACCEPT_LOSS}. */
    public static ByteWriter answer(Ask ask, ByteReader in, Replicas replicas, ByteWriter out) {
        List<String> gone = in.list(ByteReader::string);
        if (ask == Ask.ACCEPT_LOSS) {
            replicas.acceptLoss(gone);
        }
        return out.list(replicas.stalls(), Stall::write);
    }

    static CompletableFuture<StallReport> run(ControlLink link, Ask ask, List<String> gone) {
        List<Stall> stalls = new ArrayList<>();
        List<String> silent = new ArrayList<>(link.knownNodes());
        List<CompletableFuture<Boolean>> answers = link.knownNodes().stream()
                .map(node -> link.askPeer(node, ask, out -> out.strings(gone))
                        .thenApply(reply -> {
                            stalls.addAll(reply.list(Stall::read));
                            return silent.remove(node);
                        })
                        .exceptionally(_ -> false))
                .toList();
        return Futures.all(answers).thenApply(_ -> {
            stalls.sort(Comparator.comparingInt(Stall::group));
            return new StallReport(stalls, silent);
        });
    }
}
