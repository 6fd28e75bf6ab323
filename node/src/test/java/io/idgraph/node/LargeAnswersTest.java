package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.result.Outcomes;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The results of a full batch, and a page of the log, must fit in one message from the home to the gateway. */
class LargeAnswersTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("shop", 1);
    private final String gateway = cluster.leaderOfHome(tenant).equals("n0") ? "n1" : "n0";

    @Test
    void aFullBatchWhosePairsAreAllHeldIsAnswered() {
        Outcomes outcomes = cluster.write(gateway, tenant, largestBatch("login"));

        assertThat(outcomes.held(outcomes.count() - 1)).hasSize(120).doesNotHaveDuplicates();
    }

    @Test
    void aPageOfTheLargestEventsIsCutShort() {
        Event[] batch = largestBatch("cookie");
        for (int i = 0; i < 9; i++) {
            cluster.write(gateway, tenant, batch);
        }

        List<LogEntry> page = cluster.log(gateway, tenant, 1, 10_000);

        assertThat(page.getFirst().position()).isEqualTo(2);
        assertThat(page.getLast().position()).isEqualTo(1 + page.size());
    }

    @Test
    void theFirstPartsOfASpreadTenantsReadDoNotGetItsLaterOnesRefused() {
        TenantEntry spread = cluster.put("spread", 16);
        cluster.world.runFor(10_000);
        cluster.write(
                gateway,
                spread,
                IntStream.range(0, 500)
                        .mapToObj(person -> link(
                                1,
                                IntStream.range(0, Event.IDENTIFIERS_MAX)
                                        .mapToObj(i -> "cookie:" + person + "!" + i + "~".repeat(480))
                                        .toArray(String[]::new)))
                        .toArray(Event[]::new));
        String[] everyone = IntStream.range(0, 500)
                .mapToObj(person -> "cookie:" + person + "!0" + "~".repeat(480))
                .toArray(String[]::new);

        assertThat(cluster.resolve(gateway, spread, IdentityService.LATEST, everyone)
                        .profiles())
                .hasSize(500)
                .allMatch(profile -> profile.members().size() == Event.IDENTIFIERS_MAX);
    }

    private static Event[] largestBatch(String type) {
        String[] identifiers = IntStream.range(0, Event.IDENTIFIERS_MAX)
                .mapToObj(i -> type + ":" + i + "X".repeat(500))
                .toArray(String[]::new);
        return Collections.nCopies(1_000, link(1, identifiers)).toArray(Event[]::new);
    }
}
