package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.recovery.SalvagedEvents.Cursor;
import io.idgraph.cluster.recovery.SalvagedEvents.Part;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The shards' side of a {@link Salvage}: the stand-in's leader runs it, and the others give what they have. */
public final class Salvages {
    /** In place of the part done, if the salvage must begin again with another stand-in. */
    public static final int SPOILT = -1;
    /** All of it is done. */
    public static final int PERCENT = 100;

    public interface Log {
        CompletableFuture<List<HistoryRecord>> page(TenantEntry tenant, HistoryRequest request, long deadline);
    }

    private final LeaderContext context;
    private final Shards shards;
    private final Log log;
    /** By the old tenant. Another leader cannot tell how far one had got, and begins again. */
    private final Map<Integer, Salvage> running = new HashMap<>();

    public Salvages(LeaderContext context, Shards shards, Log log) {
        this.context = context;
        this.shards = shards;
        this.log = log;
    }

    public void serve(Calls calls) {
        calls.serve(Method.SALVAGE, (_, in) -> {
            var address = Address.read(in);
            return step(
                            shards.leader(address.shard()),
                            address.tenant(),
                            TenantRef.read(in),
                            LogEnd.read(in),
                            Remains.read(in))
                    .thenApply(percent -> new ByteWriter().zigzag(percent));
        });
        calls.serve(Method.READ_REMAINS, (_, in) -> {
            var address = Address.read(in);
            Shard shard = shards.leader(address.shard());
            Part part = in.constant(Part.values());
            var page = new SalvagedEvents(Cursor.read(in));
            return shard.latestEvenIfSetAside(address.tenant()).thenApply(tenant -> {
                tenant.ifPresent(here -> SliceCopy.requireSound(shard, here));
                fill(page, part, tenant);
                return page.next()
                        .writeTo(SliceSurvey.of(tenant).writeTo(new ByteWriter()))
                        .optional(page.events().isEmpty() ? null : EventBatch.of(page.events()), EventBatch::writeTo);
            });
        });
    }

    private CompletableFuture<Integer> step(Shard shard, int tenant, TenantRef standIn, LogEnd end, Remains remains) {
        Salvage salvage = running.get(tenant);
        if (salvage == null || !salvage.isInto(shard, standIn)) {
            salvage = new Salvage(context, log, shard, tenant, standIn, end, remains);
            running.put(tenant, salvage);
        }
        return salvage.step();
    }

    private void fill(SalvagedEvents page, Part part, Optional<TenantReplica> tenant) {
        HomeReplica home = LogReplay.homeOf(tenant).orElse(null);
        if (home != null && part == Part.BLOCKS) {
            page.addBlocks(home.rules().blocklist(), context.directory().roughMillis());
        } else if (home != null && part == Part.GIANTS) {
            page.addProfiles(home.rules().giants());
        } else if (tenant.isEmpty() || part == Part.BLOCKS || part == Part.GIANTS) {
            page.addNothingMore();
        } else if (part == Part.PROFILES) {
            page.addProfiles(tenant.get().slice().records());
        } else if (part == Part.HELD_PARTNERS) {
            page.addHeldPartners(tenant.get().slice().records());
        } else {
            page.addPairs(tenant.get().slice().records(), part);
        }
    }
}
