package io.idgraph.cluster.cold;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/** A leader's knowledge of which learners have copied their cold files. Without it, moves could outrun every copy. */
final class ColdLearners {
    private static final long CALL_MILLIS = 3_000;

    /** The same node may be a learner again later, with no files. */
    private static final long BELIEVED_MILLIS = 3_000;

    private final Loop loop;
    private final Calls calls;

    /** False while the question is on its way. */
    private final Map<Learner, Boolean> answers = new HashMap<>();

    private record Learner(int shard, String node) {}

    ColdLearners(Loop loop, Calls calls) {
        this.loop = loop;
        this.calls = calls;
    }

    /** If that is not known, it asks, for a later call. */
    boolean hasCopied(int shard, String node) {
        var learner = new Learner(shard, node);
        Boolean known = answers.putIfAbsent(learner, false);
        if (known == null) {
            Futures.whenDone(
                    calls.call(node, Method.ASK_COLD_COPIED, new ByteWriter().varint(shard), CALL_MILLIS)
                            .thenApply(ByteReader::bool),
                    (copied, _) -> note(learner, Boolean.TRUE.equals(copied)));
        }
        return Boolean.TRUE.equals(known);
    }

    private void note(Learner learner, boolean hasCopied) {
        answers.put(learner, hasCopied);
        loop.schedule(hasCopied ? BELIEVED_MILLIS : 0, () -> answers.remove(learner));
    }
}
