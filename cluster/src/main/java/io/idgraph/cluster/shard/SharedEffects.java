package io.idgraph.cluster.shard;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.rules.Effects;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.replication.Group;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * Lets a whole tenant's replicas run the rules once between them: the leader does, and the followers copy its
 * {@link Effects}. Only committed events are run, and a position names one event, so effects from any replica are
 * right. A follower that has none runs the rules itself.
 */
final class SharedEffects {
    private final int tenant;
    private final Supplier<Group> group;
    private final EffectsPost post;
    private final boolean isOn;

    /** In order of position. There may be gaps. */
    private final Deque<Effects> received = new ArrayDeque<>(0);

    SharedEffects(int tenant, Supplier<Group> group, ShardContext context) {
        this.tenant = tenant;
        this.group = group;
        post = context.effectsPost();
        isOn = context.settings().sharesEffects();
    }

    void receive(Effects effects, Home home) {
        Effects last = received.peekLast();
        long known = last == null ? home.position() : last.lastPosition();
        if (effects.lastPosition() > known && post.hold(effects)) {
            received.add(effects);
        }
    }

    /** Whether waiting could spare this replica the rules for its next event. */
    boolean mayYetCome(Home home) {
        return isOn && received.isEmpty() && !home.isMidEvent() && !group.get().isLeader();
    }

    /** Like {@link Rules#decide}. */
    Decided decide(Home home, Slice slice, EventBatch batch, int firstEvent, long budget) {
        Effects next = received.peekFirst();
        Group replicas = group.get();
        Decided decided;
        if (next != null && next.follow(home)) {
            decided = next.copyTo(home, slice);
        } else if (isOn && replicas.isLeader()) {
            Effects.Recorded recorded = post.recorder().decide(home, slice, batch, firstEvent, budget);
            post.send(replicas.voters(), replicas.id(), tenant, recorded.effects());
            decided = recorded.decided();
        } else {
            decided = Rules.decide(home, slice, batch, firstEvent, null, budget);
        }
        dropThrough(home.position());
        return decided;
    }

    void close() {
        dropThrough(Long.MAX_VALUE);
    }

    private void dropThrough(long position) {
        while (!received.isEmpty() && received.getFirst().lastPosition() <= position) {
            post.release(received.removeFirst());
        }
    }
}
