package io.idgraph.checks.faults;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.bench.SampleCheck;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Driver;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.nodes.Nodes;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Times what clients of the surviving nodes feel when a leader is lost at 70% of peak load: how long
 * writes wait, and how {@code at_least} lookups fare in the seconds around it.
 */
public final class Failover {
    private static final int TENANTS = 8;
    private static final int PEOPLE = 100_000;
    private static final int BATCH_SIZE = 500;
    private static final int LANES = 16;
    private static final double PROBES_PER_SECOND = 1000;
    private static final double SHARE_OF_PEAK = 0.7;
    private static final Duration PEAK_TIME = Duration.ofSeconds(5);
    private static final Duration BEFORE_FAULT = Duration.ofSeconds(1);
    private static final Duration WINDOW = Duration.ofSeconds(6);

    /** How the leader is lost. */
    public enum Loss {
        KILL,
        PAUSE
    }

    private final Cluster cluster;
    private final Population population;
    private final LiveTraffic traffic;
    private final BatchOrder order;
    private final Violations violations = new Violations();
    private final SampleCheck check;
    private final Driver driver;

    /** Creates and fills the tenants, each over this many partitions. */
    public Failover(Nodes nodes, Api api, long seed, int partitions) throws IOException {
        this.cluster = new Cluster(nodes, api);
        this.population = new Population(seed, "failover-" + partitions + "-", TENANTS, PEOPLE);
        this.traffic = new LiveTraffic(population, BATCH_SIZE, 0, 0);
        this.order = BatchOrder.counting(0, traffic.size(), 1);
        this.check = new SampleCheck(api, population.tenantsByName(), violations);
        this.driver = new Driver(api, new Driver.Settings(LANES, false, true), check);
        for (Tenant tenant : population.tenants()) {
            api.require(Request.putTenant(tenant.name(), Policy.DEFAULT, partitions));
        }
        var backfill = new Backfill(population, BATCH_SIZE);
        driver.run(
                new Load(backfill, BatchOrder.counting(0, backfill.size(), 1), 0, 0, Load.NO_LIMIT), new Measurement());
        send(0, PEAK_TIME);
    }

    public Violations violations() {
        return violations;
    }

    /** Loses the leader of the largest tenant, brings it back, and returns the figures. */
    public Map<String, Object> measure(Loss loss) throws IOException {
        cluster.awaitHealthy();
        long peak = send(0, PEAK_TIME).eventsPerSecond();
        int victim =
                cluster.homeReplicas(population.tenants().getFirst().name()).getFirst();
        cluster.api().removeNode(cluster.nodes().url(victim));
        var saboteur = new Workers();
        saboteur.start(() -> {
            LockSupport.parkNanos(BEFORE_FAULT.toNanos());
            if (loss == Loss.KILL) {
                cluster.nodes().kill(victim);
            } else {
                cluster.pause(victim);
            }
        });
        Measurement during = send(peak * SHARE_OF_PEAK, WINDOW);
        saboteur.join();
        if (loss == Loss.KILL) {
            cluster.nodes().start(victim);
        } else {
            cluster.resume(victim);
        }
        cluster.api().addNode(cluster.nodes().url(victim));
        cluster.awaitHealthy();

        var figures = new LinkedHashMap<String, Object>();
        figures.put("peak_events_per_s", peak);
        figures.put(
                "longest_write_ms", Duration.ofNanos(during.longestWrite.get()).toMillis());
        figures.put("at_least_lookup_p99_ms", Measurement.millisAt(during.singleLookups, 99));
        figures.put("at_least_lookup_max_ms", Measurement.millisAt(during.singleLookups, 100));
        check.finish(figures);
        return figures;
    }

    private Measurement send(double eventsPerSecond, Duration time) throws IOException {
        var measurement = new Measurement();
        driver.run(new Load(traffic, order, eventsPerSecond, PROBES_PER_SECOND, time), measurement);
        return measurement;
    }
}
