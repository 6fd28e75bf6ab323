package io.idgraph.control.node;

import io.idgraph.control.api.Feature;
import io.idgraph.control.api.Levels;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.identity.RestorePlan;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Guide;
import io.idgraph.replication.Hint;
import io.idgraph.replication.Restart;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells this node's replicas where the catalog has their groups, and how a restore has them go on. */
public final class CatalogGuide implements Guide {

    private static final long DECISION_MILLIS = 2_000;

    private final Loop loop;
    private final Identity identity;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final PeerNews news;
    private final Heartbeats heartbeats;
    private final ClusterClock clock;

    public CatalogGuide(
            Loop loop,
            Identity identity,
            CatalogCopy copy,
            ControlLink link,
            PeerNews news,
            Heartbeats heartbeats,
            ClusterClock clock) {
        this.loop = loop;
        this.identity = identity;
        this.copy = copy;
        this.link = link;
        this.news = news;
        this.heartbeats = heartbeats;
        this.clock = clock;
    }

    @Override
    public Hint hintFor(int group) {
        ShardEntry entry = copy.catalog().group(group);
        Restart restart = restartOf(group);
        if (restart != null && copy.catalog().generationOf(group) < restart.generation()) {
            return new Hint(restart.generation(), 0, restart.members(), List.of());
        }
        if (entry == null) {
            return Hint.NONE;
        }
        return new Hint(entry.generation(), entry.seenAt(), entry.replicas(), entry.wanted());
    }

    @Override
    public CompletableFuture<Boolean> decideLoss(int group, long before, long generation, List<String> voters) {

        var loss = new Change.LossAccepted(group, before, generation, link.localNode(), voters);
        return link.commit(loop.millis() + DECISION_MILLIS, loss)
                .thenApply(_ -> copy.catalog().losses().hasAccepted(loss));
    }

    @Override
    public boolean hasGivenUp(int group) {
        return copy.catalog().hasGivenUp(group) && restartOf(group) == null;
    }

    @Override
    public boolean hasAskedAround() {
        // A restore's plan is the newest word there is, and its control group must start before any other can come.
        RestorePlan plan = identity.plan();
        return news.askedAround().isDone() || (plan != null && plan.isAwaitedBy(copy.catalog()));
    }

    @Override
    public boolean mayGoOnInDoubt(int group) {
        return group == ShardEntry.CONTROL_GROUP
                ? hasAskedAround()
                : heartbeats.isEveryNodeAccountedFor() && !heartbeats.isKnownToBeLed(group);
    }

    /** One node alone is no quorum of any group, so one dead machine stops only its own shards. */
    @Override
    public List<String> awaitedInDoubt() {
        List<String> unheard = heartbeats.isAnswered() ? List.of() : news.askUnheard();
        return unheard.size() > 1 ? unheard : List.of();
    }

    @Override
    public boolean mayAcceptLossOf(int group) {
        return group != ShardEntry.CONTROL_GROUP;
    }

    @Override
    public @Nullable Restart restartOf(int group) {
        RestorePlan plan = identity.plan();
        return plan == null || copy.catalog().generationOf(group) > plan.generation() ? null : plan.restartOf(group);
    }

    @Override
    public boolean hasSpareNode() {
        return copy.catalog().canSpareNode();
    }

    @Override
    public boolean mayLogCopies() {
        return identity.current() >= Levels.SECOND && identity.isSaved();
    }

    @Override
    public boolean maySendFramesAhead() {
        return Feature.FRAMES_AHEAD.isOnAt(identity.current());
    }

    @Override
    public boolean mayTellOfStarving() {
        return Feature.STARVED_FITNESS.isOnAt(identity.current());
    }

    @Override
    public OptionalLong agreedMillis() {
        return clock.agreedMillis();
    }
}
