package io.idgraph.simulator.run;

import io.idgraph.cluster.read.Publisher;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.Publication;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.graph.placement.Placement;
import io.idgraph.rpc.Method;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.model.Event;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Fails a run in which a home publishes a position that its epoch does not cover. A client would be misled only if a
 * slice lagged too, and it asked that slice within the second, which is too rare to wait for.
 */
public final class PublicationWatch {
    /** Stands in for a placement that a reply leaves out. */
    private static final Publication ANY =
            new Publication(new View(0, 0, 0, Placement.single(1), new TreeMap<>()), false, false);

    private record CallId(String caller, long id) {}

    private record Epoch(int tenant, long number) {}

    private record Published(Epoch epoch, long position) {}

    private final Map<CallId, List<Integer>> tenantsAsked = new HashMap<>();
    private final Map<Epoch, Long> endPositions = new HashMap<>();
    private final List<Published> published = new ArrayList<>();

    public void see(SentCall call) {
        var id = new CallId(call.caller(), call.id());
        if (call.method() == Method.DELIVER_WRITE_SET) {
            seeWriteSet(call.body());
        } else if (call.method() == Method.DELIVER_EARLY_WRITE_SET
                || call.method() == Method.DELIVER_WRITE_SET_AT_TICK) {
            call.body().varint(); // The epoch that it follows.
            seeWriteSet(call.body());
        } else if (call.method() == Method.PUBLISH) {
            tenantsAsked.put(id, call.body().list(PublicationWatch::readTenantAsked));
        } else if (call.method() == null && tenantsAsked.containsKey(id)) {
            tenantsAsked.remove(id).forEach(tenant -> seePublication(tenant, call.body()));
        }
    }

    /** Only changes of policy take positions between epochs. Returns how many publications could be checked. */
    public int check(int tenant, List<LogEntry> log) {
        List<Published> known = published.stream()
                .filter(one -> one.epoch().tenant() == tenant && endPositions.containsKey(one.epoch()))
                .toList();
        for (Published one : known) {
            long end = endPositions.getOrDefault(one.epoch(), 0L);
            if (log.stream()
                    .filter(logged -> end < logged.position() && logged.position() <= one.position())
                    .anyMatch(logged -> logged.entry() instanceof Event)) {
                throw new AssertionError("a promise was broken: " + one + ", though that epoch ended at " + end);
            }
        }
        return known.size();
    }

    private void seeWriteSet(ByteReader request) {
        request.smallVarint(); // The slice's shard.
        int tenant = TenantRef.read(request).id();
        Chunk chunk = Chunk.read(request);
        if (chunk.index() == 0) {
            endPositions.put(new Epoch(tenant, chunk.serial()), new ByteReader(chunk.bytes()).varint());
        }
    }

    private static int readTenantAsked(ByteReader request) {
        int tenant = Address.read(request).tenant();
        request.zigzag(); // The placement that the caller has.
        return tenant;
    }

    private void seePublication(int tenant, ByteReader reply) {
        if (reply.constant(Publisher.Reply.values()) == Publisher.Reply.SPREAD) {
            reply.varint(); // Its age.
            View view = Publication.read(reply, ANY).view();
            published.add(new Published(new Epoch(tenant, view.epoch()), view.position()));
        }
    }
}
