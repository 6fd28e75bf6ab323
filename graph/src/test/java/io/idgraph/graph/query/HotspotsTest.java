package io.idgraph.graph.query;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Hotspots.LargeProfile;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.rules.LocalTenant;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HotspotsTest {
    private static final int LARGER_PROFILES = 100;

    private final LocalTenant tenant = new LocalTenant();

    @Test
    @ExpectedToFail(
            value = "a profile that was pushed off the list comes back only when it changes",
            withExceptions = AssertionError.class)
    void theLargestProfileIsListedOnceLargerOnesHaveSplit() {
        tenant.apply(link(1, "login:quiet", "cookie:a", "cookie:b"));
        for (int i = 0; i < LARGER_PROFILES * 3; i++) {
            tenant.apply(link(1, "device:" + i / 3, "cookie:" + i));
        }

        IntStream.range(0, LARGER_PROFILES).forEach(i -> tenant.apply(event(Op.BLOCK, "b", 2, "device:" + i)));

        assertThat(tenant.read(ReadPlanner::hotspots).largestProfiles())
                .containsExactly(new LargeProfile(tenant.resolve("login:quiet").id(), 3));
    }
}
