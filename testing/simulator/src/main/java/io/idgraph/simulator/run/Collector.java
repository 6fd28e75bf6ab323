package io.idgraph.simulator.run;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends the writes that coincide on a node as the server sends a request for many tenants. */
public final class Collector {
    /** With the short ones a leader answers before all parts have ended. */
    private static final long[] ANSWER_MILLIS = {0, 20, 200, 7_000};

    private final Loop loop;
    private final IdentityService service;
    private final Observer observer;
    private final Map<Integer, List<Part>> byShard = new HashMap<>();

    private record Part(TenantEntry tenant, String spelling, EventBatch batch, CompletableFuture<Outcomes> result) {}

    Collector(Loop loop, IdentityService service, Observer observer) {
        this.loop = loop;
        this.service = service;
        this.observer = observer;
    }

    /** On the node's loop. */
    public CompletableFuture<Outcomes> write(TenantEntry tenant, String spelling, EventBatch batch) {
        int shard = ShardWrite.shardOf(tenant);
        List<Part> parts = byShard.computeIfAbsent(shard, _ -> new ArrayList<>());
        if (shard == ShardWrite.NO_SHARD || parts.stream().anyMatch(part -> part.tenant.id() == tenant.id())) {
            return service.write(tenant, spelling, batch);
        }
        if (parts.isEmpty()) {
            loop.schedule(1, () -> send(shard, parts));
        }
        parts.add(new Part(tenant, spelling, batch, new CompletableFuture<>()));
        return parts.getLast().result;
    }

    private void send(int shard, List<Part> parts) {
        byShard.remove(shard);
        var write = new ShardWrite(
                shard,
                parts.size(),
                parts.stream().mapToInt(part -> part.batch.byteSize()).sum());
        parts.forEach(part -> write.add(part.tenant, part.spelling, part.batch));
        write.onPartEnd(part -> write.complete(part, parts.get(part).result));
        if (parts.size() > 1) {
            observer.count("collectors' calls for several tenants", 1);
        }
        service.writeTogether(write, ANSWER_MILLIS[loop.random().nextInt(ANSWER_MILLIS.length)]);
    }
}
