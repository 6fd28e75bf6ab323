package io.idgraph.testkit.storms;

import static io.idgraph.testkit.storms.WorstRequests.EVENTS_MAX;
import static io.idgraph.testkit.storms.WorstRequests.LONGEST_VALUE;
import static io.idgraph.testkit.storms.WorstRequests.LOOKUPS_MAX;
import static io.idgraph.testkit.storms.WorstRequests.USUAL_VALUE;
import static io.idgraph.testkit.storms.WorstRequests.member;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Connection;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.storms.Demand.Manner;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * One tenant makes the worst legal requests, with each kind of key, and ignores every refusal. It may get 413 and 429,
 * and 410 for history that its own writes have pushed out.
 * Its neighbours and the probes must get no error at all.
 */
final class Greed {
    private static final int GIANT_PER_CUT_PROFILE = 5;
    private static final int GIANT_MAX = 250_000;
    private static final int LONGEST_LINKS_PER_REQUEST = 7_000;
    private static final int DEMANDS_AT_ONCE = 4;
    private static final Set<Integer> ALLOWED = Set.of(200, 410, 413, 429);
    private static final Duration PROBE_PERIOD = Duration.ofMillis(100);

    private final Scene scene;
    private final Api api;
    private final String tenant;
    private final Random random;
    private final WorstRequests worst;
    private final Crowd crowd;
    private final int giant;
    private final AtomicInteger failedProbes = new AtomicInteger();
    private final String tenantKeys;

    Greed(Scene scene) {
        this.scene = scene;
        api = scene.api();
        tenant = scene.tenant().name();
        random = new Random(scene.seed());
        worst = new WorstRequests(tenant, random.nextLong());
        crowd = new Crowd(api);
        giant = Math.min(GIANT_MAX, GIANT_PER_CUT_PROFILE * scene.strength().members());
        tenantKeys = "/v1/tenants/" + tenant + "/keys";
    }

    void play() throws IOException {
        api.require(worst.chain("long", 0, LOOKUPS_MAX - 1, LONGEST_VALUE));
        for (int first = 0; first < giant - 1; first += EVENTS_MAX) {
            api.require(worst.chain("giant", first, Math.min(EVENTS_MAX, giant - 1 - first), USUAL_VALUE));
        }
        api.require(worst.heldPairs(10, LONGEST_VALUE));
        long beforeLargest = position();
        api.require(worst.chain("log", 0, LONGEST_LINKS_PER_REQUEST, LONGEST_VALUE));

        List<Demand> reads = reads(beforeLargest);
        List<Demand> crowds = crowds(beforeLargest);
        List<Demand> writes = writes();
        act("reads", () -> oneByOne(reads));
        act("connections", () -> oneByOne(crowds));
        act("writes", () -> oneByOne(writes));
        act("together", () -> together(List.of(reads, crowds, writes)));

        scene.report(Figure.atLeast("answered", crowd.answers(status -> status == Response.OK), 1));
        scene.report(Figure.atMost(
                "other_answers",
                crowd.answers(status -> !ALLOWED.contains(status) && status != Response.UNAVAILABLE),
                0));
        crowd.statuses().forEach((status, count) -> scene.report(Figure.of("status_" + status, count)));
        scene.report(Figure.atMost("failed_probes", failedProbes.get(), 0));
    }

    private List<Demand> reads(long beforeLargest) throws IOException {
        String read = newKey(tenantKeys, "read");
        String resolve = newKey(tenantKeys, "resolve");
        String first = member("giant", 0, USUAL_VALUE);
        return List.of(
                Demand.of(read, some(8), worst.lookups("long", LONGEST_VALUE, true)),
                Demand.of(read, some(8), worst.lookups("giant", USUAL_VALUE, true)),
                Demand.of(newKey("/v1/keys", "read"), some(8), worst.lookupsOfManyTenants("giant", USUAL_VALUE, true)),
                Demand.of(read, some(64), Request.resolve(tenant, first, true, Read.LATEST)),
                Demand.of(read, some(64), Request.explain(tenant, first, member("giant", giant - 1L, USUAL_VALUE))),
                Demand.of(read, some(64), worst.get("links?identifier=" + member("log", 0, LONGEST_VALUE))),
                Demand.of(read, some(64), worst.get("held?limit=1000")),
                Demand.of(read, some(64), Request.export(tenant)),
                Demand.of(read, some(2_000), Request.log(tenant, 0, EVENTS_MAX)),
                Demand.of(read, some(2_000), Request.changes(tenant, beforeLargest, EVENTS_MAX)),
                Demand.of(resolve, some(500), worst.lookups("giant", USUAL_VALUE, false)),
                Demand.of(resolve, some(2_000), Request.resolve(tenant, first, false, Read.LATEST)));
    }

    private List<Demand> crowds(long beforeLargest) throws IOException {
        String read = newKey(tenantKeys, "read");
        Demand largestPages = Demand.of(read, some(135), Request.log(tenant, beforeLargest, EVENTS_MAX));
        Demand polls = Demand.of(read, some(10_000), worst.get("changes?wait=30&after=" + position()));
        return List.of(
                largestPages.but(Manner.NEVER_READS),
                Demand.of(read, some(135), worst.lookups("long", LONGEST_VALUE, true))
                        .but(Manner.NEVER_READS),
                Demand.of(read, some(135), Request.export(tenant)).but(Manner.NEVER_READS),
                Demand.of(newKey(tenantKeys, "write"), some(135), worst.heldPairs(940, LONGEST_VALUE))
                        .but(Manner.NEVER_FINISHES),
                polls,
                Demand.of("", some(5_000), Request.routes()).but(Manner.SILENT));
    }

    private List<Demand> writes() throws IOException {
        String write = newKey(tenantKeys, "write");
        String admin = newKey(tenantKeys, "admin");
        var links = new AtomicInteger();
        return List.of(
                Demand.of(write, 2, worst.heldPairs(940, LONGEST_VALUE)),
                Demand.of(write, some(16), worst.refusals()),
                new Demand(write, some(6), Manner.EAGER, () -> worst.randomWide("link")),
                new Demand(admin, some(6), Manner.EAGER, () -> worst.randomWide("link")),
                new Demand(admin, some(6), Manner.EAGER, () -> worst.randomWide("unlink")),
                new Demand(newKey("/v1/keys", "write"), some(6), Manner.EAGER, worst::randomWideOfManyTenants),
                new Demand(write, some(6), Manner.EAGER, () -> {
                    int first = links.getAndAdd(EVENTS_MAX);
                    return worst.chain("more" + first / GIANT_MAX, first % GIANT_MAX, EVENTS_MAX, USUAL_VALUE);
                }));
    }

    private void oneByOne(List<Demand> demands) throws IOException {
        for (Demand demand : shuffled(demands)) {
            press(List.of(demand));
        }
    }

    private void together(List<List<Demand>> kinds) throws IOException {
        List<Demand> all = shuffled(kinds.stream().flatMap(List::stream).toList());
        for (int from = 0; from < all.size(); from += DEMANDS_AT_ONCE) {
            List<Demand> some = all.subList(from, Math.min(all.size(), from + DEMANDS_AT_ONCE));
            press(some.stream().map(demand -> demand.withAtMost(some(3_000))).toList());
        }
    }

    /** Halfway through, a change wakes every poll at once. */
    private void press(List<Demand> demands) throws IOException {
        Duration time = scene.strength().overload().dividedBy(3);
        Request change = worst.chain("waking" + random.nextInt(), 0, 1, USUAL_VALUE);
        var waker = new Workers();
        waker.start(() -> {
            LockSupport.parkNanos(time.toNanos() / 2);
            api.send(api.anyNode(), change, Api.ANSWER_TIME);
        });
        crowd.press(demands, api.nodes().get(random.nextInt(api.nodes().size())), time);
        waker.join();
    }

    private void act(String name, Workers.Task act) throws IOException {
        String metricsKey = newKey("/v1/keys", "metrics");
        var over = new AtomicBoolean();
        var prober = new Workers();
        prober.start(() -> {
            while (!over.get()) {
                api.nodes().forEach(node -> probe(node, metricsKey));
                LockSupport.parkNanos(PROBE_PERIOD.toNanos());
            }
        });
        try {
            scene.rageUnfelt(name, act);
        } finally {
            over.set(true);
            prober.join();
        }
    }

    private void probe(URI node, String key) {
        try (Connection connection = api.connect(node, key)) {
            for (String path : List.of("/healthz", "/readyz", "/metrics")) {
                connection.send(Request.get(path), 0);
                failedProbes.addAndGet(connection.skipAnswer() == Response.OK ? 0 : 1);
            }
        } catch (IOException e) {
            failedProbes.incrementAndGet();
        }
    }

    /** As many connections at full strength, and fewer at less. */
    private int some(int connections) {
        return Math.max(2, connections * scene.strength().sendersMax() / Strength.FULL.sendersMax());
    }

    private List<Demand> shuffled(List<Demand> demands) {
        List<Demand> copy = new ArrayList<>(demands);
        Collections.shuffle(copy, random);
        return copy;
    }

    private long position() throws IOException {
        return api.require(Request.tenant(tenant)).firstNumber("position");
    }

    private String newKey(String path, String scope) throws IOException {
        byte[] body = ("{\"scope\":\"" + scope + "\"}").getBytes(UTF_8);
        return api.require(new Request("POST", path, body)).json().get("key").asText();
    }
}
