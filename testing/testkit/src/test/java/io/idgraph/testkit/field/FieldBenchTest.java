package io.idgraph.testkit.field;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.testkit.field.FieldLoad.Shape;
import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.field.Tally.Wait;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver of field traffic, against a cluster that is right and against ones that are not. */
@Tag("long")
class FieldBenchTest {
    private static final int WINDOWS = 5;
    private static final int EVENTS = 100;
    private static final int LOOKUPS = 25;
    private static final Duration TIMED = Duration.ofMillis(50 * WINDOWS);

    private final Violations violations = new Violations();
    private ModelCluster cluster;
    private Api api;
    private FieldBench bench;
    private long backfilled;
    private boolean pipelines;

    @BeforeEach
    void backfill() throws IOException {
        cluster = new ModelCluster();
        api = new Api(List.of(cluster.url()), "key", null);
        bench = new FieldBench(api, new Population(1, "t", 2, 20), FieldTraffic.Mix.PLAIN, _ -> {});
        bench.backfill(0);
        backfilled = cluster.saved();
    }

    @AfterEach
    void stop() {
        api.close();
        cluster.close();
    }

    private Tally run(Shape shape, int driver, int drivers) throws IOException {
        return run(shape, driver, drivers, WaitLog.NONE);
    }

    private Tally run(Shape shape, int driver, int drivers, WaitLog waits) throws IOException {
        double perSecond = 1000.0 / TIMED.toMillis();
        var load = new FieldLoad(
                new FieldLoad.Writes(EVENTS * perSecond, shape),
                new FieldLoad.Lookups(LOOKUPS * perSecond, true, FieldLoad.Way.ROUTED, pipelines),
                new FieldLoad.Schedule(driver, drivers, null, Duration.ZERO, TIMED));
        return bench.run(load, 0, violations, waits);
    }

    @Test
    void driversShareABackfill() throws IOException {
        var other = new FieldBench(api, new Population(1, "u", 2, 20), FieldTraffic.Mix.PLAIN, _ -> {});
        other.backfill(0, 0, 2);
        assertThat(cluster.saved()).isStrictlyBetween(backfilled, 2 * backfilled);
        other.backfill(0, 1, 2);
        assertThat(cluster.saved()).isEqualTo(2 * backfilled);
    }

    @ParameterizedTest
    @EnumSource
    void aCorrectClusterPassesWithEveryRequestTimed(Shape shape) throws IOException {
        Tally tally = run(shape, 0, 1);
        assertThat(violations.broken()).as(violations.toString()).isEmpty();
        assertThat(cluster.saved() - backfilled).isEqualTo(EVENTS);
        assertThat(tally.of(Wait.ACK).getTotalCount()).isEqualTo(EVENTS);
        assertThat(tally.of(Wait.LOOKUP).getTotalCount()).isEqualTo(LOOKUPS);
        assertThat(tally.get(Count.NODE_CPU_NANOS)).isEqualTo(1_000_000_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"different", "incomplete"})
    void rightAnswersDoNotPassUnlessTheReplicasAreEqual(String state) throws IOException {
        cluster.replicas = state;
        run(Shape.MIXED, 0, 1);
        assertThat(violations.broken()).containsExactly(Promise.SAVED);
    }

    @Test
    void eventsMarkedRetryAreSentAgainAndCounted() throws IOException {
        cluster.asksForEachEventTwice = true;
        Tally tally = run(Shape.MIXED, 0, 1);
        assertThat(cluster.saved() - backfilled).isEqualTo(EVENTS);
        assertThat(tally.troubles()).containsEntry("event: overloaded", (long) EVENTS);
    }

    @Test
    void theLogOfWaitsHasEveryLookupAndEveryAttemptToWrite() throws IOException {
        cluster.asksForEachEventTwice = true;
        var csv = new StringWriter();
        run(Shape.MIXED, 0, 1, WaitLog.to(csv));
        List<String> lines = csv.toString().lines().toList();
        assertThat(lines)
                .filteredOn(line -> line.matches("lookup,\\d{13},\\d+,1,0,t[01]," + cluster.url()))
                .hasSize(LOOKUPS);
        int each = EVENTS / WINDOWS;
        assertThat(lines)
                .filteredOn(line -> line.endsWith(",0," + each + ",," + cluster.url()))
                .hasSize(WINDOWS);
        assertThat(lines)
                .filteredOn(line -> line.endsWith("," + each + ",0,," + cluster.url()))
                .hasSize(WINDOWS);
    }

    @Test
    void aStalledTenantDoesNotHoldBackAnother() throws IOException {
        var windowsOfOther = new AtomicInteger();
        var otherIsDone = new CompletableFuture<Boolean>().completeOnTimeout(false, 8, TimeUnit.SECONDS);
        cluster.beforeCall = path -> {
            if (path.endsWith("/t0/events")) {
                otherIsDone.join();
            } else if (path.endsWith("/t1/events") && windowsOfOther.incrementAndGet() == WINDOWS) {
                otherIsDone.complete(true);
            }
        };
        run(Shape.TENANT, 0, 1);
        assertThat(otherIsDone).isCompletedWithValue(true);
    }

    @Test
    void lostLinksAreNoticed() throws IOException {
        cluster.tampering = event -> Event.link(event.ts(), event.identifiers().getFirst());
        Tally tally = run(Shape.MIXED, 0, 1);
        assertThat(violations.broken()).contains(Promise.SAVED);
        assertThat(new FieldFigures(tally).isCorrect()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"-1, SAVED", "1, PREFIX"})
    void marksThatAreAMillisecondOffAreNoticed(long millis, Promise broken) throws IOException {
        cluster.marksOffBy = millis;
        run(Shape.MIXED, 0, 1);
        assertThat(violations.broken()).containsExactly(broken);
    }

    @Test
    void answersOlderThanAskedForAreNoticed() throws IOException {
        cluster.readsBehindBy = 2 * EVENTS;
        run(Shape.MIXED, 0, 1);
        assertThat(violations.broken()).contains(Promise.FRESH);
    }

    @Test
    void pipelinedLookupsAreAllTimedAndChecked() throws IOException {
        pipelines = true;
        assertThat(run(Shape.MIXED, 0, 1).of(Wait.LOOKUP).getTotalCount()).isEqualTo(LOOKUPS);
        assertThat(violations.broken()).as(violations.toString()).isEmpty();

        cluster.readsBehindBy = 4 * EVENTS;
        run(Shape.MIXED, 0, 1);
        assertThat(violations.toString()).contains("asked for no earlier than");
    }

    @Test
    void theDriversOfARunAddUpOnlyWhenAllAreThere() throws IOException {
        var whole = new Tally();
        whole.add(run(Shape.MIXED, 0, 2).toJson());
        assertThatThrownBy(() -> FieldFigures.ofWholeRun(whole)).hasMessageContaining("each driver");
        whole.add(run(Shape.MIXED, 1, 2).toJson());
        assertThat(FieldFigures.ofWholeRun(whole).asMap()).containsEntry("seconds", 0.25);
        assertThat(whole.of(Wait.ACK).getTotalCount()).isEqualTo(EVENTS);
        assertThat(whole.get(Count.NODE_CPU_NANOS)).as("read by one driver").isEqualTo(1_000_000_000);
    }

    @Test
    void aDriverThatIsLateSaysSo() {
        var tally = new Tally();
        tally.add(Count.DRIVERS, 1);
        tally.of(Wait.LOOKUP_LATENESS).recordValue(Duration.ofMillis(1).toNanos());
        assertThat(new FieldFigures(tally).warning()).isEmpty();
        tally.of(Wait.LOOKUP_LATENESS).recordValue(Duration.ofMillis(5).toNanos());
        assertThat(new FieldFigures(tally).warning()).isPresent();
    }
}
