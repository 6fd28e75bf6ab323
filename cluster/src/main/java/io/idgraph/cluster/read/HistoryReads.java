package io.idgraph.cluster.read;

import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.history.Feed;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryBounds;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves pages of a tenant's log and changes, from its home or from a former one. */
public final class HistoryReads {
    private static final long WAIT_MILLIS = 1_000;

    private static final long NOT_QUIET = -1;

    private final Shards shards;
    private final ReadMeter meter;

    public HistoryReads(Shards shards, ReadMeter meter) {
        this.shards = shards;
        this.meter = meter;
    }

    public void serve(Calls calls) {
        calls.serve(Method.READ_HISTORY, (_, in) -> fromHome(Address.read(in), HistoryRequest.read(in)));
        calls.serve(Method.READ_LANE, (_, in) -> fromLane(Address.read(in), HistoryRequest.read(in), in.varint()));
        calls.serve(Method.HISTORY_BOUNDS, (_, in) -> bounds(Address.read(in)));
        calls.serve(Method.SURVEY_CHANGES, (_, in) -> survey(shards.leader(in.smallVarint()), in));
        calls.serve(Method.AWAIT_CHANGE, (_, in) -> awaitChange(Address.read(in), in.varint()));
        calls.serve(
                Method.READ_FORMER_HISTORY,
                (_, in) -> fromFormerHome(Address.read(in), HistoryRequest.read(in), in.varint()));
    }

    private CompletableFuture<ByteWriter> bounds(Address address) {
        HistoryBounds bounds = shards.leader(address.shard()).histories().boundsOf(address.tenant());
        return CompletableFuture.completedFuture(bounds.writeTo(new ByteWriter()));
    }

    /** Replies, for each tenant and position, with the end of its log if it has no later change, and else with -1. */
    private static CompletableFuture<ByteWriter> survey(Shard shard, ByteReader in) {
        int[] ids = new int[in.count()];
        long[] answers = new long[ids.length];
        for (int i = 0; i < ids.length; i++) {
            ids[i] = in.smallVarint();
            answers[i] = in.varint();
        }
        return shard.group()
                .readBarrier()
                .thenCompose(_ -> {
                    List<CompletableFuture<?>> busy = new ArrayList<>();
                    for (int i = 0; i < ids.length; i++) {
                        TenantReplica tenant = shard.tenant(ids[i]);
                        long after = answers[i];
                        int place = i;
                        answers[i] = NOT_QUIET;
                        if (tenant != null && tenant.hasWork()) {
                            busy.add(tenant.untilCaughtUp()
                                    .thenRun(() -> answers[place] = quietAt(shard, tenant, after)));
                        } else if (tenant != null) {
                            answers[i] = quietAt(shard, tenant, after);
                        }
                    }
                    return Futures.allEnded(busy);
                })
                .thenApply(_ -> new ByteWriter(2 * ids.length)
                        .add(out -> Arrays.stream(answers).forEach(out::zigzag)));
    }

    private static long quietAt(Shard shard, TenantReplica tenant, long after) {
        HomeReplica home = tenant.ownership().active();
        return home == null
                        || after > home.rules().position()
                        || home.hasLost(after)
                        || endOfChanges(shard, tenant) > after
                ? NOT_QUIET
                : home.rules().position();
    }

    /** Replies with a position that no change lies beyond: at once if that is past {@code after}, and else in a while. */
    private CompletableFuture<ByteWriter> awaitChange(Address address, long after) {
        Shard shard = shards.leader(address.shard());
        return shard.latest(address.tenant())
                .thenCompose(tenant -> tenant.until(
                                () -> tenant.ownership().active() == null || endOfChanges(shard, tenant) > after,
                                WAIT_MILLIS)
                        .thenApply(_ -> new ByteWriter().varint(endOfChanges(shard, tenant))));
    }

    /** The reply names the former home that has these positions, or else is a page. */
    private CompletableFuture<ByteWriter> fromHome(Address address, HistoryRequest request) {
        Shard shard = shards.leader(address.shard());
        return latest(shard, address, request).thenCompose(tenant -> {
            if (tenant.isSetAsideForGood() && tenant.ownership().active() == null) {
                throw new ServiceException(Failure.GONE, "the tenant's home is lost, and its log with it");
            }
            HomeReplica home = tenant.ownership().require();
            home.requireNotLost(request.after());
            home.requireReached(request.after());
            FormerHome former = home.formerHomes().stream()
                    .filter(candidate -> candidate.throughPosition() > request.after())
                    .findFirst()
                    .orElse(null);
            var reply = new ByteWriter().optional(former, FormerHome::writeTo);
            return former != null
                    ? CompletableFuture.completedFuture(reply)
                    : page(shard, address, request, home.rules().position(), reply);
        });
    }

    private CompletableFuture<ByteWriter> fromFormerHome(Address address, HistoryRequest request, long through) {
        Shard shard = shards.leader(address.shard());
        return latest(shard, address, request).thenCompose(tenant -> {
            // A shard that has gone back to before it handed over lacks the end of its part.
            HomeReplica unaware = tenant.ownership().active();
            if (unaware != null) {
                unaware.requireNotLost(through);
            }
            return page(shard, address, request, through, new ByteWriter());
        });
    }

    /** A lane files an epoch's repeats when its write set comes, which may be after the home has answered. */
    private CompletableFuture<ByteWriter> fromLane(Address address, HistoryRequest request, long lastWanted) {
        Shard shard = shards.leader(address.shard());
        return latest(shard, address, request)
                .thenCompose(tenant -> tenant.until(
                        () -> tenant.slice().position() >= lastWanted
                                || tenant.slice().lane().isEmpty(),
                        WAIT_MILLIS))
                .thenCompose(isFiled -> isFiled
                        ? page(shard, address, request, Long.MAX_VALUE, new ByteWriter())
                        : CompletableFuture.failedFuture(ServiceException.tryOtherNode()));
    }

    /** A tenant that is set aside is rebuilt from its log, so that stays readable. */
    private static CompletableFuture<TenantReplica> latest(Shard shard, Address address, HistoryRequest request) {
        return request.feed() == Feed.CHANGES
                ? shard.latest(address.tenant())
                : shard.latestEvenIfSetAside(address.tenant())
                        .thenApply(tenant -> tenant.orElseThrow(HomeOwnership::unknownTenant));
    }

    private static long endOfChanges(Shard shard, TenantReplica tenant) {
        long end = shard.histories().endOfChanges(tenant.ref().id());
        for (FormerHome former : tenant.ownership().require().formerHomes()) {
            end = Math.max(end, former.throughPosition());
        }
        return end;
    }

    private CompletableFuture<ByteWriter> page(
            Shard shard, Address address, HistoryRequest request, long through, ByteWriter reply) {
        History history = shard.histories().of(request.feed());
        if (request.after() < history.droppedThrough(address.tenant())) {
            throw new ServiceException(Failure.GONE, "what follows position " + request.after() + " is no longer kept");
        }
        return meter.runWithDisk(
                address.tenant(),
                () -> history.page(address.tenant(), request.after(), through, request.weight())
                        .thenApply(page -> page.writeTo(reply)));
    }
}
