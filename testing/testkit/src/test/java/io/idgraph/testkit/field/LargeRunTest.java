package io.idgraph.testkit.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.testkit.field.FieldLoad.Shape;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.FieldTraffic.Mix;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What field traffic needs on many machines: cells, a backfill in stages, and counts that add up. */
@Tag("long")
class LargeRunTest {
    private static final int EVENTS_PER_SECOND = 2000;

    private final Population population = new Population(1, "t", 3, 20);
    private ModelCluster cluster;
    private Api api;
    private FieldBench bench;

    @BeforeEach
    void backfill() throws IOException {
        cluster = new ModelCluster();
        api = new Api(List.of(cluster.url()), "key", null);
        bench = new FieldBench(api, population, Mix.PLAIN, _ -> {});
        bench.backfill(0);
        bench.keepLedger();
    }

    @AfterEach
    void stop() {
        api.close();
        cluster.close();
    }

    private Tally run(Shape shape, int driver, int drivers) throws IOException {
        var load = new FieldLoad(
                new FieldLoad.Writes(EVENTS_PER_SECOND, shape),
                new FieldLoad.Lookups(0, true, FieldLoad.Way.ROUTED),
                new FieldLoad.Schedule(driver, drivers, null, Duration.ZERO, Duration.ofMillis(250)));
        return bench.run(load, 0, new Violations());
    }

    private Ledger.Outcome runAndReconcile() throws IOException {
        return run(Shape.MIXED, 0, 1).ledger().reconcile(api);
    }

    @Test
    void eachCellsEventsGoToANodeOfThatCell() throws IOException {
        String first = "127.0.0.1:" + cluster.url().getPort();
        String second = "localhost:" + cluster.url().getPort();
        cluster.routes = Map.of(
                "endpoints",
                        List.of(
                                Map.of("url", "http://" + first, "cell", 4),
                                Map.of("url", "http://" + second, "cell", 7)),
                "shards", List.of(List.of(0), List.of(1)),
                "homes", Map.of("t0", 0, "t1", 1, "t2", 0),
                "slots", Map.of(),
                "away", List.of());
        run(Shape.CELL, 0, 1);
        assertThat(cluster.tenantsByHost).isEqualTo(Map.of(first, Set.of("t0", "t2"), second, Set.of("t1")));
    }

    @Test
    void theLedgersOfAllDriversAddUpToTheClustersCounts() throws IOException {
        var whole = new Tally();
        whole.add(run(Shape.MIXED, 0, 2).toJson());
        byte[] second = run(Shape.MIXED, 1, 2).toJson();
        assertThat(whole.ledger().reconcile(api).wrong()).hasSize(3);

        whole.add(second);
        assertThat(whole.ledger().reconcile(api).figures())
                .containsEntry("exact_in_events", 3L)
                .containsEntry("exact_in_identifiers_and_profiles", 3L);
    }

    @Test
    void aLedgerWithoutTheCountsFromBeforeSaysSo() throws IOException {
        Ledger ledger = run(Shape.MIXED, 1, 2).ledger();
        assertThatThrownBy(() -> ledger.reconcile(api)).hasMessageContaining("first driver");
    }

    @Test
    void redeliveriesLeaveTheGraphsCountsExact() throws IOException {
        cluster.losesFirstAnswers = true;
        assertThat(runAndReconcile().figures())
                .containsEntry("wrong", 0)
                .containsEntry("events_redelivered", EVENTS_PER_SECOND / 4L)
                .containsEntry("exact_in_identifiers_and_profiles", 3L);
    }

    @Test
    void oneLostCookieShowsAmongRedeliveries() throws IOException {
        var lost = new AtomicReference<String>();
        cluster.losesFirstAnswers = true;
        cluster.loses = event -> {
            lost.compareAndSet(null, event.identifiers().getFirst());
            return event.identifiers().contains(lost.get());
        };
        assertThat(runAndReconcile().wrong()).hasSize(1);
    }

    @Test
    void aBackfillInStagesSendsEachPersonOnce() throws IOException {
        var larger = new Population(1, "t", 3, 1000);
        assertThat(Ledger.ofBackfill(larger, Mix.PLAIN).reconcile(api).wrong()).hasSize(3);

        var rest = new KnownVisitors(
                larger,
                Mix.PLAIN,
                larger.tenants(),
                tenant -> population.tenants().get(tenant.rank()).people(),
                Backfill.Order.BY_PERSON);
        new Backfiller(api, _ -> {}).send(rest, new Backfiller.Pace(0, 1, 2, 0), WaitLog.NONE);
        assertThat(Ledger.ofBackfill(larger, Mix.PLAIN).reconcile(api).figures())
                .containsEntry("exact_in_events", 3L);
    }
}
