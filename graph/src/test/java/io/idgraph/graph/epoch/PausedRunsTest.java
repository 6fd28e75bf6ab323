package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.table.Keys;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** However many large epochs a log has, few are half done at once. */
class PausedRunsTest {
    private static final int PEOPLE = 100;

    @Test
    void aLargeRunMayPauseOnlyWhileFewOthersHave() {
        var tenant = new SpreadTenant(new Keys(1), new Random(1));
        tenant.spreadOver(List.of(1, 2));
        tenant.submit(links(0, 70));
        EpochPlan plan = tenant.draft(links(70, 71)).plan();

        List<EpochRun> runs = Stream.generate(
                        () -> new EpochRun(tenant.home, tenant.placement, tenant.memory, plan, 1 << 20))
                .limit(3)
                .toList();
        assertThat(runs).noneMatch(EpochRun::mayPause);

        runs.getFirst().close();
        assertThat(runs).allMatch(EpochRun::mayPause);
    }

    private static List<EventBatch> links(int fromCookie, int toCookie) {
        return List.of(EventBatch.of(IntStream.range(fromCookie * PEOPLE, toCookie * PEOPLE)
                .mapToObj(i -> LocalTenant.link(1, "login:" + i % PEOPLE, "cookie:" + i + "~".repeat(400)))
                .toList()));
    }
}
