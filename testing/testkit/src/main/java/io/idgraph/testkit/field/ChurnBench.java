package io.idgraph.testkit.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Replicas;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a whole and a spread tenant nothing but new cookies, dated so that they fall due within seconds. Memory and disk
 * level off only if the sweeps keep up.
 */
public final class ChurnBench {
    private static final List<String> TENANTS = List.of("churn-whole", "churn-spread");
    private static final long LIFE_MILLIS = 3_000;
    private static final int WRITES_PER_SECOND = 200;
    private static final int LOOKUPS_PER_SECOND = 1_000;
    private static final int LOGINS = 20_000;
    private static final int COOKIES_PER_SIGN_IN = 5;
    /** A size is given as its peak in each of this many parts of the run. */
    private static final int PARTS = 10;

    private record Saved(String cookie, long position, long dueAtMillis) {}

    private final Api api;
    private final Router router;
    private final @Nullable Path directory;
    private final long seed;
    private final Map<String, Saved> newest = new ConcurrentHashMap<>();
    private final Map<String, Long> seen = new ConcurrentHashMap<>();
    private final Map<String, long[]> peaks = new LinkedHashMap<>();
    private final LongAdder cookies = new LongAdder();
    private final LongAdder failed = new LongAdder();
    private final LongAdder wrong = new LongAdder();

    /** @param directory where all nodes keep their files, if that is known */
    public ChurnBench(Api api, @Nullable Path directory, long seed) throws IOException {
        this.api = api;
        this.directory = directory;
        this.seed = seed;
        router = new Router(api, List.of());
    }

    /** The rate climbs through the first fifth of the run. */
    public Map<String, Object> run(double perSecond, int seconds) throws IOException {
        for (String tenant : TENANTS) {
            int partitions = tenant.equals(TENANTS.getFirst())
                    ? 1
                    : Math.max(2, router.nodes().size());
            byte[] policy = Json.bytes(Map.of("expire_after_days", Map.of("cookie", 1), "partitions", partitions));
            api.require(new Request("PUT", Request.tenant(tenant).target(), policy));
        }
        router.renew();
        long start = System.nanoTime();
        var workers = new Workers();
        var writes = new Turns(workers, WRITES_PER_SECOND, seconds, turn -> {
            double share = Math.min(1, 5.0 * (turn + 1) / WRITES_PER_SECOND / seconds);
            write(turn, (int) Math.ceil(share * perSecond / WRITES_PER_SECOND));
        });
        var lookups = new Turns(workers, LOOKUPS_PER_SECOND, seconds, this::lookUp);
        var _ = new Turns(workers, 1, seconds, second -> sample((int) (second * PARTS / seconds)));
        workers.join();

        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("cookies", cookies.sum());
        figures.put("cookies_per_s", Math.round(cookies.sum() * 1e9 / (System.nanoTime() - start)));
        figures.put("ack_p99_ms", writes.millisAt(99));
        figures.put("lookup_p99_ms", lookups.millisAt(99));
        figures.put("failed_attempts", failed.sum());
        figures.put("node_graph_limit_mib", meters().highest("idgraph_graph_limit_bytes") >> 20);
        figures.putAll(peaks);
        figures.put("correct", wrong.sum() == 0 && Replicas.differences(api).isEmpty());
        return figures;
    }

    private void write(long turn, int events) throws IOException {
        String tenant = tenantOf(turn);
        var random = new SplittableRandom((seed << 32) + turn);
        long dueAt = System.currentTimeMillis() + LIFE_MILLIS;
        String opening = "{\"ts\":" + (dueAt - Duration.ofDays(1).toMillis()) + ",\"identifiers\":[\"";
        var body = new StringBuilder();
        String cookie = "";
        for (int i = 1; i <= events; i++) {
            cookie = "cookie:" + new UUID(random.nextLong(), random.nextLong());
            String login = i % COOKIES_PER_SIGN_IN == 0 ? "\",\"login:" + random.nextInt(LOGINS) : "";
            body.append(opening).append(cookie).append(login).append("\"]}\n");
        }
        Request request = Request.events(tenant, body.toString().getBytes(UTF_8));
        Response answer = api.send(router.forWrites(tenant), request, Api.ANSWER_TIME);
        if (!answer.isOk()) {
            failed.increment();
            answer = api.require(request);
        }
        cookies.add(events - answer.count("\"status\":\"expired\""));
        newest.put(tenant, new Saved(cookie, answer.lastNumber("position"), dueAt));
    }

    /** Asks, as field traffic does, for no more than an earlier lookup has seen. A cookie that is not due must be there. */
    private void lookUp(long turn) {
        String tenant = tenantOf(turn);
        Saved saved = newest.get(tenant);
        if (saved == null) {
            return;
        }
        Response answer = api.send(
                router.forLookup(tenant, saved.cookie),
                Request.resolve(tenant, saved.cookie, false, seen.getOrDefault(tenant, 0L)),
                Api.ANSWER_TIME);
        long asOf = answer.lastNumber("as_of");
        seen.merge(tenant, asOf, Math::max);
        if (!answer.isAnswer()) {
            failed.increment();
        } else if (!answer.isOk()
                && asOf >= saved.position
                && System.currentTimeMillis() < saved.dueAtMillis - LIFE_MILLIS / 2) {
            wrong.increment();
        }
    }

    private synchronized void sample(int part) throws IOException {
        router.renew();
        long identifiers = 0;
        for (String tenant : TENANTS) {
            identifiers += api.require(Request.tenant(tenant))
                    .json()
                    .path("identifiers")
                    .asLong();
        }
        notePeak("identifiers", part, identifiers);
        notePeak("node_graph_mib", part, meters().highest("idgraph_graph_bytes") >> 20);
        if (directory != null) {
            notePeak(
                    "node_disk_mib",
                    part,
                    (bytesIn(directory.toFile()) >> 20) / router.nodes().size());
        }
    }

    private void notePeak(String name, int part, long value) {
        long[] parts = peaks.computeIfAbsent(name, _ -> new long[PARTS]);
        parts[part] = Math.max(parts[part], value);
    }

    private NodeMeters meters() throws IOException {
        return NodeMeters.read(api, router.nodes());
    }

    /** Unlike a walk of paths, this does not fail on a file that has just been deleted. */
    private static long bytesIn(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Stream.of(children).mapToLong(ChurnBench::bytesIn).sum();
    }

    private static String tenantOf(long turn) {
        return TENANTS.get((int) (turn % TENANTS.size()));
    }
}
