package io.idgraph.testkit.bench;

import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.OnePerTenant;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.RecordedTraffic;
import io.idgraph.testkit.traffic.Tenant;
import io.idgraph.testkit.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a benchmark sends. The last phase gives the headline figures.
 *
 * @param truth the true people of each tenant, where they are known
 */
public record Plan(List<String> tenants, Policy policy, Map<String, Tenant> truth, List<Phase> phases) {
    private static final int BACKFILL_WARM_UP_PARTS = 5;
    private static final Duration WARM_UP_MAX = Duration.ofSeconds(30);

    /** A named stretch of load. */
    public record Phase(String name, Load load) {}

    /** This driver is number {@code index}, from 0, of {@code count} that divide the batches among them. */
    public record Share(int index, int count) {
        BatchOrder of(long first, long end) {
            return BatchOrder.counting(first + index, end, count);
        }
    }

    /** The rates of the last phase; 0 events a second means as fast as the cluster takes them. */
    public record Rates(double eventsPerSecond, double probesPerSecond) {}

    /** The live traffic: a warm-up half as long, then this many events, or this long if a time is given. */
    public record Live(long events, @Nullable Duration time, int round, double hotKeyShare) {}

    /**
     * A file of traffic. Each rehearsal first sends it to other tenants, so that the nodes' code is compiled by then.
     */
    public record Recording(Path file, int warmLines, int cap, int rehearsals) {}

    /** Generated traffic: a backfill, live traffic, or one after the other. */
    public static Plan generated(
            Population population,
            int batchSize,
            Share share,
            Rates rates,
            Backfill.@Nullable Order backfill,
            @Nullable Live live) {
        var phases = new ArrayList<Phase>();
        if (backfill != null) {
            Rates backfillRates = live == null ? rates : new Rates(0, rates.probesPerSecond());
            phases.addAll(backfillPhases(new Backfill(population, batchSize, backfill), share, backfillRates));
        }
        if (live != null) {
            phases.addAll(livePhases(population, batchSize, share, rates, live));
        }
        return new Plan(
                population.tenants().stream().map(Tenant::name).toList(),
                Policy.DEFAULT,
                population.tenantsByName(),
                phases);
    }

    /** A file's traffic, as plain connected components, in the file's order within each tenant. */
    public static Plan recorded(Recording recording, String tenantPrefix, int batchSize, Rates rates)
            throws IOException {
        List<String> lines = Files.readAllLines(recording.file());
        int warmLines = recording.warmLines();
        if (warmLines >= lines.size()) {
            throw new IOException(recording.file() + " has no lines after the warm-up");
        }
        var warm = RecordedTraffic.parse(lines.subList(0, warmLines), batchSize);
        var timed = RecordedTraffic.parse(lines.subList(warmLines, lines.size()), batchSize);
        var tenants = new LinkedHashSet<String>();
        var phases = new ArrayList<Phase>();
        for (int left = recording.rehearsals(); left >= 0; left--) {
            String prefix = left == 0 ? tenantPrefix : tenantPrefix + "rehearsal-" + left + "-";
            RecordedTraffic first = warm.withTenantPrefix(prefix);
            RecordedTraffic second = timed.withTenantPrefix(prefix);
            tenants.addAll(first.tenants());
            tenants.addAll(second.tenants());
            phases.add(recordedPhase("warm-up", first, new Rates(0, rates.probesPerSecond())));
            phases.add(recordedPhase(left == 0 ? "file" : "rehearsal", second, rates));
        }
        return new Plan(List.copyOf(tenants), Policy.cappedAt(recording.cap()), Map.of(), phases);
    }

    private static List<Phase> backfillPhases(Backfill traffic, Share share, Rates rates) {
        long warmEnd = traffic.size() / BACKFILL_WARM_UP_PARTS;
        return List.of(
                phase("backfill warm-up", traffic, share.of(0, warmEnd), rates, Load.NO_LIMIT),
                phase("backfill", traffic, share.of(warmEnd, traffic.size()), rates, Load.NO_LIMIT));
    }

    private static List<Phase> livePhases(Population population, int batchSize, Share share, Rates rates, Live live) {
        var traffic = new LiveTraffic(population, batchSize, live.round(), live.hotKeyShare());
        Duration time = live.time();
        if (time != null) {
            BatchOrder endless = share.of(0, traffic.size());
            return List.of(
                    phase("steady warm-up", traffic, endless, rates, shorter(time.dividedBy(2), WARM_UP_MAX)),
                    phase("steady", traffic, endless, rates, time));
        }
        long batches = Math.ceilDiv(live.events(), batchSize);
        return List.of(
                phase("steady warm-up", traffic, share.of(0, batches / 2), rates, Load.NO_LIMIT),
                phase("steady", traffic, share.of(batches / 2, batches / 2 + batches), rates, Load.NO_LIMIT));
    }

    private static Phase recordedPhase(String name, RecordedTraffic traffic, Rates rates) {
        var possible = new Rates(rates.eventsPerSecond(), traffic.hasLookups() ? rates.probesPerSecond() : 0);
        return phase(name, traffic, new OnePerTenant(traffic.tenants()), possible, Load.NO_LIMIT);
    }

    private static Phase phase(String name, Traffic traffic, BatchOrder order, Rates rates, Duration limit) {
        return new Phase(name, new Load(traffic, order, rates.eventsPerSecond(), rates.probesPerSecond(), limit));
    }

    private static Duration shorter(Duration a, Duration b) {
        return a.compareTo(b) < 0 ? a : b;
    }
}
