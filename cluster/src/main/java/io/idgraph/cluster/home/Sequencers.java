package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A {@link Sequencer} for each tenant whose home this node leads. None outlives the term it began in. */
public final class Sequencers {
    private static final long TICK_MILLIS = 200;

    /** A calm tenant gets one tick in this many, since looking at it costs more than its writes do. */
    private static final int TICKS_PER_CALM_TICK = 8;

    /** While neither a shard nor the directory changes, calm tenants get one of those ticks in this many. */
    private static final int TICKS_PER_IDLE_TICK = TICKS_PER_CALM_TICK + 1;

    private final LeaderContext context;
    private final WriteQueue.NodeBudget budget = new WriteQueue.NodeBudget();
    private final SortedMap<Integer, Term> terms = new TreeMap<>();
    private final SweepPace sweepPace;
    private int ticks;

    public Sequencers(LeaderContext context) {
        this.context = context;
        sweepPace = new SweepPace(context.loop());
        context.loop().every(TICK_MILLIS, () -> {
            ticks++;
            List.copyOf(terms.values()).forEach(this::tick);
        });
    }

    public void leadershipChanged(Shard shard, boolean leading) {
        Term ended = leading ? terms.put(shard.id(), new Term(shard)) : terms.remove(shard.id());
        if (ended != null) {
            ended.sequencers.values().forEach(Sequencer::close);
        }
        if (leading) {
            // Slices may be owed an epoch, and reads are waiting for it.
            Futures.onSuccess(shard.group().readBarrier(), _ -> {
                Term term = terms.get(shard.id());
                if (term != null) {
                    tick(term);
                }
            });
        }
    }

    /** Stops the homes that must wait for the open census. Their next sequencers send all that is kept, which may heal a slice. */
    public void holdForCensus(Shard shard) {
        Term term = termOf(shard);
        for (TenantReplica tenant : List.copyOf(shard.tenants())) {
            if (isHeld(shard, tenant)) {
                Optional.ofNullable(term.sequencers.remove(tenant.ref().id())).ifPresent(Sequencer::close);
            }
        }
    }

    public Sequencer of(Shard shard, TenantReplica tenant) {
        if (isHeld(shard, tenant)) {
            throw ServiceException.tryOtherNode();
        }
        return termOf(shard)
                .sequencers
                .computeIfAbsent(tenant.ref().id(), _ -> new Sequencer(context, shard, tenant, budget, sweepPace));
    }

    /** By tenant. One that is new here may have none yet. */
    IntFunction<@Nullable Sequencer> of(Shard shard) {
        return termOf(shard).sequencers::get;
    }

    WriteQueue.NodeBudget budget() {
        return budget;
    }

    private Term termOf(Shard shard) {
        Term term = terms.get(shard.id());
        if (term == null || !term.shard.equals(shard)) {
            throw ServiceException.tryOtherNode();
        }
        return term;
    }

    private void tick(Term term) {
        long news = term.shard.activity() + context.directory().version();
        term.ticksWithoutNews = news == term.news ? term.ticksWithoutNews + 1 : 0;
        term.news = news;
        boolean isIdle = term.ticksWithoutNews > 2 * TICKS_PER_CALM_TICK && ticks % TICKS_PER_IDLE_TICK != 0;
        int[] ids = isIdle ? term.restless.toIntArray() : term.shard.tenantIds();
        term.restless.clear();
        for (int id : ids) {
            Sequencer known = term.sequencers.get(id);
            if (known != null && !known.isCalm()) {
                term.restless.add(id);
            }
            if (known != null && known.hasFailed()) {
                term.sequencers.remove(id);
            } else if (known != null && known.isCalm() && (id + ticks) % TICKS_PER_CALM_TICK != 0) {
                continue;
            }
            TenantReplica tenant = term.shard.tenant(id);
            if (tenant == null || !hasHomeHere(tenant) || isHeld(term.shard, tenant)) {
                // It has been set aside, its home has gone, or it waits.
                Optional.ofNullable(term.sequencers.remove(id)).ifPresent(Sequencer::close);
            } else if (needsSequencer(term, tenant)) {
                of(term.shard, tenant).tick();
                askForPartitions(tenant);
            }
        }
    }

    private boolean isHeld(Shard shard, TenantReplica tenant) {
        OpenCensus census = context.directory().censuses().open();
        if (census == null || shard.isClosed()) {
            return shard.isClosed();
        }
        HomeReplica home = tenant.ownership().active();
        return census.covers(shard.id())
                || (home != null && home.epochsAccepted().keySet().stream().anyMatch(census::covers));
    }

    private static boolean hasHomeHere(TenantReplica tenant) {
        return tenant.ownership().active() != null || tenant.ownership().leaving() != null;
    }

    /** Only the replay may add to a stand-in's log, and a tenant that this node has not heard of could be one. */
    private boolean needsSequencer(Term term, TenantReplica tenant) {

        if (term.sequencers.containsKey(tenant.ref().id())) {
            return true;
        }
        TenantEntry entry = context.directory().cachedTenant(tenant.ref().id());
        return entry != null && !entry.isStandIn();
    }

    /**
     * The gateway of a PUT does this too, but it may die once the policy is saved. Asking by a stand-in's name would make another in its place.
     */
    private void askForPartitions(TenantReplica tenant) {
        HomeReplica home = tenant.ownership().active();
        int partitions = home == null ? 1 : home.rules().policy().partitions();
        TenantEntry wish =
                partitions > 1 ? context.directory().cachedTenant(tenant.ref().id()) : null;
        if (wish != null && !wish.isStandIn()) {
            Futures.detach(context.directory().ensureTenant(wish.name(), partitions, context.deadline()));
        }
    }

    private static final class Term {
        final Shard shard;
        final Int2ObjectMap<Sequencer> sequencers = new Int2ObjectLinkedOpenHashMap<>();

        /** The tenants that were not calm at the last tick. */
        final IntList restless = new IntArrayList();

        long news;
        int ticksWithoutNews;

        Term(Shard shard) {
            this.shard = shard;
        }
    }
}
