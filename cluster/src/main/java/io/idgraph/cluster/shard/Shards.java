package io.idgraph.cluster.shard;

import io.idgraph.replication.Replicas;
import io.idgraph.replication.TermSurvey;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.ServiceException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The shard replicas on this loop. */
public final class Shards {
    private static final long RAISE_MILLIS = 100;

    private final ShardContext context;
    private final Siblings siblings;
    private final SortedMap<Integer, Shard> running = new TreeMap<>();
    private final Map<Integer, Map<Integer, FailedCommand>> failedByShard = new HashMap<>();
    private final TenantSizes sizes = new TenantSizes();
    private IntPredicate mayAnswer = _ -> false;
    private @Nullable Replicas replicas;
    private BiConsumer<Shard, Boolean> onLeadership = (_, _) -> {};
    private Runnable onClosed = () -> {};
    private long windowsBorrowed;

    /** For a node of one loop. */
    public Shards(ShardContext context) {
        this(context, new Siblings());
    }

    public Shards(ShardContext context, Siblings siblings) {
        this.siblings = siblings;
        this.context = context;
    }

    public void start(Replicas replicas, BiConsumer<Shard, Boolean> leadershipListener) {
        this.replicas = replicas;
        mayAnswer = id -> replicas.group(id) != null;
        onLeadership = leadershipListener;
    }

    /** The listener runs just before the replica frees its memory. */
    public void onReplicaClosed(Runnable listener) {
        onClosed = listener;
    }

    public Shard create(int id) {
        Map<Integer, FailedCommand> failed = failedByShard.computeIfAbsent(id, _ -> new HashMap<>());
        return new Shard(id, context, sizes, failed, new ShardListener() {
            @Override
            public void started(Shard shard) {
                if (running.put(id, shard) == null) {
                    siblings.holdersOf(id).add(Shards.this);
                }
            }

            @Override
            public void leadershipChanged(Shard shard, boolean leading) {
                raiseLevelSoon(shard);
                onLeadership.accept(shard, leading && !shard.awaitsFirstRaise());
            }

            @Override
            public void closed(Shard shard) {
                if (running.remove(id, shard)) {
                    siblings.holdersOf(id).remove(Shards.this);
                    onLeadership.accept(shard, false);
                    onClosed.run();
                }
            }
        });
    }

    /** A leader logs a new level before its next proposal. This is for those that have nothing to propose. */
    public void raiseLevels() {
        all().forEach(this::raiseLevelSoon);
    }

    /** For its leader. Sends the caller away for the moment in which the shard is behind the cluster. */
    public int settledLevelOf(Shard shard) {
        if (shard.level() < context.level().current()) {
            shard.leading();
            throw ServiceException.tryOtherNode();
        }
        return shard.level();
    }

    private void raiseLevelSoon(Shard shard) {
        if (shard.level() < context.level().current()) {
            context.loop().schedule(RAISE_MILLIS, () -> {
                if (shard.isRunning() && shard.group().isLeader()) {
                    shard.leading();
                    raiseLevelSoon(shard);
                }
            });
        }
    }

    public Siblings siblings() {
        return siblings;
    }

    public TermSurvey surveyTerms(List<TermSurvey.Subject> subjects) {
        return Objects.requireNonNull(replicas).surveyTerms(subjects);
    }

    public Collection<Shard> all() {
        return running.values();
    }

    public @Nullable Shard replicaIfAny(int id) {
        Shard shard = replicaEvenIfInDoubt(id);
        return shard == null || shard.isInDoubt() ? null : shard;
    }

    /** For the work that ends a doubt. */
    public @Nullable Shard replicaEvenIfInDoubt(int id) {
        Shard shard = mayAnswer.test(id) ? running.get(id) : null;
        return shard == null || shard.isClosed() || shard.awaitsFirstRaise() ? null : shard;
    }

    /** Null unless a replica here has the tenant and may answer. */
    public @Nullable ReadWindow openWindow(int shardId, int tenantId) {
        Shard shard = replicaIfAny(shardId);
        TenantReplica tenant = shard == null ? null : shard.tenant(tenantId);
        return tenant == null ? null : tenant.openWindow();
    }

    /** Has another of the node's loops open one, and calls back on this loop. Returns false if none has the shard. */
    public boolean borrowWindow(int shardId, int tenantId, Consumer<@Nullable ReadWindow> then) {
        for (Shards lender : siblings.holdersOf(shardId)) {
            if (!lender.equals(this)) {
                lender.context.loop().execute(() -> {
                    ReadWindow window = lender.openWindow(shardId, tenantId);
                    context.loop().execute(() -> {
                        windowsBorrowed += window == null ? 0 : 1;
                        then.accept(window);
                    });
                });
                return true;
            }
        }
        return false;
    }

    public long windowsBorrowed() {
        return windowsBorrowed;
    }

    /** For handlers: the replica here, or else the failure that sends the caller to another node. */
    public Shard replica(int id) {
        Shard shard = replicaIfAny(id);
        if (shard == null) {
            throw ServiceException.tryOtherNode();
        }
        return shard;
    }

    /** The same, if it leads. */
    public Shard leader(int id) {
        Shard shard = replica(id);
        GroupCalls.requireLeader(shard.group());
        return shard;
    }

    /** The same for the census, which alone may call a shard that is closed. */
    public Shard leaderEvenIfClosed(int id) {
        Shard shard = mayAnswer.test(id) ? running.get(id) : null;
        GroupCalls.requireLeader(shard == null ? null : shard.group());
        return Objects.requireNonNull(shard);
    }

    /** See {@link WorkScheduler#joinedParts}. */
    public long joinedParts() {
        return context.scheduler().joinedParts();
    }

    public long bytes() {
        return running.values().stream().mapToLong(Shard::bytes).sum();
    }

    /** The part of {@link #bytes} that is on the Java heap, or reserved there. */
    public long heapBytes() {
        return running.values().stream()
                .mapToLong(shard -> shard.tally().heapBytes)
                .sum();
    }

    /** The part of {@link #heapBytes} that is the write sets of recent epochs. */
    public long epochBytes() {
        return running.values().stream()
                .mapToLong(shard -> shard.tally().epochBytes)
                .sum();
    }

    /** Must be called before the first shard is made. */
    public void setLargeAbove(long bytes) {
        sizes.setLargeAbove(bytes);
    }

    /** Visits the running replicas of the tenants that are large on this node, or have giants here. */
    public void forEachOfLargeTenants(Consumer<TenantReplica> action) {
        sizes.forEachOfLarge(tenant -> {
            if (tenant.isOnRunningShard()) {
                action.accept(tenant);
            }
        });
    }
}
