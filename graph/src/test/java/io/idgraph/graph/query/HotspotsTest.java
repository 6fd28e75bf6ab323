package io.idgraph.graph.query;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Hotspots.LargeProfile;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.state.TopListRefill;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotspotsTest {
    private static final int LARGER_PROFILES = 100;

    private LocalTenant tenant = new LocalTenant();

    @Test
    void theLargestProfileIsListedOnceLargerOnesHaveSplit() {
        splitAllButOne();

        while (tenant.home.refillOfLargest().isDue()) {
            tenant.home.refillLargest(nextPage());
            tenant = tenant.restoredCopy();
        }

        assertThat(tenant.read(ReadPlanner::hotspots).largestProfiles())
                .containsExactly(new LargeProfile(tenant.resolve("login:quiet").id(), 3));
    }

    @Test
    void aPageThatEventsHaveOvertakenIsIgnored() {
        splitAllButOne();
        TopListRefill.Page page = nextPage();
        tenant.apply(event(Op.UNLINK, "u", 2, "login:quiet", "cookie:a", "cookie:b"));

        tenant.home.refillLargest(page);

        assertThat(tenant.home.refillOfLargest().nextKey()).isZero();
        assertThat(tenant.read(ReadPlanner::hotspots).largestProfiles()).isEmpty();
    }

    @Test
    void growthAloneCallsForNoRefill() {
        IntStream.range(0, 5000).forEach(i -> {
            tenant.apply(link(1, "device:" + i % LARGER_PROFILES, "cookie:" + i));

            assertThat(tenant.home.refillOfLargest().isDue()).isFalse();
        });
    }

    /** Among enough others for several pages. */
    private void splitAllButOne() {
        tenant.apply(
                IntStream.range(0, 20_000).mapToObj(i -> link(1, "login:" + i)).toArray(Event[]::new));
        tenant.apply(link(1, "login:quiet", "cookie:a", "cookie:b"));
        for (int i = 0; i < LARGER_PROFILES * 3; i++) {
            tenant.apply(link(1, "device:" + i / 3, "cookie:" + i));
        }
        IntStream.range(0, LARGER_PROFILES).forEach(i -> tenant.apply(event(Op.BLOCK, "b", 2, "device:" + i)));
        tenant = tenant.restoredCopy();
    }

    private TopListRefill.Page nextPage() {
        return tenant.read(reads ->
                LargestProfiles.page(reads, tenant.home.refillOfLargest().nextKey()));
    }
}
