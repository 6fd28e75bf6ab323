package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@link RulesAgainstModelTest} copies the effects of random events. These are the cases that it seldom meets. */
class EffectsTest {
    private final LocalTenant leader = new LocalTenant();

    @Test
    void marksReachALargeProfileWhetherItIsLiveOrRestoredAsBytes() {
        LocalTenant live = new LocalTenant();
        Event[] star = IntStream.range(0, 80)
                .mapToObj(i -> link(1, "login:ada", "cookie:" + i))
                .toArray(Event[]::new);
        leader.apply(star);
        live.apply(star);
        LocalTenant restored = leader.restoredCopy();

        Effects effects = record(link(2, "login:ada", "cookie:3"), link(3, "login:ada", "cookie:75"));

        assertCopied(effects, live);
        assertCopied(effects, restored);
    }

    @Test
    void marksFollowTheirMembersThroughASplitInTheSameBatch() {
        leader.apply(link(1, "cookie:1", "cookie:2"), link(1, "cookie:2", "cookie:3"), link(1, "cookie:3", "cookie:4"));
        LocalTenant follower = leader.restoredCopy();

        Effects effects = record(
                link(2, "cookie:2", "cookie:3"),
                event(Op.UNLINK, "u", 3, "cookie:1", "cookie:2"),
                link(4, "cookie:3", "cookie:4"));

        assertCopied(effects, follower);
    }

    @Test
    void aBlockLeavesTheWholeBatchToEachReplica() {
        LocalTenant follower = leader.restoredCopy();

        Effects effects = record(link(1, "cookie:1"), event(Op.BLOCK, "b", 2, "cookie:1"), link(3, "cookie:2"));

        assertThat(effects.follow(follower.home)).isFalse();
        assertThat(effects.lastPosition()).isEqualTo(3);
    }

    private Effects record(Event... events) {
        return new Effects.Recorder()
                .decide(leader.home, leader.slice, EventBatch.of(List.of(events)), 0, Long.MAX_VALUE)
                .effects();
    }

    private void assertCopied(Effects effects, LocalTenant follower) {
        assertThat(follower.state()).isNotEqualTo(leader.state());
        assertThat(effects.follow(follower.home)).isTrue();
        effects.copyTo(follower.home, follower.slice);
        assertThat(follower.state()).isEqualTo(leader.state());
    }
}
