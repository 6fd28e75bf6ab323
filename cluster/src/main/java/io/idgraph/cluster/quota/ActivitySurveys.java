package io.idgraph.cluster.quota;

import io.idgraph.cluster.api.Metering;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Both ends of asking every node what it has done. Each answers in JSON, so a later release can add fields. */
final class ActivitySurveys {
    private static final long CALL_MILLIS = 1_000;

    private final Calls calls;
    private final Directory directory;
    private Supplier<CompletableFuture<String>> own =
            () -> ServiceException.failed(Failure.UNAVAILABLE, "the node is starting");

    ActivitySurveys(Calls calls, Directory directory) {
        this.calls = calls;
        this.directory = directory;
        calls.serve(Method.ASK_ACTIVITY, (_, _) -> own.get().thenApply(json -> new ByteWriter().string(json)));
    }

    void answerWith(Supplier<CompletableFuture<String>> source) {
        own = source;
    }

    CompletableFuture<Metering.Activity> ask() {
        List<String> nodes = LoopIds.nodesOf(directory.backups().nodes());
        boolean mayAskOthers = Feature.ACTIVITY_SURVEYS.isOnAt(directory.level());
        SortedMap<String, String> answers = new TreeMap<>();
        return Futures.allEnded(nodes.stream()
                        .filter(node -> mayAskOthers || LoopIds.shareNode(node, calls.localNode()))
                        .map(node -> calls.call(node, Method.ASK_ACTIVITY, new ByteWriter(), CALL_MILLIS)
                                .thenAccept(reply -> answers.put(node, reply.string())))
                        .toList())
                .thenApply(_ -> new Metering.Activity(
                        answers,
                        nodes.stream()
                                .filter(node -> !answers.containsKey(node))
                                .sorted()
                                .toList()));
    }
}
