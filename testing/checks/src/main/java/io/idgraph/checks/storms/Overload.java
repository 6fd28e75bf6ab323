package io.idgraph.checks.storms;

import static io.idgraph.testkit.load.Measurement.millisAt;

import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.Batch;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Traffic;
import java.io.IOException;
import java.util.List;

/** One tenant finds how much the cluster takes, then offers five times that and never waits or retries. */
final class Overload {
    private static final int BATCH_SIZE = 1000;
    private static final int SENDERS_AT_CAPACITY = 16;
    private static final int TIMES_CAPACITY = 5;
    /** The senders may fall a little behind their timetable. */
    private static final double TIMES_CAPACITY_REACHED = 4.5;

    private static final double ACCEPTED_PERCENT_WANTED = 60;
    private static final double RETRACTIONS_PER_SECOND = 20;

    private final Scene scene;
    private final LiveTraffic traffic;
    private final BatchOrder order;

    Overload(Scene scene) {
        this.scene = scene;
        this.traffic = new LiveTraffic(scene.population(), BATCH_SIZE, 0, 0);
        this.order = BatchOrder.counting(0, traffic.size(), 1);
    }

    void play() throws IOException {
        scene.send(new Backfill(scene.population(), BATCH_SIZE));
        long capacity = findCapacity();
        scene.rage(() -> offerTooMuch(capacity));
        scene.record().verify();
        scene.report(Figure.atMost("saved_unacknowledged", scene.record().unacknowledgedEvents(), 0));
    }

    private long findCapacity() throws IOException {
        var measurement = new Measurement();
        scene.keepingLog(() -> scene.driver(SENDERS_AT_CAPACITY)
                .run(new Load(traffic, order, 0, 0, scene.strength().calm()), measurement));
        return measurement.eventsPerSecond();
    }

    private void offerTooMuch(long capacity) throws IOException {
        var offered = new Measurement();
        var flood = new Load(
                traffic, order, TIMES_CAPACITY * capacity, 0, scene.strength().overload());
        Retractions cures = new Retractions(scene.tenant().name());
        Measurement retracted = scene.driver(SENDERS_AT_CAPACITY)
                .runDuring(
                        new Load(
                                cures,
                                BatchOrder.counting(0, cures.size(), 1),
                                RETRACTIONS_PER_SECOND,
                                0,
                                Load.NO_LIMIT),
                        () -> scene.driver(Integer.MAX_VALUE).offer(flood, offered));
        long events = offered.events.sum() + offered.overloadedAttempts.sum() * BATCH_SIZE;
        scene.report(Figure.of("capacity_events_per_s", capacity));
        scene.report(Figure.atLeast(
                "offered_times_capacity", events / offered.seconds() / capacity, TIMES_CAPACITY_REACHED));
        scene.report(Figure.atLeast(
                "accepted_percent_of_capacity", 100.0 * offered.eventsPerSecond() / capacity, ACCEPTED_PERCENT_WANTED));
        scene.report(Figure.atMost("unanswered_requests", offered.failedAttempts.sum(), 0));
        scene.report(Figure.of("longest_write_ms", offered.longestWrite.get() / 1e6));
        scene.report(Figure.atMost("retractions_refused", retracted.overloadedAttempts.sum(), 0));
        scene.report(Figure.of("retraction_p99_ms", millisAt(retracted.acknowledgments, 99)));
    }

    /** One unlink to a request. */
    private record Retractions(String tenant) implements Traffic {
        @Override
        public long size() {
            return Integer.MAX_VALUE;
        }

        @Override
        public Batch batch(long number) {
            Event unlink = Event.unlink("cure-" + number, 1, "cookie:a-" + number, "cookie:b-" + number);
            return new Batch(tenant, Json.events(List.of(unlink)), 1, List.of());
        }

        @Override
        public Probe probe(long number) {
            return new Probe(tenant, "cookie:a-" + number);
        }
    }
}
