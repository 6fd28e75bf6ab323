package io.idgraph.testkit.bench;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Replicas;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.load.Driver;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a plan against a cluster, and reports its figures. */
public final class Bench {
    private static final int REPLICAS = 3;
    private static final int TENANT_CALLS_AT_ONCE = 16;
    private static final int PROGRESS_SECONDS = 10;

    /** Below this, the JVMs' own growth drowns that of the data. */
    private static final long IDENTIFIERS_TO_WEIGH_MIN = 500_000;

    /** How the answers are checked. */
    public enum Check {
        EXACT,
        SAMPLE,
        OFF
    }

    /** Each tenant gets at least {@code least} partitions, and enough that none has over {@code peopleEach} people. */
    public record Partitions(int least, int peopleEach) {}

    /** The figures in the order to print them, and what the check found. */
    public record Report(Map<String, Object> figures, Violations violations) {}

    private record Weight(long residentBytes, long identifiers) {}

    private final Api api;
    private final Plan plan;
    private final ServerProcesses servers;
    private final Consumer<String> progress;

    /** {@code serverPids} are all the cluster's processes, or empty if they run on other machines. */
    public Bench(Api api, Plan plan, List<Long> serverPids, Consumer<String> progress) {
        this.api = api;
        this.plan = plan;
        this.servers = new ServerProcesses(serverPids);
        this.progress = progress;
    }

    public Report run(Driver.Settings settings, Partitions partitions, Check check) throws IOException {
        Workers.forEach(plan.tenants(), TENANT_CALLS_AT_ONCE, tenant -> createIfMissing(tenant, partitions));
        var violations = new Violations();
        AnswerCheck answers = switch (check) {
            case EXACT -> new ExactCheck(api, plan, violations);
            case SAMPLE -> new SampleCheck(api, plan.truth(), violations);
            case OFF -> AnswerCheck.NONE;
        };
        Map<String, Object> figures = runPhases(new Driver(api, settings, answers));
        if (check != Check.OFF) {
            progress.accept("checking the answers");
        }
        answers.finish(figures);
        figures.put("check", check.name().toLowerCase(Locale.ROOT));
        if (check != Check.OFF) {
            Replicas.differences(api).forEach(found -> violations.add(Promise.SAVED, found));
            figures.put("correct", violations.isEmpty());
        }
        return new Report(figures, violations);
    }

    private void createIfMissing(String name, Partitions partitions) throws IOException {
        if (api.insist(Request.tenant(name)).status() != Response.NOT_FOUND) {
            return;
        }
        Tenant truth = plan.truth().get(name);
        int needed = truth == null ? 1 : Math.ceilDiv(truth.people(), partitions.peopleEach());
        api.require(Request.putTenant(name, plan.policy(), Math.max(partitions.least(), needed)));
    }

    private Map<String, Object> runPhases(Driver driver) throws IOException {
        servers.awaitQuiet();
        runPhase(driver, plan.phases().getFirst());
        Weight warmedUp = weigh();
        var figures = new LinkedHashMap<String, Object>();
        for (Plan.Phase phase : plan.phases().subList(1, plan.phases().size())) {
            figures.put("traffic", phase.name());
            figures.putAll(runPhase(driver, phase));
        }
        Weight last = weigh();
        figures.put("identifiers", last.identifiers());
        if (last.residentBytes() > 0) {
            figures.put("resident_mib", last.residentBytes() >> 20);
        }
        long added = last.identifiers() - warmedUp.identifiers();
        if (last.residentBytes() > 0 && added >= IDENTIFIERS_TO_WEIGH_MIN) {
            figures.put("bytes_per_identifier", (last.residentBytes() - warmedUp.residentBytes()) / (added * REPLICAS));
        }
        return figures;
    }

    private Map<String, Object> runPhase(Driver driver, Plan.Phase phase) throws IOException {
        // A pause of the driver's own would count as the servers' latency. This puts the next one off.
        System.gc();
        double[] before = servers.cpuSeconds();
        var measurement = new Measurement();
        try (var ticker = Executors.newSingleThreadScheduledExecutor()) {
            var reported = new AtomicLong();
            Runnable tick = () -> {
                long events = measurement.events.sum();
                long rate = (events - reported.getAndSet(events)) / PROGRESS_SECONDS;
                progress.accept("%s: %,d events so far, %,d a second".formatted(phase.name(), events, rate));
            };
            ticker.scheduleAtFixedRate(tick, PROGRESS_SECONDS, PROGRESS_SECONDS, TimeUnit.SECONDS);
            driver.run(phase.load(), measurement);
        }
        servers.awaitQuiet();
        double[] after = servers.cpuSeconds();
        Arrays.setAll(after, i -> after[i] - before[i]);
        Map<String, Object> figures = Figures.of(measurement, after);
        progress.accept(phase.name() + ": " + figures);
        return figures;
    }

    private Weight weigh() throws IOException {
        var identifiers = new AtomicLong();
        Workers.forEach(
                plan.tenants(),
                TENANT_CALLS_AT_ONCE,
                tenant -> identifiers.addAndGet(Answers.counts(api.require(Request.tenant(tenant)))
                        .answer()
                        .identifiers()));
        return new Weight(servers.residentBytes(), identifiers.get());
    }
}
