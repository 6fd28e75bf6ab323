package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.client.IdgraphClient;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.field.Tally.Count;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.AsyncApi;
import io.idgraph.testkit.http.Replicas;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.KnownVisitors;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** One driver of field traffic, from making the tenants to reading back. */
public final class FieldBench {
    private static final int CALLS_AT_ONCE = 16;
    private static final int WRITE_CONNECTIONS_PER_NODE = 1024;
    private static final int LOOKUP_CONNECTIONS_PER_NODE = 128;
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);

    /** As in the Java client. */
    private static final Duration ROUTES_PERIOD = Duration.ofSeconds(5);

    private final Api api;
    private final Population population;
    private final FieldTraffic.Mix mix;
    private final Consumer<String> progress;
    private Runnable lookupThreadSetUp = () -> {};
    private boolean keepsLedger;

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

    /**
     * The first driver of a run then reads the tenants' counts before it. The caller reconciles them once all drivers
     * have ended, and compares the replicas then too.
     */
    public void keepLedger() {
        keepsLedger = true;
    }

    public void backfill(int spread) throws IOException {
        backfill(spread, 0, 1);
    }

    /** Makes the tenants, with the {@code spread} largest on several shards, and sends one driver's share of their people. */
    public void backfill(int spread, int driver, int drivers) throws IOException {
        var backfiller = new Backfiller(api, progress);
        backfiller.makeTenants(population, mix, spread, Integer.MAX_VALUE);
        backfiller.send(
                new KnownVisitors(population, mix),
                new Backfiller.Pace(driver, drivers, Backfiller.USUAL_CONNECTIONS, 0),
                WaitLog.NONE);
    }

    /** Sends this driver's share of one round of traffic, to tenants that have had their backfill. */
    public Tally run(FieldLoad load, int round, Violations violations) throws IOException {
        return run(load, round, violations, WaitLog.NONE);
    }

    public Tally run(FieldLoad load, int round, Violations violations, WaitLog waits) throws IOException {
        FieldLoad.Schedule schedule = load.schedule();
        var traffic = new FieldTraffic(population, mix, round, schedule.driver());
        var tally = new Tally();
        var positions = new Run.Positions[population.tenants().size()];
        var router = new Router(api, population.tenants());
        // One call for all, since 30 drivers that asked about each of 2,400 tenants needed most of a minute.
        JsonNode usage = Ledger.usageIn(api);
        Workers.forEach(population.tenants(), CALLS_AT_ONCE, tenant -> {
            // A log reaches at least as far as its count of events.
            JsonNode reached = usage.has(tenant.name())
                    ? usage.path(tenant.name()).path("events")
                    : api.require(Request.tenant(tenant.name())).json().path("position");
            positions[tenant.rank()] =
                    new Run.Positions(reached.asLong(), tally.ledger().of(tenant.name()));
        });
        if (keepsLedger && schedule.driver() == 0) {
            tally.ledger().open(api, population);
        }
        try (AsyncApi forWrites = api.async(WRITE_CONNECTIONS_PER_NODE);
                AsyncApi forLookups = api.async(LOOKUP_CONNECTIONS_PER_NODE)) {
            forLookups.loop().execute(lookupThreadSetUp);
            var run = new Run(load, traffic, Window.of(schedule), router, List.of(positions), tally, waits, violations);
            var lookups = new LookupSender(
                    run, forLookups, load.lookups().way() == FieldLoad.Way.JAVA_CLIENT ? javaClient() : null);
            var senders = List.of(new Collector(run, forWrites, lookups::lookUpFresh).start(), lookups.start());
            watch(run, senders);
            senders.forEach(CompletableFuture::join);
            ReadBack.check(run, api);
            if (schedule.driver() == 0 && !keepsLedger) {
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
