package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Gathers each tenant's recent refusals from all gateways in the memory of its home's nodes. They are not logged. */
final class Refusals {
    private static final int KEPT_PER_TENANT = 100;
    private static final long SEND_AFTER_MILLIS = 100;
    private static final long CALL_MILLIS = 1_000;
    private static final long KEPT_MILLIS_MIN = 60_000;
    private static final long TIDY_MILLIS = 5_000;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final Shards shards;
    private final Map<Integer, List<Refusal>> unsent = new HashMap<>();
    private final Map<Integer, List<Refusal>> kept = new HashMap<>();

    Refusals(Loop loop, Calls calls, Directory directory, Shards shards) {
        this.shards = shards;
        this.loop = loop;
        this.calls = calls;
        this.directory = directory;
        calls.serve(Method.REFUSALS, (_, in) -> {
            int tenant = in.smallVarint();
            List<Refusal> added = in.list(Refusal::read);
            List<Refusal> all =
                    kept.merge(tenant, added, (old, more) -> newest(Stream.concat(more.stream(), old.stream())));
            return CompletableFuture.completedFuture(
                    new ByteWriter().list(added.isEmpty() ? all : List.of(), Refusal::writeTo));
        });
        loop.every(TIDY_MILLIS, () -> {
            forgetEndedTenants();
            kept.replaceAll(this::withoutPurged);
        });
    }

    /** For a purge. All must go, since a text that could not be read matches no erased identifier. */
    void forget(int tenant) {
        unsent.remove(tenant);
        kept.remove(tenant);
    }

    /** A redelivery may bring an erased person's text back after her purge, so each has its own from the first erasure on. */
    private List<Refusal> withoutPurged(int tenant, List<Refusal> refusals) {
        long oldest = Optional.ofNullable(directory.cachedTenant(tenant))
                .map(entry -> shards.replicaIfAny(entry.home()))
                .map(shard -> shard.tenant(tenant))
                .map(replica -> replica.ownership().active())
                .filter(home -> !home.rules().erasures().isEmpty())
                .map(home -> Duration.ofHours(home.rules().policy().purgeAfterHours())
                        .toMillis())
                .map(millis -> directory.roughMillis() - Math.max(millis, KEPT_MILLIS_MIN))
                .orElse(Long.MIN_VALUE);
        return refusals.isEmpty() || refusals.getLast().receivedMillis() >= oldest
                ? refusals
                : refusals.stream()
                        .filter(each -> each.receivedMillis() >= oldest)
                        .toList();
    }

    private void forgetEndedTenants() {
        if (kept.keySet().stream().anyMatch(tenant -> directory.cachedTenant(tenant) == null)) {
            directory
                    .endedTenants()
                    .filter(tenant -> directory.cachedTenant(tenant) == null)
                    .forEach(this::forget);
        }
    }

    void note(TenantEntry tenant, Refusal refusal) {
        List<Refusal> waiting = unsent.computeIfAbsent(tenant.id(), id -> {
            loop.schedule(SEND_AFTER_MILLIS, () -> Futures.detach(flush(tenant)));
            return new ArrayList<>();
        });
        if (waiting.size() < KEPT_PER_TENANT) {
            waiting.addFirst(refusal);
        }
    }

    CompletableFuture<List<Refusal>> recent(TenantEntry tenant) {
        return flush(tenant).thenCompose(_ -> exchange(tenant, List.of()));
    }

    private CompletableFuture<?> flush(TenantEntry tenant) {
        List<Refusal> waiting = unsent.remove(tenant.id());
        return waiting == null ? CompletableFuture.completedFuture(null) : exchange(tenant, waiting);
    }

    /** Adds refusals at each of the home's nodes, or with none to add, asks what they have. */
    private CompletableFuture<List<Refusal>> exchange(TenantEntry tenant, List<Refusal> added) {
        var request = new ByteWriter().varint(tenant.id()).list(added, Refusal::writeTo);
        List<CompletableFuture<List<Refusal>>> replies = directory.nodesOf(tenant.home()).stream()
                .map(node -> calls.call(node, Method.REFUSALS, request, CALL_MILLIS)
                        .thenApply(reply -> reply.list(Refusal::read))
                        .exceptionally(Futures.fallingBackTo(List::of)))
                .toList();
        return Futures.all(replies)
                .thenApply(_ -> newest(
                        union(replies.stream().map(CompletableFuture::join).toList()).stream()));
    }

    /** Refusals without an ID can look alike, so each is listed as often as any one node has it. */
    private static List<Refusal> union(List<List<Refusal>> lists) {
        List<Refusal> all = new ArrayList<>();
        for (List<Refusal> ofNode : lists) {
            List<Refusal> missing = new ArrayList<>(ofNode);
            all.forEach(missing::remove);
            all.addAll(missing);
        }
        return all;
    }

    private static List<Refusal> newest(Stream<Refusal> refusals) {
        return refusals.sorted(Comparator.comparingLong(Refusal::receivedMillis).reversed())
                .limit(KEPT_PER_TENANT)
                .toList();
    }
}
