package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.EpochSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.epoch.LoneEpochs;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.placement.RangeMove;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a tenant's data, and then its home, step by step to where the directory wants them. */
final class Relocator {
    private final LeaderContext context;
    private final Shard shard;
    private final TenantReplica tenant;
    private final EpochSender sender;
    private final Handover handover;
    private final MoveConsent consent;
    private boolean isDue;
    private boolean isWantedHere;

    /** {@code onDue} hears when a move that had to wait may go ahead. */
    Relocator(LeaderContext context, Shard shard, TenantReplica tenant, EpochSender sender, Runnable onDue) {
        this.context = context;
        this.shard = shard;
        this.tenant = tenant;
        this.sender = sender;
        handover = new Handover(context, shard, tenant);
        consent = new MoveConsent(context, tenant.ref().id(), () -> {
            isDue = true;
            onDue.run();
        });
    }

    boolean isDue() {
        return isDue;
    }

    /** Whether all of the tenant belonged on this shard at the last look. */
    boolean isWantedHere() {
        return isWantedHere;
    }

    void look(HomeReplica home) {
        TenantEntry wish = wish();
        isWantedHere = wish == null
                || (wish.wantedHome() == shard.id() && wish.wantedShards().equals(List.of(shard.id())));
        isDue = wish != null && hasNextStep(home, wish);
    }

    /** Each step makes the home forget every write set so far. {@code afterEpoch} runs if the step was an epoch. */
    CompletableFuture<?> step(HomeReplica home, Runnable afterEpoch) {
        if (!sender.owesNothing(home)) {
            return CompletableFuture.completedFuture(null);
        }
        TenantEntry wish = wish();
        if (wish == null || !hasNextStep(home, wish)) {
            isDue = false;
            return CompletableFuture.completedFuture(null);
        }
        var epochs = new LoneEpochs(context, shard, tenant.ref(), sender);
        RangeMove move = nextMove(home, wish);
        if (move != null) {
            return epochs.move(home, home.view(), move).thenRun(afterEpoch);
        }
        if (needsLookupTable(home, wish)) {
            return epochs.fillLookupTable(home).thenRun(afterEpoch);
        }
        isDue = false;
        return handover.stop(home, wish.wantedHome());
    }

    CompletableFuture<Void> finishHandover(HomeReplica leaving) {
        return handover.send(leaving).thenAccept(_ -> {});
    }

    /** The data goes first, and nothing overtakes it while it has to wait. */
    private boolean hasNextStep(HomeReplica home, TenantEntry wish) {
        RangeMove move = nextMove(home, wish);
        if (move == null) {
            return needsLookupTable(home, wish) || mayHandOver(wish);
        }
        return consent.allows(move);
    }

    private boolean mayHandOver(TenantEntry wish) {
        return wish.wantedHome() != shard.id() && consent.allowsHandover(shard.id(), wish.wantedHome());
    }

    /** A tenant that only passes through two shards on its way to another needs none. */
    private boolean needsLookupTable(HomeReplica home, TenantEntry wish) {
        return !home.rules().lookupCoverage().isComplete()
                && wish.wantedShards().size() > 1
                && home.view().placement().shards().size() > 1
                && sender.rooms().least(home).of(true) > 0
                && !sender.rooms().debt(home).isFelt();
    }

    private @Nullable TenantEntry wish() {
        return context.directory().cachedTenant(tenant.ref().id());
    }

    private static @Nullable RangeMove nextMove(HomeReplica home, TenantEntry wish) {
        return home.view().placement().nextMove(wish.wantedShards());
    }
}
