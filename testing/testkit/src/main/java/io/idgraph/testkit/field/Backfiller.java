package io.idgraph.testkit.field;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Driver;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.load.Observer;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Tenant;
import io.idgraph.testkit.traffic.Visitor;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Makes the tenants of field traffic, and sends their people. */
public record Backfiller(Api api, Consumer<String> progress) {
    public static final int USUAL_CONNECTIONS = 16;

    private static final int CALLS_AT_ONCE = 16;
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);

    /** A spread tenant has this many slices for each node's worth of its traffic, and at least this many. */
    private static final int SLICES_PER_NODE = 2;

    /**
     * How one driver sends.
     *
     * @param eventsPerSecond the most from all drivers together, or 0 for no limit
     */
    public record Pace(int driver, int drivers, int connections, double eventsPerSecond) {}

    /** The {@code spread} largest get several shards, and at least one for every {@code peoplePerPartition}. */
    public void makeTenants(Population population, FieldTraffic.Mix mix, int spread, int peoplePerPartition)
            throws IOException {
        List<Tenant> tenants = population.tenants();
        double peoplePerNode = tenants.stream().mapToDouble(Tenant::people).sum()
                / ClusterView.of(api.require(Request.cluster())).nodes().size();
        progress.accept("making %,d tenants".formatted(tenants.size()));
        Workers.forEach(tenants, CALLS_AT_ONCE, tenant -> {
            int forTraffic = (int) Math.ceil(SLICES_PER_NODE * tenant.people() / peoplePerNode);
            int slices = Math.max(forTraffic, Math.ceilDiv(tenant.people(), peoplePerPartition));
            if (mix != FieldTraffic.Mix.PLAIN) {
                api.require(Request.phoneRegion(tenant.name(), Visitor.PHONE_REGION));
            }
            api.require(
                    Request.partitions(tenant.name(), tenant.rank() < spread ? Math.max(SLICES_PER_NODE, slices) : 1));
        });
    }

    public void send(KnownVisitors people, Pace pace, WaitLog waits) throws IOException {
        var sent = new Measurement();
        var share = new Load(
                people,
                BatchOrder.counting(pace.driver(), people.size(), pace.drivers()),
                pace.eventsPerSecond() / pace.drivers(),
                0,
                Load.NO_LIMIT);
        try (var timer = Executors.newSingleThreadScheduledExecutor()) {
            long period = PROGRESS_PERIOD.toMillis();
            var _ = timer.scheduleAtFixedRate(
                    () -> progress.accept("%,d events so far".formatted(sent.events.sum())),
                    period,
                    period,
                    TimeUnit.MILLISECONDS);
            new Driver(api, new Driver.Settings(pace.connections(), true, false), new Lister(waits)).run(share, sent);
        }
        progress.accept("backfilled %,d events in %.0f s".formatted(sent.events.sum(), sent.seconds()));
    }

    private record Lister(WaitLog waits) implements Observer {
        @Override
        public void attempted(String tenant, int events, URI node, long firstSentNanos, Response response) {
            if (response.isOk()) {
                waits.add("ack", firstSentNanos, events, 0, tenant, node);
            } else {
                waits.add("retry", System.nanoTime(), 0, events, tenant + " " + response.status(), node);
            }
        }
    }
}
