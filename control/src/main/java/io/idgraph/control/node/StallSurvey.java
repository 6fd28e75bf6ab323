package io.idgraph.control.node;

import io.idgraph.control.api.StallReport;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.Ask;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Member;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Both ends of asking every node for its stalled groups. It needs no control group, which may be one of them. */
public final class StallSurvey {
    private StallSurvey() {}

    /** Answers {@link Ask#STALLS}, {@link Ask#ACCEPT_LOSS} or {@link Ask#VOUCH}. */
    public static ByteWriter answer(Ask ask, ByteReader in, Replicas replicas, ByteWriter out) {
        List<String> named = in.list(ByteReader::string);
        if (ask == Ask.ACCEPT_LOSS) {
            replicas.acceptLoss(replicas.stalls().stream().map(Stall::group).toList(), named);
        } else if (ask == Ask.VOUCH && named.contains(selfOf(replicas))) {
            replicas.vouch();
        }
        return out.list(replicas.stalls(), Stall::write);
    }

    public static List<Problem> problems(Replicas replicas) {
        return replicas.stalls().stream()
                .map(stall -> new Problem(
                        "stalled_shard",
                        (stall.group() == ShardEntry.CONTROL_GROUP ? "The control group" : "Shard " + stall.group())
                                + " serves nothing: "
                                + stall.explanation()))
                .toList();
    }

    private static String selfOf(Replicas replicas) {
        Member self = replicas.self();
        if (self == null) {
            throw new ServiceException(Failure.UNAVAILABLE, "this node is still reading its disk");
        }
        return self.node();
    }

    static CompletableFuture<StallReport> run(ControlLink link, Ask ask, List<String> named) {
        List<Stall> stalls = new ArrayList<>();
        List<String> silent = new ArrayList<>(link.knownNodes());
        List<CompletableFuture<Boolean>> answers = link.knownNodes().stream()
                .map(node -> link.askPeer(node, ask, out -> out.strings(named))
                        .thenApply(reply -> {
                            stalls.addAll(reply.list(Stall::read));
                            return silent.remove(node);
                        })
                        .exceptionally(Futures.fallingBackTo(() -> false)))
                .toList();
        return Futures.all(answers).thenApply(_ -> {
            stalls.sort(Comparator.comparingInt(Stall::group));
            return new StallReport(stalls, silent);
        });
    }
}
