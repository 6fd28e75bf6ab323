package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.slice.Scan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A scan copies a giant in steps, and still shows the moment at which it was opened. */
class GiantScanTest {
    private static final String LEFT = "device:left";
    private static final String RIGHT = "device:right";

    static List<Event> changes() {
        return List.of(
                link(9, LEFT, "cookie:0"),
                link(9, RIGHT, "cookie:new"),
                link(9, LEFT, RIGHT),
                event(Op.UNLINK, "v", 9, RIGHT, "cookie:1"),
                event(Op.BLOCK, "b", 9, LEFT));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void anEventMayComeAfterAnyChunk(Event change) {
        LocalTenant unscanned = withTwins();
        List<String> before = unscanned.state();
        unscanned.apply(change);

        for (int chunksBefore = 0, chunks = 1; chunksBefore < chunks; chunksBefore++) {
            LocalTenant tenant = withTwins();
            var copy = new LocalTenant();
            LocalTenant.drain(tenant.slice.scan(), copy.slice::apply);
            chunks = 0;
            try (Scan scan = tenant.home.scan()) {
                for (byte[] chunk = scan.next(); chunk != null; chunk = scan.next()) {
                    copy.home.restore(chunk);
                    if (chunks++ == chunksBefore) {
                        tenant.apply(change);
                    }
                }
            }

            assertThat(copy.state()).isEqualTo(before);
            assertThat(tenant.state()).isEqualTo(unscanned.state());
        }
    }

    @Test
    void evenARepeatPausesWhileItsGiantIsCopied() {
        LocalTenant tenant = withTwins();
        var repeat = EventBatch.of(List.of(link(9, LEFT, "cookie:0")));

        try (Scan _ = tenant.home.scan()) {
            assertThat(Rules.decide(tenant.home, tenant.slice, repeat, 0, 1_000).eventCount())
                    .isZero();
        }
    }

    /** Their record has a hole, a held pair and former IDs. */
    private static LocalTenant withTwins() {
        var tenant = new LocalTenant();
        tenant.home.changePolicy(new PolicyChange(100_000, null, null, false, null, null).withWeakJoins(WeakJoins.ANY));
        tenant.apply(IntStream.range(0, 2_400)
                .mapToObj(i -> link(1, i % 2 == 0 ? LEFT : RIGHT, "cookie:" + i))
                .toArray(Event[]::new));
        tenant.apply(link(2, LEFT, RIGHT), event(Op.BLOCK, "a", 3, "cookie:7"), event(Op.UNLINK, "u", 4, LEFT, RIGHT));
        return tenant;
    }
}
