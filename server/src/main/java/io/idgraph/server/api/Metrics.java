package io.idgraph.server.api;

import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Remark;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A node's Prometheus metrics. Only a few tenants are ever named, so the number of series is bounded. */
public final class Metrics {
    private static final Duration[] BUCKETS = LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 8000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final PrometheusMeterRegistry registry;
    private final Executor loop;
    private final Tags tags;
    private final List<Metrics> allLoops;
    private final Map<RouteStatus, Timer> requests = new ConcurrentHashMap<>();
    private final Map<Enum<?>, Counter> reasons = new ConcurrentHashMap<>();
    private final List<Runnable> gaugeReaders = new CopyOnWriteArrayList<>();
    private final Counter[] saved;

    private record RouteStatus(String route, int status) {}

    private Metrics(PrometheusMeterRegistry registry, Executor loop, Tags tags, List<Metrics> allLoops) {
        this.registry = registry;
        this.loop = loop;
        this.tags = tags;
        this.allLoops = allLoops;
        saved = Arrays.stream(Status.values())
                .map(status -> Counter.builder("idgraph.events.saved")
                        .description("Events that came in through this node and were saved")
                        .tag("status", status.text())
                        .register(registry))
                .toArray(Counter[]::new);
    }

    /** For one loop, which is the thread that scrapes. */
    public static Metrics alone() {
        return ofLoops(List.<Executor>of(Runnable::run)).getFirst();
    }

    /** They share one page. If there are several, what is read on a loop is labelled with its number. */
    public static List<Metrics> ofLoops(List<? extends Executor> loops) {
        var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        List<Metrics> all = new ArrayList<>();
        for (Executor loop : loops) {
            Tags tags = loops.size() == 1 ? Tags.empty() : Tags.of("loop", Integer.toString(all.size()));
            all.add(new Metrics(registry, loop, tags, all));
        }
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        ProcessMeters.bindTo(registry);
        return all;
    }

    /** The value is read on the loop. */
    public void gauge(String name, String description, LongSupplier value) {
        Gauge.builder(name, readOnLoop(value)::get)
                .description(description)
                .tags(tags)
                .register(registry);
    }

    /** A total that only rises. It is read on the loop. */
    public void counter(String name, String description, LongSupplier total) {
        FunctionCounter.builder(name, readOnLoop(total), AtomicLong::get)
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private AtomicLong readOnLoop(LongSupplier value) {
        AtomicLong reading = new AtomicLong();
        gaugeReaders.add(() -> reading.set(value.getAsLong()));
        return reading;
    }

    /** A gauge for each kind that has ever been among those supplied, of how often it is there now. */
    public void countsByKind(String name, String description, Supplier<List<String>> kinds) {
        Map<String, AtomicLong> counts = new HashMap<>();
        gaugeReaders.add(() -> {
            counts.values().forEach(count -> count.set(0));
            for (String kind : kinds.get()) {
                counts.computeIfAbsent(kind, _ -> {
                            AtomicLong count = new AtomicLong();
                            Gauge.builder(name, count::get)
                                    .description(description)
                                    .tags(tags.and("kind", kind))
                                    .register(registry);
                            return count;
                        })
                        .incrementAndGet();
            }
        });
    }

    /** A gauge for each tenant that is supplied, for as long as it is. */
    public void byTenant(String name, String description, Supplier<Map<String, Double>> values) {
        MultiGauge gauges =
                MultiGauge.builder(name).description(description).tags(tags).register(registry);
        gaugeReaders.add(() -> gauges.register(
                values.get().entrySet().stream()
                        .<MultiGauge.Row<?>>map(
                                tenant -> MultiGauge.Row.of(Tags.of("tenant", tenant.getKey()), tenant.getValue()))
                        .toList(),
                true));
    }

    /** To be called before a scrape. Completes on this loop, once every loop has read its own. */
    CompletableFuture<Boolean> readGauges() {
        return CompletableFuture.allOf(allLoops.stream()
                        .map(each ->
                                CompletableFuture.runAsync(() -> each.gaugeReaders.forEach(Runnable::run), each.loop))
                        .toArray(CompletableFuture<?>[]::new))
                .handleAsync((_, thrown) -> thrown, loop)
                .thenCompose(thrown -> thrown == null
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(thrown));
    }

    void answered(String route, int status, long nanos) {
        requests.computeIfAbsent(new RouteStatus(route, status), this::newTimer).record(nanos, TimeUnit.NANOSECONDS);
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
            if (refusal != null) {
                reasons.computeIfAbsent(
                                refusal, _ -> registry.counter("idgraph.events.refused", "reason", refusal.code()))
                        .increment();
            }
            for (Remark.Ignored ignored : remark.ignored()) {
                Flaw flaw = ignored.flaw();
                reasons.computeIfAbsent(
                                flaw, _ -> registry.counter("idgraph.identifiers.ignored", "reason", flaw.code()))
                        .increment();
            }
        }
    }

    String scrape() {
        return registry.scrape();
    }

    private Timer newTimer(RouteStatus key) {
        return Timer.builder("idgraph.http.requests")
                .description("Time from a request's head to the start of its answer")
                .tags("route", key.route(), "status", Integer.toString(key.status()))
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
    }
}
