package io.idgraph.checks.storms;

import static io.idgraph.testkit.load.Measurement.millisAt;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.bench.SampleCheck;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Driver;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.load.Observer;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Other tenants, on every shard, who send ordinary traffic at a fixed rate through all nodes. */
final class Neighbours {
    static final String TURNED_AWAY = "neighbours_turned_away";

    private static final int TENANTS = 8;
    private static final int BATCH_SIZE = 50;
    private static final int SENDERS_MAX = 128;
    /** With 100,000 people to a storm, 10,000 events and 200 single lookups a second. */
    private static final double EVENTS_PER_PERSON = 0.1;

    private static final double EVENTS_PER_SECOND_MIN = 2500;
    private static final double PROBES_PER_EVENT = 0.02;
    private static final double RATE_KEPT_PERCENT = 90;
    private static final double WRITE_MILLIS_ALLOWED = 100;
    private static final double LOOKUP_MILLIS_ALLOWED = 10;

    private final Api api;
    private final Strength strength;
    private final Population population;
    private final LiveTraffic traffic;
    private final BatchOrder order;
    private final Driver.Settings settings;
    private final double rate;

    /** Creates the tenants, every fourth of them spread, and warms the nodes up with their traffic. */
    Neighbours(Api api, Strength strength, long seed) throws IOException {
        this.api = api;
        this.strength = strength;
        population = new Population(seed, "calm-" + seed + "-", TENANTS, strength.people());
        traffic = new LiveTraffic(population, BATCH_SIZE, 0, 0);
        order = BatchOrder.counting(0, traffic.size(), 1);
        settings = new Driver.Settings(Math.min(SENDERS_MAX, strength.sendersMax()), false, false);
        rate = Math.max(EVENTS_PER_SECOND_MIN, strength.people() * EVENTS_PER_PERSON);
        List<Tenant> tenants = population.tenants();
        for (int i = 0; i < TENANTS; i++) {
            api.require(Request.putTenant(tenants.get(i).name(), Policy.DEFAULT, i % 4 == 1 ? 4 : 1));
        }
        var driver = new Driver(api, settings, Observer.NONE);
        driver.run(Load.all(new Backfill(population, BATCH_SIZE)), new Measurement());
        driver.run(
                new Load(
                        traffic,
                        order,
                        0,
                        rate * PROBES_PER_EVENT,
                        strength.calm().multipliedBy(2)),
                new Measurement());
    }

    /** Times the neighbours in a calm and then during the storm, and compares the two. */
    List<Figure> during(Workers.Task storm, Violations violations) throws IOException {
        var check = new SampleCheck(api, population.tenantsByName(), violations);
        var driver = new Driver(api, settings, check);
        var load = new Load(traffic, order, rate, rate * PROBES_PER_EVENT, Load.NO_LIMIT);
        Measurement calm = driver.runDuring(
                load, () -> LockSupport.parkNanos(strength.calm().toNanos()));
        Measurement stormy = driver.runDuring(load, storm);
        check.finish(new HashMap<>());
        return List.of(
                Figure.atLeast(
                        "neighbours_rate_percent",
                        100.0 * stormy.eventsPerSecond() / Math.max(1, calm.eventsPerSecond()),
                        RATE_KEPT_PERCENT),
                Figure.of("neighbours_calm_ack_p99_ms", millisAt(calm.acknowledgments, 99)),
                compare("neighbours_ack_p99_ms", calm.acknowledgments, stormy.acknowledgments, WRITE_MILLIS_ALLOWED),
                Figure.of("neighbours_calm_lookup_p99_ms", millisAt(calm.singleLookups, 99)),
                compare("neighbours_lookup_p99_ms", calm.singleLookups, stormy.singleLookups, LOOKUP_MILLIS_ALLOWED),
                Figure.of("neighbours_ack_max_ms", millisAt(stormy.acknowledgments, 100)),
                Figure.of(TURNED_AWAY, stormy.overloadedAttempts.sum() + stormy.failedAttempts.sum()));
    }

    private static Figure compare(String name, Histogram calm, Histogram stormy, double allowedMillis) {
        return Figure.atMost(name, millisAt(stormy, 99), Math.max(allowedMillis, 2 * millisAt(calm, 99)));
    }
}
