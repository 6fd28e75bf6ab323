package io.idgraph.checks.storms;

import static io.idgraph.checks.storms.WorstRequests.EVENTS_MAX;
import static io.idgraph.checks.storms.WorstRequests.LONGEST_VALUE;
import static io.idgraph.checks.storms.WorstRequests.LOOKUPS_MAX;
import static io.idgraph.checks.storms.WorstRequests.USUAL_VALUE;
import static io.idgraph.checks.storms.WorstRequests.member;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.checks.storms.Demand.Manner;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Connection;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * One tenant makes the worst legal requests, with each kind of key, and ignores every refusal. It may get 413 and 429,
 * 503 once a call's time is up, and 410 for history that its own writes have pushed out. Any other answer must be right.
 * Its neighbours and the probes must get no error at all.
 */
final class Greed {
    private static final int GIANT_PER_CUT_PROFILE = 5;
    private static final int GIANT_MAX = 250_000;
    private static final int LONGEST_LINKS_PER_REQUEST = 7_000;
    private static final int DEMANDS_AT_ONCE = 4;
    private static final int HOUSEHOLDS_PER_REQUEST = 125;
    private static final int LOOKUP_BYTES_MAX = 4 << 20;
    private static final int BAD_REQUEST = 400;
    private static final int GONE = 410;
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
    private final GreedyWrites newLinks;
    private volatile boolean hasWrittenMuch;

    Greed(Scene scene) {
        this.scene = scene;
        api = scene.api();
        tenant = scene.tenant().name();
        random = new Random(scene.seed());
        worst = new WorstRequests(tenant, random.nextLong());
        newLinks = new GreedyWrites(worst);
        crowd = new Crowd(api, scene.violations(), newLinks::refused);
        giant = Math.min(GIANT_MAX, GIANT_PER_CUT_PROFILE * scene.strength().members());
        tenantKeys = "/v1/tenants/" + tenant + "/keys";
    }

    void play() throws IOException {
        api.require(worst.chain("long", 0, LOOKUPS_MAX - 1, LONGEST_VALUE));
        for (int first = 0; first < giant - 1; first += EVENTS_MAX) {
            api.require(worst.chain("giant", first, Math.min(EVENTS_MAX, giant - 1 - first), USUAL_VALUE));
        }
        api.require(worst.heldPairs(10, LONGEST_VALUE));
        api.require(worst.households(0, HOUSEHOLDS_PER_REQUEST));
        api.require(worst.chain("cure", 0, 1, USUAL_VALUE));
        long beforeLargest = position();
        api.require(worst.chain("log", 0, LONGEST_LINKS_PER_REQUEST, LONGEST_VALUE));

        List<Demand> reads = reads(beforeLargest);
        List<Demand> crowds = crowds(beforeLargest);
        List<Demand> writes = writes();
        List<Demand> retractions = retractions();
        act("reads", () -> oneByOne(reads));
        act("connections", () -> oneByOne(crowds));
        hasWrittenMuch = true;
        act("writes", () -> {
            oneByOne(writes);
            // However full its links have made it, it can take one back.
            api.require(worst.unlink("cure", member("cure", 0, USUAL_VALUE), member("cure", 1, USUAL_VALUE)));
            oneByOne(retractions);
        });
        act("together", () -> together(List.of(reads, crowds, writes, retractions)));

        scene.report(Figure.atLeast("answered", crowd.statuses().getOrDefault(Response.OK, 0L), 1));
        scene.report(Figure.atMost("untrue_answers_to_writes", newLinks.untrueAnswers(api, tenant), 0));
        crowd.statuses().forEach((status, count) -> scene.report(Figure.of("status_" + status, count)));
        scene.report(Figure.atMost("failed_probes", failedProbes.get(), 0));
    }

    private List<Demand> reads(long beforeLargest) throws IOException {
        String read = newKey(tenantKeys, "read");
        String resolve = newKey(tenantKeys, "resolve");
        String first = member("giant", 0, USUAL_VALUE);
        return List.of(
                Demand.of(read, some(8), worst.lookups("long", LONGEST_VALUE, true))
                        .expecting(sizes(LOOKUPS_MAX, LOOKUPS_MAX)),
                Demand.of(read, some(8), worst.lookups("giant", USUAL_VALUE, true))
                        .expecting(sizes(LOOKUPS_MAX, giant)),
                Demand.of(newKey("/v1/keys", "read"), some(8), worst.lookupsOfManyTenants("giant", USUAL_VALUE, true))
                        .expecting(sizes(LOOKUPS_MAX, giant).or(has(LOOKUPS_MAX, "\"error\""))),
                Demand.of(read, some(8), worst.lookupsOfHouseholds(HOUSEHOLDS_PER_REQUEST))
                        .expecting(has(HOUSEHOLDS_PER_REQUEST * WorstRequests.HOUSEHOLD, "\"cookie:household")),
                Demand.of(read, some(64), Request.resolve(tenant, first, true, Read.LATEST))
                        .expecting(has(giant, "\"cookie:giant.")),
                Demand.of(read, some(64), Request.explain(tenant, first, member("giant", giant - 1L, USUAL_VALUE)))
                        .expecting(has(giant - 1, "\"pair\"")),
                Demand.of(read, some(64), worst.get("links?identifier=" + member("log", 0, LONGEST_VALUE)))
                        .expecting(sizes(1, LONGEST_LINKS_PER_REQUEST + 1)),
                Demand.of(read, some(64), worst.get("held?limit=1000")),
                Demand.of(read, some(64), Request.heldOf(tenant, first)).expecting(has(0, "\"pair\"")),
                Demand.of(read, some(64), Request.export(tenant)),
                Demand.of(read, some(2_000), Request.log(tenant, 0, EVENTS_MAX)).expecting(pageAfter(0)),
                Demand.of(read, some(2_000), Request.changes(tenant, beforeLargest, EVENTS_MAX))
                        .expecting(pageAfter(beforeLargest)),
                Demand.of(resolve, some(500), worst.lookups("giant", USUAL_VALUE, false))
                        .expecting(sizes(LOOKUPS_MAX, giant)),
                Demand.of(resolve, some(8), worst.lookupsOfMarks()).expecting(has(LOOKUPS_MAX, "null")),
                Demand.of(resolve, some(2_000), Request.resolve(tenant, first, false, Read.LATEST))
                        .expecting(sizes(1, giant)));
    }

    private static BiPredicate<Request, Response> has(int times, String text) {
        return (_, answer) -> answer.isOk() && answer.count(text) == times;
    }

    private static BiPredicate<Request, Response> sizes(int profiles, int size) {
        return (_, answer) -> answer.isOk()
                && answer.count("\"size\":" + size + ",") + answer.count("\"size\":" + size + "}") == profiles;
    }

    private BiPredicate<Request, Response> pageAfter(long position) {
        return (_, answer) -> answer.isOk()
                ? answer.firstNumber("position") == position + 1
                : answer.status() == GONE && hasWrittenMuch;
    }

    private List<Demand> crowds(long beforeLargest) throws IOException {
        String read = newKey(tenantKeys, "read");
        Demand largestPages = Demand.of(read, some(135), Request.log(tenant, beforeLargest, EVENTS_MAX));
        Demand polls = Demand.of(read, some(10_000), worst.get("changes?wait=30&after=" + position()));
        Request lookups = worst.lookups("giant", USUAL_VALUE, false);
        Request packed = WorstRequests.gzipped(WorstRequests.padded(lookups, LOOKUP_BYTES_MAX));
        Request upload = WorstRequests.padded(lookups, LOOKUP_BYTES_MAX / 2);
        Request manual = Request.get("/v1/openapi.json");
        return List.of(
                Demand.of(read, some(400), packed).followedBy(Collections.nCopies(3, packed)),
                polls.withAtMost(some(200)).followedBy(List.of(upload)),
                Demand.of("", some(400), manual)
                        .followedBy(Stream.concat(Collections.nCopies(100, manual).stream(), Stream.of(upload))
                                .toList()),
                Demand.of("", some(200), WorstRequests.padded(WorstRequests.sdkBatchOfPhones(), 1 << 20))
                        .but(Manner.NEVER_FINISHES),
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
        var households = new AtomicInteger();
        Stream<Demand> events = Stream.of(
                Demand.of(write, 2, worst.heldPairs(940, LONGEST_VALUE)),
                Demand.of(write, some(16), worst.refusals()),
                Demand.of(write, some(6), worst.invalidIdentifiers()),
                Demand.of(write, some(6), worst.repeatsOfHeldLink()),
                Demand.ofNew(write, some(6), () -> worst.crowdedHashes("link", 1)),
                Demand.ofNew(
                        write,
                        some(6),
                        () -> worst.households(households.addAndGet(HOUSEHOLDS_PER_REQUEST), HOUSEHOLDS_PER_REQUEST)),
                Demand.ofNew(write, some(6), () -> worst.randomWide("link")),
                Demand.ofNew(admin, some(6), () -> worst.randomWide("link")),
                Demand.ofNew(newKey("/v1/keys", "write"), some(6), worst::randomWideOfManyTenants));
        // None of their events can be saved.
        Stream<Demand> sdks = Stream.of(WorstRequests.sdkBatchOfMarks(), WorstRequests.sdkBatchOfPhones())
                .map(batch -> Demand.of(write, some(6), batch)
                        .expecting((_, answer) -> answer.isOk() || answer.status() == BAD_REQUEST));
        return Stream.of(
                        events.map(demand -> demand.expecting(GreedyWrites::hasEveryResult)),
                        sdks,
                        Stream.of(Demand.ofNew(write, some(6), newLinks::next).expecting(newLinks::acknowledged)))
                .flatMap(kind -> kind)
                .toList();
    }

    private List<Demand> retractions() throws IOException {
        String admin = newKey(tenantKeys, "admin");
        return Stream.of(
                        Demand.ofNew(admin, some(6), () -> worst.crowdedHashes("block", 16)),
                        Demand.ofNew(admin, some(6), () -> worst.randomWide("unlink")))
                .map(demand -> demand.expecting(GreedyWrites::hasEveryResult))
                .toList();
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

    /** Halfway through, a change wakes every poll at once, and the operator must be able to revoke a key. */
    private void press(List<Demand> demands) throws IOException {
        Duration time = scene.strength().overload().dividedBy(3);
        Request change = worst.chain("waking" + random.nextInt(), 0, 1, USUAL_VALUE);
        String spare = api.require(keyRequest(tenantKeys, "write"))
                .json()
                .get("key_id")
                .asText();
        var waker = new Workers();
        waker.start(() -> {
            LockSupport.parkNanos(time.toNanos() / 2);
            api.send(api.anyNode(), change, Api.ANSWER_TIME);
            Response revoked = api.send(
                    api.anyNode(), new Request("DELETE", tenantKeys + "/" + spare, new byte[0]), Api.ANSWER_TIME);
            if (!revoked.isOk()) {
                scene.violations().add(Promise.EXPLICIT, "a revocation was answered " + revoked);
            }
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
        return api.require(keyRequest(path, scope)).json().get("key").asText();
    }

    private static Request keyRequest(String path, String scope) {
        return new Request("POST", path, ("{\"scope\":\"" + scope + "\"}").getBytes(UTF_8));
    }
}
