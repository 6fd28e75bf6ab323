package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.IdgraphClient;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.AsyncApi;
import io.idgraph.testkit.http.ClusterView;
import io.idgraph.testkit.http.Replicas;
import io.idgraph.testkit.http.Request;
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
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One driver of field traffic, from making the tenants to reading back. */
public final class FieldBench {
    private static final int CALLS_AT_ONCE = 16;
    private static final int WRITE_CONNECTIONS_PER_NODE = 1024;
    private static final int LOOKUP_CONNECTIONS_PER_NODE = 128;
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);

    /** As in the Java client. */
    private static final Duration ROUTES_PERIOD = Duration.ofSeconds(5);

    /** A spread tenant has this many slices for each node's worth of its traffic, and at least this many. */
    private static final int SLICES_PER_NODE = 2;

    private final Api api;
    private final Population population;
    private final FieldTraffic.Mix mix;
    private final Consumer<String> progress;
    private Runnable lookupThreadSetUp = () -> {};

    public FieldBench(Api api, Population population, FieldTraffic.Mix mix, Consumer<String> progress) {
        this.api = api;
        this.population = population;
        this.mix = mix;
        this.progress = progress;
    }

    /** The task runs first on each thread that sends and times lookups. */
    public void setUpLookupThreadsWith(Runnable task) {
        lookupThreadSetUp = task;
    }

    public void backfill(int spread) throws IOException {
        backfill(spread, 0, 1);
    }

    /** Makes the tenants, with the {@code spread} largest on several shards, and sends one driver's share of their people. */
    public void backfill(int spread, int driver, int drivers) throws IOException {
        List<Tenant> tenants = population.tenants();
        double peoplePerNode = tenants.stream().mapToDouble(Tenant::people).sum()
                / ClusterView.of(api.require(Request.cluster())).nodes().size();
        progress.accept("making %,d tenants".formatted(tenants.size()));
        Workers.forEach(IntStream.range(0, tenants.size()).boxed().toList(), CALLS_AT_ONCE, rank -> {
            Tenant tenant = tenants.get(rank);
            int slices = (int) Math.ceil(SLICES_PER_NODE * tenant.people() / peoplePerNode);
            if (mix != FieldTraffic.Mix.PLAIN) {
                api.require(Request.phoneRegion(tenant.name(), Visitor.PHONE_REGION));
            }
            api.require(Request.partitions(tenant.name(), rank < spread ? Math.max(SLICES_PER_NODE, slices) : 1));
        });
        var people = new KnownVisitors(population, mix);
        var sent = new Measurement();
        var share = new Load(people, BatchOrder.counting(driver, people.size(), drivers), 0, 0, Load.NO_LIMIT);
        new Driver(api, new Driver.Settings(CALLS_AT_ONCE, true, false), Observer.NONE).run(share, sent);
        progress.accept("backfilled %,d events in %.0f s".formatted(sent.events.sum(), sent.seconds()));
    }

    /** Sends this driver's share of one round of traffic, to tenants that have had their backfill. */
    public Tally run(FieldLoad load, int round, Violations violations) throws IOException {
        return run(load, round, violations, WaitLog.NONE);
    }

    public Tally run(FieldLoad load, int round, Violations violations, WaitLog waits) throws IOException {
        FieldLoad.Schedule schedule = load.schedule();
        var traffic = new FieldTraffic(population, mix, round, schedule.driver());
        var positions = new ConcurrentHashMap<String, Run.Positions>();
        var router = new Router(api);
        Workers.forEach(population.tenants(), CALLS_AT_ONCE, tenant -> {
            JsonNode info = api.require(Request.tenant(tenant.name())).json();
            positions.put(tenant.name(), new Run.Positions(info.path("position").asLong()));
            router.learn(tenant.name(), info);
        });
        var tally = new Tally();
        try (AsyncApi forWrites = api.async(WRITE_CONNECTIONS_PER_NODE);
                AsyncApi forLookups = api.async(LOOKUP_CONNECTIONS_PER_NODE)) {
            forLookups.loop().execute(lookupThreadSetUp);
            var run = new Run(load, traffic, Window.of(schedule), router, positions, tally, waits, violations);
            var lookups = new LookupSender(
                    run, forLookups, load.lookups().way() == FieldLoad.Way.JAVA_CLIENT ? javaClient() : null);
            var senders = List.of(new Collector(run, forWrites, lookups::lookUpFresh).start(), lookups.start());
            watch(run, senders);
            senders.forEach(CompletableFuture::join);
            ReadBack.check(run, api);
            if (schedule.driver() == 0) {
                Replicas.differences(api).forEach(found -> run.violated(Promise.SAVED, found));
            }
        } catch (CompletionException e) {
            Throwable cause = e.getCause();
            throw cause != null && cause.getCause() instanceof IOException refusal ? refusal : new IOException(e);
        }
        tally.add(Count.DRIVERS, 1);
        tally.add(Count.DRIVERS_EXPECTED, schedule.drivers());
        tally.add(Count.TIMED_MILLIS, schedule.timed().toMillis());
        return tally;
    }

    /** Reads the meters at both ends of the window, and keeps the routes fresh. */
    private void watch(Run run, List<CompletableFuture<?>> senders) throws IOException {
        List<URI> metered = run.load().schedule().driver() == 0 ? run.router().nodes() : List.of();
        Window window = run.window();
        // A node's first page of metrics is slow to make.
        NodeMeters.read(api, metered);
        renewRoutesUntil(run, window.timedFromNanos());
        long ownCpuBefore = ownCpuNanos();
        NodeMeters before = NodeMeters.read(api, metered);
        long period = PROGRESS_PERIOD.toNanos();
        for (long next = window.timedFromNanos() + period; window.endNanos() - next > period / 2; next += period) {
            senders.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
            renewRoutesUntil(run, next);
            progress.accept("%,d events and %,d lookups so far"
                    .formatted(run.tally().get(Count.EVENTS), run.tally().get(Count.LOOKUPS)));
        }
        renewRoutesUntil(run, window.endNanos());
        run.tally().add(Count.DRIVER_CPU_NANOS, ownCpuNanos() - ownCpuBefore);
        NodeMeters.read(api, metered).addUseSince(before, metered, run.tally());
    }

    /** The last renewal is early enough for one that hangs not to delay the meters. */
    private static void renewRoutesUntil(Run run, long endNanos) {
        long period = ROUTES_PERIOD.toNanos();
        for (long left = (endNanos - System.nanoTime() - period / 2) / period; left >= 0; left--) {
            long due = endNanos - period / 2 - left * period;
            if (due - System.nanoTime() > 0) {
                Window.sleepUntil(due);
                run.router().renew();
            }
        }
        Window.sleepUntil(endNanos);
    }

    private IdgraphClient javaClient() {
        IdgraphClient.Builder client = IdgraphClient.builder(api.nodes(), api.key());
        Path authorities = api.authorities();
        return (authorities == null ? client : client.caFile(authorities)).build();
    }

    private static long ownCpuNanos() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }
}
