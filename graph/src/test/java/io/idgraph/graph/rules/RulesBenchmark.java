package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.Counts;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import io.idgraph.testkit.traffic.Traffic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Times the rules alone, on one thread, by its CPU time. Not a test: run it with the test class path and
 * {@code traffic PEOPLE}, {@code splits} or {@code hub}.
 */
final class RulesBenchmark {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int BATCH = 500;
    private static final int LOOKUPS_PER_BATCH = BATCH * 2 / 15;
    private static final int LOOKUPS = 200_000;
    private static final int FLOOD = 5_000_000;
    private static final int GIANT = 50_000;
    private static final int HALF = GIANT / 2;

    private RulesBenchmark() {}

    static void main(String[] args) {
        switch (args[0]) {
            case "traffic" -> traffic(Integer.parseInt(args[1]));
            case "splits" -> splits();
            default -> hub();
        }
    }

    private static void traffic(int people) {
        Population population = new Population(1, "t", 1, people);
        List<EventBatch> backfill = pack(new Backfill(population, BATCH), Long.MAX_VALUE);
        List<EventBatch> live = pack(new LiveTraffic(population, BATCH, 0, 0), 4000);
        for (int run = 0; run < 5; run++) {
            LocalTenant tenant = new LocalTenant();
            time("backfill", tenant, backfill);
            Counts counts = tenant.home.counts();
            long bytes = tenant.slice.bytes() + tenant.home.bytes();
            time("steady", tenant, live);
            timeLookups(tenant, backfill, 1);
            timeLookups(tenant, backfill, LOOKUPS_PER_BATCH);
            System.out.printf("%s, %d bytes an identifier%n", counts, bytes / counts.identifiers());
            tenant.close();
        }
    }

    /** Holds, beside the links that do the same work but for the hold, in tenants of the same size. */
    private static void hub() {
        for (int run = 0; run < 3; run++) {
            flood("held", _ -> "device:hub");
            flood("linked", number -> "device:d" + number);
        }
    }

    private static void flood(String fate, IntFunction<String> partner) {
        LocalTenant tenant = new LocalTenant();
        time(fate + " first", tenant, linksAt(1, partner));
        long bytes = tenant.slice.bytes();
        List<EventBatch> later = linksAt(2, partner);
        time("again, later", tenant, later);
        time("redelivered", tenant, later);
        System.out.printf("%d bytes a link%n", bytes / FLOOD);
        tenant.close();
    }

    private static List<EventBatch> linksAt(long ts, IntFunction<String> partner) {
        return IntStream.range(0, FLOOD / BATCH)
                .parallel()
                .mapToObj(batch -> batchOf(
                        BATCH,
                        i -> link(
                                1_767_225_600_000L + ts, partner.apply(batch * BATCH + i), member(batch * BATCH + i))))
                .toList();
    }

    private static void splits() {
        Random random = new Random(1);
        EventBatch chain = batchOf(GIANT - 1, i -> link(1, member(i), member(i + 1)));
        EventBatch stars = batchOf(GIANT - 2, i -> link(1, member(i % 2), member(i + 2)));
        EventBatch dense = batchOf(GIANT * 6, _ -> {
            int base = random.nextInt(2) * HALF;
            int one = random.nextInt(HALF);
            return link(1, member(base + one), member(base + (one + 1 + random.nextInt(HALF - 1)) % HALF));
        });
        String[] middle = {member(HALF - 1), member(HALF)};
        flap("chain", List.of(chain), List.<String[]>of(middle));
        flap("ring", List.of(chain), List.of(middle, new String[] {member(0), member(GIANT - 1)}));
        flap("two stars", List.of(stars), List.<String[]>of(new String[] {member(0), member(1)}));
        flap("leaf of a star", List.of(stars), List.<String[]>of(new String[] {member(0), member(HALF)}));
        flap("dense halves", List.of(chain, dense), List.<String[]>of(middle));
        for (int run = 0; run < 5; run++) {
            LocalTenant tenant = build(List.of(batchOf(GIANT - 1, i -> link(1, member(0), member(i + 1)))));
            long nanos = cpuNanos(() -> tenant.apply(event(Op.BLOCK, "b", 0, member(0))));
            System.out.printf("block of a star's centre: %d ms%n", nanos / 1_000_000);
            tenant.close();
        }
    }

    private static LocalTenant build(List<EventBatch> batches) {
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(new PolicyChange(GIANT, Map.of(), List.of(), false, null, null));
        tenant.home.giantLine().moveTo(Profile.GIANT_ABOVE);
        batches.forEach(tenant::apply);
        return tenant;
    }

    private static void flap(String shape, List<EventBatch> links, List<String[]> bridges) {
        LocalTenant tenant = build(links);
        double[] joins = new double[200];
        double[] cuts = new double[joins.length];
        for (int i = -20; i < cuts.length; i++) {
            long ts = 100L + i;
            EventBatch join = batchOf(bridges.size(), b -> link(ts, bridges.get(b)));
            EventBatch cut = batchOf(bridges.size(), b -> event(Op.UNLINK, "u" + ts, 0, bridges.get(b)));
            joins[Math.max(0, i)] = cpuNanos(() -> tenant.apply(join)) / 1e6;
            cuts[Math.max(0, i)] = cpuNanos(() -> tenant.apply(cut)) / 1e6;
        }
        Arrays.sort(joins);
        Arrays.sort(cuts);
        System.out.printf(
                "%s, ms at p50 / p99: cut %.2f / %.2f, join %.2f / %.2f%n",
                shape, cuts[100], cuts[197], joins[100], joins[197]);
        tenant.close();
    }

    private static void time(String name, LocalTenant tenant, List<EventBatch> batches) {
        long events = batches.stream().mapToLong(EventBatch::count).sum();
        long nanos = cpuNanos(() -> batches.forEach(tenant::apply));
        System.out.printf("%s: %d ns an event over %d; ", name, nanos / events, events);
    }

    private static void timeLookups(LocalTenant tenant, List<EventBatch> known, int atOnce) {
        Random random = new Random(atOnce);
        List<List<Identifier>> lookups = random.ints(LOOKUPS, 0, known.size())
                .mapToObj(known::get)
                .map(batch -> batch.cursor(random.nextInt(batch.count())))
                .filter(EventCursor::next)
                .map(event -> event.identifier(0))
                .gather(Gatherers.windowFixed(atOnce))
                .toList();
        long nanos = cpuNanos(() -> lookups.forEach(asked -> tenant.read(reads -> reads.resolve(asked, false))));
        System.out.printf("lookups, %d at once: %d ns each; ", atOnce, nanos / LOOKUPS);
    }

    private static long cpuNanos(Runnable task) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }

    private static EventBatch batchOf(int count, IntFunction<Event> event) {
        return EventBatch.of(IntStream.range(0, count).mapToObj(event).toList());
    }

    private static String member(int number) {
        return "cookie:" + new UUID(number * 0x9E3779B97F4A7C15L, number);
    }

    private static List<EventBatch> pack(Traffic traffic, long mostBatches) {
        return LongStream.range(0, Math.min(mostBatches, traffic.size()))
                .parallel()
                .mapToObj(
                        number -> EventBatch.of(new String(traffic.batch(number).events(), UTF_8)
                                .lines()
                                .map(RulesBenchmark::parse)
                                .toList()))
                .toList();
    }

    private static Event parse(String line) {
        try {
            JsonNode event = JSON.readTree(line);
            List<Identifier> identifiers = new ArrayList<>();
            event.path("identifiers").forEach(text -> identifiers.add(LocalTenant.identifier(text.asText())));
            Op op = Op.valueOf(event.path("op").asText("link").toUpperCase(Locale.ROOT));
            return new Event(op, event.path("id").asText(null), event.path("ts").asLong(), identifiers);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
