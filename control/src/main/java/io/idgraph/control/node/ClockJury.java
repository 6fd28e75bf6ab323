package io.idgraph.control.node;

import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Polls the whole cluster's clocks, since the few that a node has read may all be wrong alike. A member that does not
 * answer votes against. The verdict is an offset from the monotonic clock, so it lasts until some clock is set.
 */
final class ClockJury {
    /** A larger cluster is sampled, from each zone in turn. */
    private static final int JURORS_MAX = 31;

    private static final long RETRY_MILLIS = 1_000;
    private static final long REST_MILLIS = 600_000;

    /** At first the node is not ready without a verdict, and its peers may be only a moment behind. */
    private static final long STARTING_MILLIS = 10_000;

    private static final long STARTING_RETRY_MILLIS = 200;

    private final Loop loop;
    private final Calls calls;
    private final CatalogCopy copy;
    private final ClusterClock clock;
    private final long startedAt;
    private long polledAt = Long.MIN_VALUE / 2;

    ClockJury(Loop loop, Calls calls, CatalogCopy copy, ClusterClock clock) {
        this.loop = loop;
        this.calls = calls;
        this.copy = copy;
        this.clock = clock;
        startedAt = loop.millis();
    }

    void tick() {
        long retryMillis = loop.millis() - startedAt < STARTING_MILLIS ? STARTING_RETRY_MILLIS : RETRY_MILLIS;
        if (loop.millis() - polledAt < (clock.isConfirmed() ? REST_MILLIS : retryMillis)) {
            return;
        }
        List<NodeInfo> jurors = jurors();
        if (jurors.size() < 2) {
            return; // The catalog has yet to list the founders.
        }
        polledAt = loop.millis();
        var takeVerdict = clock.beginPoll();
        List<ClockVote.Voice> voices = new ArrayList<>();
        List<CompletableFuture<Void>> answers =
                jurors.stream().map(juror -> hear(juror, voices)).toList();
        List<String> zones = jurors.stream().map(NodeInfo::zone).toList();
        Futures.onSuccess(Futures.all(answers), _ -> takeVerdict.accept(new ClockVote(voices, zones)));
    }

    private CompletableFuture<Void> hear(NodeInfo juror, List<ClockVote.Voice> voices) {
        long asked = loop.millis();
        return calls.call(
                        juror.id(),
                        Method.CONTROL,
                        ControlRequest.CLOCK.request(copy.catalog().version()),
                        ClockVote.CALL_MILLIS)
                .thenAccept(reading -> {
                    reading.varint(); // The version of its catalog.
                    if (loop.millis() - asked <= ClockVote.CALL_MILLIS) {
                        voices.add(new ClockVote.Voice(juror.zone(), clock.spanOf(reading.i64(), asked)));
                    }
                })
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    private List<NodeInfo> jurors() {
        List<NodeInfo> members = new ArrayList<>(copy.catalog().nodes().stream()
                .filter(node -> !node.isRetired() && LoopIds.isFirst(node.id()))
                .map(NodeEntry::info)
                .toList());
        if (members.size() <= JURORS_MAX) {
            return members;
        }
        Collections.shuffle(members, loop.random());
        Map<String, Integer> countsByZone = new HashMap<>();
        Map<NodeInfo, Integer> turns = new HashMap<>();
        members.forEach(node -> turns.put(node, countsByZone.merge(node.zone(), 1, Integer::sum)));
        return members.stream()
                .sorted(Comparator.comparing(node -> turns.getOrDefault(node, 0)))
                .limit(JURORS_MAX)
                .toList();
    }
}
