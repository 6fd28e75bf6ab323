package io.idgraph.control.node;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Futures;
import java.util.List;

/** Asks around while this node lacks a shard that has no leader, and reports those of which no node has a copy. */
public final class LostShardWatch {
    private static final long PERIOD_MILLIS = 5_000;

    private final ControlLink link;
    private final CatalogCopy copy;
    private final Replicas replicas;
    private final Heartbeats heartbeats;
    private List<Stall> found = List.of();

    public LostShardWatch(ControlLink link, CatalogCopy copy, Replicas replicas, Heartbeats heartbeats) {
        this.link = link;
        this.copy = copy;
        this.replicas = replicas;
        this.heartbeats = heartbeats;
    }

    public void start(Loop loop) {
        loop.every(PERIOD_MILLIS, this::look);
    }

    public List<Problem> problems() {
        return found.stream()
                .filter(stall ->
                        !replicas.copies().contains(stall.group()) && !heartbeats.isKnownToBeLed(stall.group()))
                .map(StallSurvey::problemOf)
                .toList();
    }

    private void look() {
        if (Copies.lacked(replicas, copy.catalog()).allMatch(shard -> heartbeats.isKnownToBeLed(shard.id()))) {
            found = List.of();
            return;
        }
        Futures.onSuccess(
                StallSurvey.of(link),
                survey -> found = survey.report().stalls().stream()
                        .filter(stall -> Copies.isToFoundAgain(stall, replicas))
                        .toList());
    }
}
