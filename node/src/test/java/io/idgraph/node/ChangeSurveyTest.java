package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.api.ChangeSurvey.Place;
import io.idgraph.cluster.api.ChangeSurvey.Verdict;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.result.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reading and awaiting the changes of a shard's tenants together. */
class ChangeSurveyTest {
    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry shop = cluster.put("shop", 1);
    private final TenantEntry neighbour = IntStream.range(0, 20)
            .mapToObj(i -> cluster.put("t" + i, 1))
            .filter(tenant -> tenant.home() == shop.home())
            .findFirst()
            .orElseThrow();
    private final String leader = cluster.lastingLeaderOfHome(shop);
    private final String gateway = leader.equals("n0") ? "n1" : "n0";
    private int cookies;

    @Test
    void aReaderThatIsFarBehindMissesNothingAndHoldsBackNoOther() {
        long end = 0;
        for (int i = 0; i < 60; i++) {
            end = write(neighbour, 200);
        }
        long newest = write(shop, 1);

        for (long after = 1; after < end; ) {
            var findings = ask(survey(new Place(neighbour.id(), after), new Place(shop.id(), 1)))
                    .findings();
            assertThat(HistoryPage.ofChanges(findings.getLast().page(), shop.seed(), 1, 700))
                    .map(Change::position)
                    .containsExactly(newest);
            var page = HistoryPage.ofChanges(findings.getFirst().page(), neighbour.seed(), after, 700);
            long asOf = page.asOf(page.getLast().position());
            assertThat(page)
                    .map(Change::position)
                    .isEqualTo(LongStream.rangeClosed(after + 1, asOf).boxed().toList());
            after = asOf;
        }
    }

    @Test
    void onlyItsOwnTenantsEndAWait() {
        var news = await(ask(ofShop()));
        write(neighbour, 1);
        cluster.world.runFor(5_000);
        assertThat(news).isNotDone();

        write(shop, 1);

        assertThat(cluster.world.await(news, 100)).isTrue();
    }

    @Test
    void aChangeBetweenTheSurveyAndTheWaitEndsItThoughAnotherWaitHasPassedThat() {
        var early = ask(ofShop());
        write(shop, 1);
        var later = await(ask(ofShop()));
        cluster.world.runFor(200);

        assertThat(cluster.world.await(await(early), 100)).isTrue();
        assertThat(later).isNotDone();
    }

    @Test
    void aNewLeaderEndsAWait() {
        var news = await(ask(ofShop()));

        cluster.world.machine(leader).kill();

        assertThat(cluster.world.await(news, 5_000)).isTrue();
    }

    @Test
    void aHomeThatMovesEndsAWaitAndIsThenReadAlone() {
        var news = await(ask(ofShop()));
        int other = shop.home() % 3 + 1;

        cluster.moveHome(shop, other, List.of(other));

        assertThat(cluster.world.await(news, 100)).isTrue();
        assertThat(ask(ofShop()).findings().getFirst().verdict()).isEqualTo(Verdict.READ_ALONE);
    }

    private ChangeSurvey ofShop() {
        return survey(new Place(shop.id(), 1));
    }

    private ChangeSurvey survey(Place... places) {
        return new ChangeSurvey(shop.home(), List.of(places), 700, 300_000);
    }

    private ChangeSurvey.Reply ask(ChangeSurvey survey) {
        return cluster.call(gateway, service -> service.survey(survey));
    }

    private CompletableFuture<Boolean> await(ChangeSurvey.Reply seen) {
        return cluster.call(
                        gateway,
                        service -> CompletableFuture.completedFuture(
                                List.of(service.awaitNews(ofShop(), seen.mark(), 600_000, new CompletableFuture<>()))))
                .getFirst();
    }

    private long write(TenantEntry tenant, int count) {
        return cluster.write(
                        gateway,
                        tenant,
                        Stream.generate(() -> link(1, "cookie:" + cookies++ + "~".repeat(480)))
                                .limit(count)
                                .toArray(Event[]::new))
                .position(count - 1);
    }
}
