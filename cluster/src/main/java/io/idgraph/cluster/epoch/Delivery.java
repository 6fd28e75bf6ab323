package io.idgraph.cluster.epoch;

import io.idgraph.cluster.state.Outbox;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.graph.epoch.LookupCopies;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Commits one epoch's write sets to their shards, from here or through helpers. Gives those with little room. */
public record Delivery(LeaderContext context) {
    private static final int SHARDS_PER_HELPER = 12;
    /** It includes the wait for earlier epochs. A home that took the work back when slices are slow would only fall behind. */
    private static final long COMPLETING_MILLIS_MAX = 2_000;

    public void serve(Calls calls) {
        calls.serve(
                Method.PASS_ON_WRITE_SETS,
                (_, in) -> sendFromHere(TenantRef.read(in), Outbox.read(in.varint(), in))
                        .thenApply(full -> new ByteWriter().list(full, (shard, out) -> out.varint(shard))));
        calls.serve(
                Method.COMPLETE_WRITE_SETS,
                (_, in) -> completeHere(TenantRef.read(in), Placement.read(in), Outbox.read(in.varint(), in))
                        .thenApply(full -> new ByteWriter().list(full, (shard, out) -> out.varint(shard))));
    }

    /** For an outbox that lacks its copies. It may overtake the one before, since each slice waits for that. */
    CompletableFuture<List<Integer>> complete(int home, TenantRef tenant, Placement placement, Outbox outbox) {
        Optional<String> helper = context.helpers().next(home, placement.shards(), outbox.epoch());
        if (helper.isEmpty()) {
            return completeHere(tenant, placement, outbox);
        }
        ByteWriter request =
                tenant.writeTo(new ByteWriter()).add(placement::writeTo).varint(outbox.epoch());
        return context.helpers()
                .delegate(
                        helper.get(),
                        Method.COMPLETE_WRITE_SETS,
                        request.add(outbox::writeTo),
                        COMPLETING_MILLIS_MAX,
                        reply -> reply.list(ByteReader::smallVarint),
                        () -> completeHere(tenant, placement, outbox));
    }

    private CompletableFuture<List<Integer>> completeHere(TenantRef tenant, Placement placement, Outbox outbox) {
        LookupCopies.Rule rule = outbox.lackedCopies();
        if (rule == null || !outbox.writeSets().keySet().containsAll(placement.shards())) {
            throw new MalformedException("the write sets are whole, or not those of the placement");
        }
        return new CopyWriter(context.loop(), new Keys(tenant.seed()), placement, outbox, rule)
                .run()
                .thenCompose(whole -> sendFromHere(tenant, whole));
    }

    /** Every shard must have the epoch before. */
    CompletableFuture<List<Integer>> send(int home, boolean homeHasIt, TenantRef tenant, Outbox outbox) {
        SortedMap<Integer, byte[]> direct = new TreeMap<>(outbox.writeSets());
        if (homeHasIt) {
            direct.remove(home);
        }
        // Two senders of one write set would get in each other's way if it took several chunks.
        List<Integer> small = direct.keySet().stream()
                .filter(shard ->
                        outbox.writeSet(shard).length <= context.settings().chunkBytes())
                .toList();
        List<String> helpers = context.helpers().choose(home, small, 0, small.size());
        int shares = Math.min(helpers.size(), Math.ceilDiv(small.size(), SHARDS_PER_HELPER));
        List<CompletableFuture<List<Integer>>> sent = new ArrayList<>();
        for (int i = 0; i < shares; i++) {
            SortedMap<Integer, byte[]> share = new TreeMap<>();
            for (int shard : small.subList(small.size() * i / shares, small.size() * (i + 1) / shares)) {
                share.put(shard, direct.remove(shard));
            }
            // From the end, since the first helpers draft.
            sent.add(sendThrough(helpers.reversed().get(i), tenant, new Outbox(outbox.epoch(), share)));
        }
        sent.add(sendFromHere(tenant, new Outbox(outbox.epoch(), direct)));
        return joined(sent);
    }

    private CompletableFuture<List<Integer>> sendThrough(String helper, TenantRef tenant, Outbox share) {
        ByteWriter request = tenant.writeTo(new ByteWriter()).varint(share.epoch());
        return context.helpers()
                .delegate(
                        helper,
                        Method.PASS_ON_WRITE_SETS,
                        request.add(share::writeTo),
                        Helpers.PATIENCE_MILLIS,
                        reply -> reply.list(ByteReader::smallVarint),
                        () -> sendFromHere(tenant, share));
    }

    private CompletableFuture<List<Integer>> sendFromHere(TenantRef tenant, Outbox outbox) {
        List<CompletableFuture<List<Integer>>> sent = new ArrayList<>();
        outbox.writeSets()
                .forEach((shard, writeSet) ->
                        sent.add(new ChunkSender(context, tenant, shard, Method.DELIVER_WRITE_SET, outbox.epoch())
                                .send(new ArrayDeque<>(List.of(writeSet))::poll)
                                .thenApply(reply -> reply.bool() ? List.of(shard) : List.of())));
        return joined(sent);
    }

    private static CompletableFuture<List<Integer>> joined(List<CompletableFuture<List<Integer>>> lists) {
        return Futures.all(lists)
                .thenApply(_ -> lists.stream()
                        .flatMap(list -> list.resultNow().stream())
                        .toList());
    }
}
