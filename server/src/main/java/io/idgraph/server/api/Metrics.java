package io.idgraph.server.api;

import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.Metering;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Remark;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A node's Prometheus metrics. Only the {@link TenantMetrics} name tenants. */
public final class Metrics {
    private static final Duration[] BUCKETS = LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 8000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final PrometheusMeterRegistry registry;
    private final Executor loop;
    private final Map<RouteStatus, Timer> requests = new ConcurrentHashMap<>();
    private final Map<Enum<?>, Counter> reasons = new ConcurrentHashMap<>();
    private final LoopReadings readings;
    private final TenantMetrics tenants;
    private final Map<String, Route.Kind> kindsByPath;
    private final Counter handedBack;
    private final Counter[] saved;
    private final Counter[] localLookups;

    private record RouteStatus(String route, int status) {}

    /** Spares one thread's requests of one route the search for their timers. */
    final class RouteTimers {
        private final String route;
        private @Nullable Timer found;
        private @Nullable Timer notFound;

        private RouteTimers(String route) {
            this.route = route;
        }

        void record(int status, long nanos) {
            Timer timer = status == 200 ? found : status == 404 ? notFound : null;
            if (timer == null) {
                timer = timerOf(route, status);
                found = status == 200 ? timer : found;
                notFound = status == 404 ? timer : notFound;
            }
            timer.record(nanos, TimeUnit.NANOSECONDS);
        }
    }

    public Metrics() {
        this(
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                new LoopReadings(),
                new TenantMetrics(),
                new ConcurrentHashMap<>(),
                Runnable::run);
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        ProcessMeters.bindTo(registry);
    }

    private Metrics(
            PrometheusMeterRegistry registry,
            LoopReadings readings,
            TenantMetrics tenants,
            Map<String, Route.Kind> kindsByPath,
            Executor loop) {
        this.kindsByPath = kindsByPath;
        this.tenants = tenants;
        this.registry = registry;
        this.readings = readings;
        this.loop = loop;
        saved = Arrays.stream(Status.values())
                .map(status -> Counter.builder("idgraph.events.saved")
                        .description("Events that came in through this node and were saved")
                        .tag("status", status.text())
                        .register(registry))
                .toArray(Counter[]::new);
        handedBack = Counter.builder("idgraph.events.handed.back")
                .description("Events of requests for many tenants that got the status retry")
                .register(registry);
        localLookups = Arrays.stream(LocalOutcome.values())
                .map(outcome -> Counter.builder("idgraph.lookups.local")
                        .description("Lookups that were tried straight on this node's tables")
                        .tag("outcome", outcome.name().toLowerCase(Locale.ROOT))
                        .register(registry))
                .toArray(Counter[]::new);
    }

    /** The same metrics, for registering values that are read on this loop. */
    public Metrics on(Executor other) {
        return new Metrics(registry, readings, tenants, kindsByPath, other);
    }

    /** The value is read on the loop, and added to those of the other loops. */
    public void gauge(String name, String description, LongSupplier value) {
        gauge(name, description, Long::sum, value);
    }

    /** For a value that the loops' readings do not add up to. */
    public void gauge(String name, String description, LongBinaryOperator combine, LongSupplier value) {
        readOnLoop(
                value,
                readings.add(
                        name,
                        combine,
                        total -> Gauge.builder(name, total::getAsLong)
                                .description(description)
                                .register(registry)));
    }

    /** A total that only rises. It is read on the loop. */
    public void counter(String name, String description, LongSupplier total) {
        readOnLoop(
                total,
                readings.add(
                        name,
                        Long::sum,
                        sum -> FunctionCounter.builder(name, sum, LongSupplier::getAsLong)
                                .description(description)
                                .register(registry)));
    }

    private void readOnLoop(LongSupplier source, AtomicLong reading) {
        readings.addReader(loop, () -> reading.set(source.getAsLong()));
    }

    /** A gauge for each kind that has ever been among those supplied, of how often any loop has it now. */
    public void countsByKind(String name, String description, Supplier<List<String>> kinds) {
        Map<String, AtomicLong> counts = new HashMap<>();
        readings.addReader(loop, () -> {
            counts.values().forEach(count -> count.set(0));
            for (String kind : kinds.get()) {
                counts.computeIfAbsent(
                                kind,
                                _ -> readings.add(
                                        name + "/" + kind,
                                        Math::max,
                                        total -> Gauge.builder(name, total::getAsLong)
                                                .description(description)
                                                .tag("kind", kind)
                                                .register(registry)))
                        .incrementAndGet();
            }
        });
    }

    /** Takes a task's name and its nanoseconds. For one thread. */
    public ObjLongConsumer<String> timesByTask(String name, String description) {
        Map<String, Timer> timers = new HashMap<>();
        return (task, nanos) -> timers.computeIfAbsent(
                        task,
                        _ -> Timer.builder(name)
                                .description(description)
                                .tag("task", task)
                                .register(registry))
                .record(nanos, TimeUnit.NANOSECONDS);
    }

    public void busiestTenants(Metering metering) {
        tenants.add(loop, metering);
    }

    /** Call it on any thread. */
    public void reportActivity(Metering metering) {
        loop.execute(() -> metering.reportActivity(() -> readGauges()
                .thenApplyAsync(
                        _ -> new NodeActivity(registry.getPrometheusRegistry().scrape(), kindsByPath).toJson())
                .whenCompleteAsync((_, _) -> {}, loop)));
    }

    /** Tells which requests are writes and lookups. */
    void classify(List<Route> routes) {
        routes.stream()
                .filter(route -> route.kind().isQuick())
                .forEach(route -> kindsByPath.put(route.path(), route.kind()));
    }

    void handedBack(int events) {
        handedBack.increment(events);
    }

    TenantMetrics tenants() {
        return tenants;
    }

    /** To be called before a scrape. It completes on any thread. */
    CompletableFuture<Void> readGauges() {
        return readings.read();
    }

    void answered(String route, int status, long nanos) {
        timerOf(route, status).record(nanos, TimeUnit.NANOSECONDS);
    }

    RouteTimers timersOf(String route) {
        return new RouteTimers(route);
    }

    void triedLocally(LocalOutcome outcome) {
        localLookups[outcome.ordinal()].increment();
    }

    void saved(Outcomes outcomes) {
        int[] counts = new int[saved.length];
        for (int event = 0; event < outcomes.count(); event++) {
            counts[outcomes.status(event).ordinal()]++;
        }
        for (int status = 0; status < counts.length; status++) {
            if (counts[status] > 0) {
                saved[status].increment(counts[status]);
            }
        }
    }

    void remarked(List<Remark> remarks) {
        for (Remark remark : remarks) {
            RefusalReason refusal = remark.refusal();
            if (refusal != null && remark.isRefused()) {
                count(refusal, refusal.code(), "idgraph.events.refused", "Events that this node refused");
            }
            for (Remark.Ignored ignored : remark.ignored()) {
                Flaw flaw = ignored.flaw();
                count(
                        flaw,
                        flaw.code(),
                        "idgraph.identifiers.ignored",
                        "Identifiers that this node left out of events");
            }
        }
    }

    String scrape() {
        return registry.scrape();
    }

    private void count(Enum<?> reason, String code, String name, String description) {
        reasons.computeIfAbsent(
                        reason,
                        _ -> Counter.builder(name)
                                .description(description)
                                .tag("reason", code)
                                .register(registry))
                .increment();
    }

    private Timer timerOf(String route, int status) {
        return requests.computeIfAbsent(new RouteStatus(route, status), this::newTimer);
    }

    private Timer newTimer(RouteStatus key) {
        return Timer.builder("idgraph.http.requests")
                .description("Time from a request's head to the start of its answer")
                .tags("route", key.route(), "status", Integer.toString(key.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
