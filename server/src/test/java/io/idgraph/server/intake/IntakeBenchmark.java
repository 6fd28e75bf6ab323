package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.idgraph.graph.identifier.Normalisation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/** Prints the CPU time that parsing takes, from a body's bytes to a packed batch. Not a test: run its main method. */
public final class IntakeBenchmark {
    private static final long NOW = 1_767_225_600_000L;
    /** Enough different bodies that the processor cannot learn their branches. */
    private static final int BODIES = 40;

    private static final int EVENTS = 500;
    private static final long NANOS_EACH = 4_000_000_000L;
    private static final JsonFactory JACKSON = new JsonFactory();

    private IntakeBenchmark() {}

    private interface Reader {
        long read(byte[] body) throws IOException;
    }

    public static void main(String[] arguments) throws IOException {
        List<byte[]> lines = bodies(IntakeBenchmark::nativeEvent, "\n", "", "\n");
        List<byte[]> segment = bodies(IntakeBenchmark::segmentEvent, ",", "{\"batch\":[", "]}");
        List<byte[]> phones = bodies(IntakeBenchmark::nationalPhoneEvent, "\n", "", "\n");
        time(
                "native, whole intake",
                lines,
                body -> parser(body).nativeEvents(false).bytes());
        time("native, Jackson's tokens alone", lines, IntakeBenchmark::tokenise);
        time(
                "Segment, whole intake",
                segment,
                body -> parser(body)
                        .segmentBatch(new SegmentEnvelope(body, body.length))
                        .bytes());
        time("Segment, Jackson's tokens alone", segment, IntakeBenchmark::tokenise);
        time(
                "US national phones",
                phones,
                body -> parser(body).nativeEvents(false).bytes());
        time(
                "the same as British ones",
                phones,
                body -> new EventParser(body, body.length, new Normalisation("GB", false), NOW)
                        .nativeEvents(false)
                        .bytes());
    }

    private static void time(String name, List<byte[]> bodies, Reader reader) throws IOException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long best = Long.MAX_VALUE;
        long sum = 0;
        for (long end = System.nanoTime() + NANOS_EACH; System.nanoTime() < end; ) {
            long start = threads.getCurrentThreadCpuTime();
            for (byte[] body : bodies) {
                sum += reader.read(body);
            }
            best = Math.min(best, threads.getCurrentThreadCpuTime() - start);
        }
        System.out.printf(
                "%-32s %5d ns for an event of %d bytes (checksum %d)%n",
                name, best / (BODIES * EVENTS), bodies.getFirst().length / EVENTS, sum % 1000);
    }

    private static long tokenise(byte[] body) throws IOException {
        long sum = 0;
        try (JsonParser json = JACKSON.createParser(body)) {
            for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
                if (token == JsonToken.VALUE_STRING) {
                    sum += json.getTextCharacters()[json.getTextOffset()];
                } else if (token == JsonToken.VALUE_NUMBER_INT) {
                    sum += json.getLongValue() % 10;
                }
            }
        }
        return sum;
    }

    private static EventParser parser(byte[] body) {
        return new EventParser(body, body.length, new Normalisation("US", false), NOW);
    }

    private static List<byte[]> bodies(Function<Random, String> event, String between, String before, String after) {
        Random random = new Random(1);
        return Stream.generate(() -> Stream.generate(() -> event.apply(random))
                        .limit(EVENTS)
                        .collect(joining(between, before, after)))
                .limit(BODIES)
                .map(body -> body.getBytes(UTF_8))
                .toList();
    }

    private static String nativeEvent(Random random) {
        List<String> identifiers = new ArrayList<>(List.of("cookie:" + uuid(random)));
        if (random.nextInt(10) < 7) {
            identifiers.add("login:" + Long.toHexString(random.nextLong()));
        }
        if (random.nextInt(10) < 4) {
            identifiers.add("email:user" + random.nextInt(1 << 24) + "@example.com");
        }
        if (random.nextInt(10) < 4) {
            identifiers.add("device:" + uuid(random));
        }
        return "{\"op\":\"link\",\"id\":\"e-%d\",\"ts\":%d,\"identifiers\":[\"%s\"]}"
                .formatted(random.nextInt(1 << 30), NOW - random.nextInt(1 << 20), String.join("\",\"", identifiers));
    }

    private static String nationalPhoneEvent(Random random) {
        return "{\"ts\":%d,\"identifiers\":[\"cookie:%s\",\"phone:(415) 555-%04d\"]}"
                .formatted(NOW, uuid(random), random.nextInt(10_000));
    }

    private static String segmentEvent(Random random) {
        return """
                {"timestamp":"%s","integrations":{},"type":"identify","userId":"%x","anonymousId":"%s",\
                "traits":{"email":"user%d@example.com","plan":"pro"},\
                "context":{"library":{"name":"@segment/analytics-node","version":"3.1.0"}},\
                "messageId":"node-next-%d-%s","_metadata":{"nodeVersion":"v20.20.2","jsRuntime":"node"}}""".formatted(
                        Instant.ofEpochMilli(NOW - random.nextInt(1 << 20)),
                        random.nextLong(),
                        uuid(random),
                        random.nextInt(1 << 24),
                        NOW,
                        uuid(random));
    }

    private static UUID uuid(Random random) {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
