package io.idgraph.cluster.home;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.admission.IdentifierQuotas;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.flow.Debt;
import io.idgraph.cluster.shard.LoadReport;
import io.idgraph.cluster.shard.News;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.OpenCensus;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The {@link Sequencer}s of the tenants whose homes this node leads. None outlives the term it began in. */
public final class Sequencers {
    private static final long TICK_MILLIS = 200;

    /** So many tenants of a shard are visited at each tick in any case, in a ring, for the chores that only time brings. */
    private static final int RING_VISITS_PER_TICK = 4;

    /** A change of the layout may concern any tenant, so the ring then goes round in this many ticks. */
    private static final int TICKS_PER_FAST_ROUND = 8;

    private static final int VISITS_PER_TASK = 32;

    /** Beyond so many on a shard, a tenant has one only while it is in use. Its first write then takes a second trip. */
    private static final int IDLE_KEPT = 1_024;

    private static final long IDLE_MILLIS = 30_000;

    private final LeaderContext context;
    private final WriteQueue.NodeBudget budget = new WriteQueue.NodeBudget();
    private final SortedMap<Integer, Term> terms = new TreeMap<>();
    private final SweepPace sweepPace;
    private final IdentifierQuotas quotas;

    public Sequencers(LeaderContext context) {
        this.context = context;
        sweepPace = new SweepPace(context.loop());
        quotas = new IdentifierQuotas(context.loop(), context.directory());
        context.loop().every(TICK_MILLIS, () -> terms.values().forEach(this::tick));
        context.loop().every(IDLE_MILLIS, () -> terms.values().forEach(this::dropIdle));
    }

    public SweepPace sweeps() {
        return sweepPace;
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
                    term.due.addAll(IntList.of(shard.tenantIds()));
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
                term.due.add(tenant.ref().id());
                Optional.ofNullable(term.sequencers.remove(tenant.ref().id())).ifPresent(Sequencer::close);
            }
        }
    }

    public Sequencer of(Shard shard, TenantReplica tenant) {
        if (isHeld(shard, tenant)) {
            throw ServiceException.tryOtherNode();
        }
        Term term = termOf(shard);
        Sequencer sequencer = term.sequencers.computeIfAbsent(
                tenant.ref().id(),
                (int id) -> new Sequencer(context, shard, tenant, budget, sweepPace, () -> term.due.add(id)));
        sequencer.wasUsed = true;
        return sequencer;
    }

    public ShardLoad loadOf(Shard shard) {
        Term term = terms.get(shard.id());
        return (term == null ? new LoadReport(shard) : term.report).take();
    }

    /** The tenants that have had erasures, and perhaps some that have left since. */
    public int[] withErasures(Shard shard) {
        Term term = terms.get(shard.id());
        return term == null ? new int[0] : term.withErasures.toIntArray();
    }

    /** None unless this node orders the tenant's log. */
    public Debt debtOfSlices(Shard shard, int tenant) {
        Term term = terms.get(shard.id());
        Sequencer sequencer = term == null ? null : term.sequencers.get(tenant);
        return sequencer == null ? Debt.NONE : sequencer.debtOfSlices();
    }

    public int count() {
        return terms.values().stream().mapToInt(term -> term.sequencers.size()).sum();
    }

    /** By tenant. One that is new here may have none yet. */
    public IntFunction<@Nullable Sequencer> of(Shard shard) {
        return termOf(shard).sequencers::get;
    }

    /** Even an empty tenant takes some of the heap. */
    public void requireRoomForTenant(Shard shard, int tenant) {
        context.capacity().requireDiskFor(shard.id());
        if (context.capacity().room(shard.id(), tenant, true) <= 0) {
            throw Capacity.outOfRoom();
        }
    }

    public IdentifierQuotas quotas() {
        return quotas;
    }

    public WriteQueue.NodeBudget budget() {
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
        if (!term.isTicking) {
            term.isTicking = true;
            term.turnRing(context.directory().layoutVersion());
            if (term.strangersVersion != context.directory().version()) {
                term.strangersVersion = context.directory().version();
                term.due.addAll(term.strangers);
                term.strangers = new IntLinkedOpenHashSet();
            }
            inTasks(term, term.shard.tally().takeChanged(), 0, id -> screen(term, id), () -> {
                int[] due = term.due.toIntArray();
                term.due = new IntLinkedOpenHashSet();
                inTasks(term, due, 0, id -> visit(term, id), () -> term.isTicking = false);
            });
        }
    }

    private void dropIdle(Term term) {
        if (term.sequencers.size() > IDLE_KEPT) {
            inTasks(term, term.sequencers.keySet().toIntArray(), 0, id -> dropIfIdle(term, id), () -> {});
        }
    }

    private void dropIfIdle(Term term, int id) {
        Sequencer sequencer = term.sequencers.get(id);
        TenantReplica tenant = term.shard.tenant(id);
        if (sequencer == null || tenant == null) {
            return;
        }
        if (!sequencer.wasUsed && sequencer.isIdle() && term.sequencers.size() > IDLE_KEPT && isAtRest(term, tenant)) {
            term.sequencers.remove(id);
            sequencer.close();
        }
        sequencer.wasUsed = false;
    }

    private boolean isAtRest(Term term, TenantReplica tenant) {
        HomeReplica home = tenant.ownership().active();
        TenantEntry wish = context.directory().cachedTenant(tenant.ref().id());
        return home != null && wish != null && BackgroundTasks.noneAhead(home, wish, term.shard);
    }

    /** Stops if the term ends. */
    private void inTasks(Term term, int[] ids, int from, IntConsumer action, Runnable then) {
        context.loop().execute(() -> {
            int to = Math.min(ids.length, from + VISITS_PER_TASK);
            for (int i = from; i < to && term.equals(terms.get(term.shard.id())); i++) {
                action.accept(ids[i]);
            }
            if (to < ids.length) {
                inTasks(term, ids, to, action, then);
            } else {
                then.run();
            }
        });
    }

    /** Most tenants have only had a few links, which costs far less to see than a visit does. */
    private static void screen(Term term, int id) {
        TenantReplica tenant = term.shard.tenantInAnyState(id);
        Sequencer known = term.sequencers.get(id);
        if (tenant == null || tenant.takeNews() == News.OTHER || known == null || known.hasChores()) {
            term.due.add(id);
        } else {
            known.wasUsed = true;
            term.report.noteEvents(tenant);
        }
    }

    private void visit(Term term, int id) {
        Optional.ofNullable(term.shard.tenantInAnyState(id)).ifPresent(tenant -> takeNote(term, tenant));
        Sequencer known = term.sequencers.get(id);
        if (known != null && known.hasFailed()) {
            term.sequencers.remove(id);
        }
        TenantReplica tenant = term.shard.tenant(id);
        if (tenant == null || !hasHomeHere(tenant) || isHeld(term.shard, tenant)) {
            // It has been set aside, its home has gone, or it waits.
            Optional.ofNullable(term.sequencers.remove(id)).ifPresent(Sequencer::close);
            if (tenant != null && hasHomeHere(tenant)) {
                term.due.add(id);
            }
        } else if (needsSequencer(term, tenant)) {
            of(term.shard, tenant).tick();
            askForPartitions(tenant);
        }
    }

    /** Keeps the lists that spare others a walk over all tenants. */
    private void takeNote(Term term, TenantReplica tenant) {
        int id = tenant.ref().id();
        tenant.takeNews();
        term.report.consider(tenant);
        HomeReplica home = tenant.ownership().active();
        TenantEntry entry = context.directory().cachedTenant(id);
        if (entry == null && hasHomeHere(tenant)) {
            term.strangers.add(id);
        } else if (entry != null && home != null && !entry.isSettledOn(term.shard.id())) {
            term.report.include(id);
        }
        if (home != null && !home.rules().erasures().isEmpty()) {
            term.withErasures.add(id);
        }
    }

    private boolean isHeld(Shard shard, TenantReplica tenant) {
        OpenCensus census = context.directory().censuses().open();
        if (census == null || shard.isHeld()) {
            return shard.isHeld();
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
        return entry != null && !entry.isStandIn() && (term.sequencers.size() < IDLE_KEPT || !isAtRest(term, tenant));
    }

    /** The gateway of a PUT does this too, but it may die once the policy is saved. A stand-in has asked for its own. */
    private void askForPartitions(TenantReplica tenant) {
        HomeReplica home = tenant.ownership().active();
        int partitions = home == null ? 1 : home.rules().policy().partitions();
        TenantEntry wish =
                partitions > 1 ? context.directory().cachedTenant(tenant.ref().id()) : null;
        if (wish != null && !wish.isStandIn()) {
            Futures.detach(context.directory().widen(wish, partitions, context.deadline()));
        }
    }

    private static final class Term {
        final Shard shard;
        final Int2ObjectMap<Sequencer> sequencers = new Int2ObjectLinkedOpenHashMap<>();

        /** The tenants that the next tick visits. */
        IntSet due = new IntLinkedOpenHashSet();

        /** Those that the directory lacked at this version. */
        IntSet strangers = new IntLinkedOpenHashSet();

        long strangersVersion;
        final IntSet withErasures = new IntLinkedOpenHashSet();
        final LoadReport report;
        boolean isTicking;
        private int[] ring = {};
        private int next;
        private int visitsPerTick;
        private long directoryVersion;

        Term(Shard shard) {
            this.shard = shard;
            report = new LoadReport(shard);
        }

        void turnRing(long version) {
            boolean isFast = visitsPerTick * TICKS_PER_FAST_ROUND >= ring.length;
            if (next == ring.length || (version != directoryVersion && !isFast)) {
                ring = shard.tenantIds();
                next = 0;
                int fast = version == directoryVersion ? 0 : Math.ceilDiv(ring.length, TICKS_PER_FAST_ROUND);
                visitsPerTick = Math.max(RING_VISITS_PER_TICK, fast);
                directoryVersion = version;
            }
            for (int end = Math.min(ring.length, next + visitsPerTick); next < end; next++) {
                due.add(ring[next]);
            }
        }
    }
}
