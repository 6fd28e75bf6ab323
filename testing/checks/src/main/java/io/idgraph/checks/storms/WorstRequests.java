package io.idgraph.checks.storms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Request;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Composes requests that are within every limit, and produce as much as they can. Safe for any thread. */
final class WorstRequests {
    static final int LONGEST_VALUE = 512;
    static final int USUAL_VALUE = 36;
    static final int EVENTS_MAX = 10_000;
    static final int LOOKUPS_MAX = 1_000;
    static final int HOUSEHOLD = 76;

    private static final int BODY_BYTES = 8_000_000;
    private static final int IDENTIFIERS_MAX = 16;
    private static final int INVALID_PER_EVENT = 8;

    /** Combining marks, in the order that takes longest to sort. */
    private static final String MARKS = "a" + "\u0344".repeat(1020) + "\u0316".repeat(1020);

    private static final List<Integer> VALUE_BYTES = List.of(16, USUAL_VALUE, 128, LONGEST_VALUE);

    private final String tenant;
    private final Random random;

    WorstRequests(String tenant, long seed) {
        this.tenant = tenant;
        random = new Random(seed);
    }

    /** The padding does not pack. */
    static String identifier(String type, String family, long number, int valueBytes) {
        String value = family + "." + number;
        return type + ":" + value + "~".repeat(Math.max(0, valueBytes - value.length()));
    }

    static String member(String profile, long number, int valueBytes) {
        return identifier("cookie", profile, number, valueBytes);
    }

    /** Links each of these members of a profile to the next. */
    Request chain(String profile, int first, int links, int valueBytes) {
        return events(
                links,
                i -> event(
                        "link",
                        "",
                        List.of(member(profile, first + i, valueBytes), member(profile, first + i + 1L, valueBytes))));
    }

    /** Every two logins of an event are a pair that is held. */
    Request heldPairs(int events, int valueBytes) {
        return wide("link", "login", events, IDENTIFIERS_MAX, valueBytes);
    }

    /** Links or unlinks of unseen identifiers, of a random shape. Some are too heavy for one request. */
    Request randomWide(String op) {
        int width = random.nextBoolean() ? IDENTIFIERS_MAX : random.nextInt(2, IDENTIFIERS_MAX);
        int valueBytes = VALUE_BYTES.get(random.nextInt(VALUE_BYTES.size()));
        int most = Math.min(EVENTS_MAX, BODY_BYTES / (width * (valueBytes + 12) + 96));
        return wide(op, random.nextBoolean() ? "login" : "cookie", most >> random.nextInt(6), width, valueBytes);
    }

    /** The same in the call for many tenants. */
    Request randomWideOfManyTenants() {
        return Request.eventsOfManyTenants(randomWide("link").body());
    }

    /** Each event is refused with a message, and has its identifiers listed. */
    Request refusals() {
        return events(EVENTS_MAX, _ -> event("link", "", List.of("x", "email:y", "phone:z")));
    }

    /** Grows many times over when it is parsed. */
    Request invalidIdentifiers() {
        List<String> invalid = IntStream.range(0, INVALID_PER_EVENT)
                .mapToObj(i -> identifier("email", "x", i, 2 * USUAL_VALUE))
                .toList();
        return events(EVENTS_MAX, _ -> event("link", "", invalid));
    }

    /** Stores next to nothing, but makes a large epoch. */
    Request repeatsOfHeldLink() {
        List<String> logins = IntStream.range(0, 3)
                .mapToObj(i -> identifier("login", "repeated", i, 2 * USUAL_VALUE))
                .toList();
        return events(EVENTS_MAX, _ -> event("link", "", logins));
    }

    /** Hashes that begin alike, and so share a slot. */
    Request crowdedHashes(String op, int perEvent) {
        return events(
                EVENTS_MAX / perEvent,
                _ -> event(
                        op,
                        "crowded",
                        Stream.generate(() -> "email_sha256:0800%044d%016x".formatted(0, random.nextLong()))
                                .limit(perEvent)
                                .toList()));
    }

    /** Stars of {@link #HOUSEHOLD} members, each too large for a table's cell. Member 0 of each is its centre. */
    Request households(int first, int count) {
        int links = HOUSEHOLD - 1;
        return events(
                count * links,
                i -> event(
                        "link",
                        "",
                        List.of(ofHousehold(first + i / links, 0), ofHousehold(first + i / links, 1 + i % links))));
    }

    Request lookupsOfHouseholds(int count) {
        List<String> centres =
                IntStream.range(0, count).mapToObj(i -> ofHousehold(i, 0)).toList();
        return Request.resolveAll(tenant, centres, true, Read.LATEST);
    }

    /** A small batch of an SDK, whose empty events all inherit a device ID that is slow to normalise. */
    static Request sdkBatchOfMarks() {
        return sdkBatch("{\"device\":{\"id\":\"" + MARKS + "\"}}", 2_000);
    }

    static Request sdkBatchOfPhones() {
        String phone = "{\"id\":\"+44 20 7946 0001\",\"type\":\"phone\"}";
        return sdkBatch("{\"externalIds\":[" + String.join(",", Collections.nCopies(150, phone)) + "]}", 1_300);
    }

    Request lookupsOfMarks() {
        return Request.resolveAll(tenant, Collections.nCopies(LOOKUPS_MAX, "cookie:" + MARKS), false, Read.LATEST);
    }

    /** With spaces after its body, up to this size. */
    static Request padded(Request request, int bytes) {
        byte[] body = Arrays.copyOf(request.body(), bytes);
        Arrays.fill(body, request.body().length, bytes, (byte) ' ');
        return new Request(request.method(), request.target(), body);
    }

    static Request gzipped(Request request) throws IOException {
        var packed = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(packed)) {
            gzip.write(request.body());
        }
        return new Request(request.method(), request.target(), packed.toByteArray());
    }

    Request unlink(String id, String one, String other) {
        return events(1, _ -> event("unlink", id, List.of(one, other)));
    }

    Request lookups(String profile, int valueBytes, boolean members) {
        List<String> identifiers = IntStream.range(0, LOOKUPS_MAX)
                .mapToObj(i -> member(profile, i, valueBytes))
                .toList();
        return Request.resolveAll(tenant, identifiers, members, Read.LATEST);
    }

    Request lookupsOfManyTenants(String profile, int valueBytes, boolean members) {
        String body = IntStream.range(0, LOOKUPS_MAX)
                .mapToObj(i ->
                        "{\"tenant\":\"" + tenant + "\",\"identifier\":\"" + member(profile, i, valueBytes) + "\"}")
                .collect(joining(",", "{\"members\":" + members + ",\"lookups\":[", "]}"));
        return new Request("POST", "/v1/resolve", body.getBytes(UTF_8));
    }

    Request get(String call) {
        return Request.get("/v1/tenants/" + tenant + "/" + call);
    }

    private static String ofHousehold(int household, int member) {
        return member("household" + household, member, USUAL_VALUE);
    }

    private static Request sdkBatch(String context, int events) {
        String body =
                "{\"context\":" + context + ",\"batch\":[" + String.join(",", Collections.nCopies(events, "{}")) + "]}";
        return new Request("POST", "/v1/batch", body.getBytes(UTF_8));
    }

    private Request wide(String op, String type, int events, int width, int valueBytes) {
        String family = Integer.toString(random.nextInt() >>> 1, Character.MAX_RADIX);
        return events(
                events,
                event -> event(
                        op,
                        family + event,
                        IntStream.range(0, width)
                                .mapToObj(i -> identifier(type, family, (long) event * width + i, valueBytes))
                                .toList()));
    }

    private String event(String op, String id, List<String> identifiers) {
        return "{\"tenant\":\"" + tenant + "\",\"op\":\"" + op + (id.isEmpty() ? "" : "\",\"id\":\"" + id)
                + "\",\"ts\":1767225600000,\"identifiers\":[\"" + String.join("\",\"", identifiers) + "\"]}";
    }

    private Request events(int count, IntFunction<String> event) {
        return Request.events(
                tenant,
                IntStream.range(0, count).mapToObj(event).collect(joining("\n")).getBytes(UTF_8));
    }
}
