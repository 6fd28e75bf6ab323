package io.idgraph.checks.storms;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.bench.TenantRecord;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.load.Driver;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.load.Observer;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Batch;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Tenant;
import io.idgraph.testkit.traffic.Traffic;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One storm's new tenant. All that is sent through here goes to any node, and is kept for the checker. */
final class Scene {
    private static final int SENDERS = 16;
    private static final Duration WATCH_PERIOD = Duration.ofMillis(200);

    private final Api api;
    private final Strength strength;
    private final Population population;
    private final long seed;
    private final int partitions;
    private final Neighbours neighbours;
    private final Violations violations;
    private final TenantRecord record;
    private final Consumer<Figure> figures;

    Scene(
            Api api,
            Strength strength,
            String namePrefix,
            long seed,
            Policy policy,
            int partitions,
            Neighbours neighbours,
            Violations violations,
            Consumer<Figure> figures)
            throws IOException {
        this.api = api;
        this.strength = strength;
        this.population = new Population(seed, namePrefix, 1, strength.people());
        this.seed = seed;
        this.partitions = partitions;
        this.neighbours = neighbours;
        this.violations = violations;
        this.figures = figures;
        Response created = api.require(Request.putTenant(tenant().name(), policy, partitions));
        this.record = new TenantRecord(
                api, tenant().name(), policy, Answers.counts(created).asOf(), violations);
    }

    Api api() {
        return api;
    }

    Strength strength() {
        return strength;
    }

    long seed() {
        return seed;
    }

    Population population() {
        return population;
    }

    Tenant tenant() {
        return population.tenants().getFirst();
    }

    boolean isSpread() {
        return partitions > 1;
    }

    Violations violations() {
        return violations;
    }

    TenantRecord record() {
        return record;
    }

    void report(Figure figure) {
        figures.accept(figure);
    }

    Driver driver(int senders) {
        return new Driver(api, new Driver.Settings(Math.min(senders, strength.sendersMax()), false, false), record);
    }

    /** Sends all the traffic as fast as it is taken. */
    Measurement send(Traffic traffic) throws IOException {
        var measurement = new Measurement();
        driver(SENDERS).run(Load.all(traffic), measurement);
        return measurement;
    }

    void send(Batch batch) throws IOException {
        long start = System.nanoTime();
        Response response = api.require(Request.events(batch.tenant(), batch.events()));
        record.acknowledged(batch, () -> batch, new Span(0, start, System.nanoTime()), response);
    }

    Read.Resolved resolve(List<String> identifiers) throws IOException {
        long start = System.nanoTime();
        Response response = api.require(Request.resolveAll(tenant().name(), identifiers, false, Read.LATEST));
        var lookup = new Observer.Lookup(tenant().name(), () -> identifiers, false, Read.LATEST);
        record.lookedUp(lookup, new Span(0, start, System.nanoTime()), response);
        return Answers.resolvedAll(identifiers, response).answer();
    }

    /** Lets the neighbours feel what a short storm has left behind, and gives their percentiles enough calls. */
    void linger() {
        LockSupport.parkNanos(strength.calm().toNanos());
    }

    /** Runs the storm itself, and reports what it did to the neighbours and to the shards' leaders. */
    void rage(Workers.Task storm) throws IOException {
        keepingLog(() -> {
            ClusterView before = ClusterView.of(api.require(Request.cluster()));
            neighbours.during(storm, violations).forEach(figures);
            ClusterView after = ClusterView.of(api.require(Request.cluster()));
            long changed = before.shards().keySet().stream()
                    .filter(shard -> !Objects.equals(leader(before, shard), leader(after, shard)))
                    .count();
            report(Figure.of("shards_with_a_new_leader", changed));
        });
    }

    /** For traffic that would push the system's own events out of the log before the checker has read them. */
    void keepingLog(Workers.Task traffic) throws IOException {
        var over = new AtomicBoolean();
        var watch = new Workers();
        watch.start(() -> {
            while (!over.get()) {
                record.keepUnacknowledgedLog();
                LockSupport.parkNanos(WATCH_PERIOD.toNanos());
            }
        });
        try {
            traffic.run();
        } finally {
            over.set(true);
            watch.join();
        }
    }

    /** Runs one named part of a storm that is not recorded, and of which no neighbour may get an error. */
    void rageUnfelt(String part, Workers.Task storm) throws IOException {
        for (Figure figure : neighbours.during(storm, violations)) {
            double most = figure.name().equals(Neighbours.TURNED_AWAY) ? 0 : figure.most();
            report(new Figure(part + "_" + figure.name(), figure.value(), figure.least(), most));
        }
    }

    private static @Nullable String leader(ClusterView view, String shard) {
        return view.leaderOf(shard).orElse(null);
    }
}
