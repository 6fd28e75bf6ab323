package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.result.Was;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The calls with which a consumer keeps a copy: the log, the changes and the export. */
record FeedCalls(Tenants tenants, ReadShares shares, Authenticator authenticator) {
    static final int DEFAULT_PAGE = 1000;
    static final int PAGE_MAX = 10_000;
    static final long WAIT_SECONDS_MAX = 30;

    /** A page of this size is unpacked in a fraction of a millisecond. */
    private static final int SHORT_PAGE_BYTES = 16 << 10;

    /** What unpacking adds. It is for each identifier, so the long ones that fill a large page add less. */
    private static final int UNPACKED_PER_BYTE = 4;

    private static final long UNPACKED_BYTES_MAX = 12 << 20;

    private record TenantPage<T>(TenantEntry tenant, FeedCursor after, HistoryPage<T> entries) {}

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + "/log", Access.READ, this::log),
                Route.get(Route.TENANT + "/changes", Access.READ, this::changes).as(Route.Kind.OTHER),
                Route.post("/v1/changes", Access.READ, this::changesOfMany).withBodyUpTo(FollowRequest.BYTES_MAX),
                Route.get(Route.TENANT + "/export", Access.READ, this::export));
    }

    private CompletableFuture<Response> log(Call call) {
        var after = FeedCursor.of(call, Feed.LOG);
        boolean effective = call.flag("effective");
        JsonBody.require(!effective || after.digest().isEmpty(), "the effective log takes after, and no cursor");
        int limit = call.limit(DEFAULT_PAGE, PAGE_MAX);
        MonotonicReads floors = tenants.floors().of(call);
        return tenants.onLoop(
                        call,
                        (service, tenant) -> (effective
                                        ? service.effectiveLog(tenant, after.position(), limit)
                                        : service.log(tenant, after.position(), limit))
                                .thenApply(entries -> new TenantPage<>(tenant, after, after.requireLeadsTo(entries))))
                .thenApply(page -> answer(page.entries().packedBytes(), json -> {
                    long reached = page.after().position();
                    if (!page.entries().isEmpty()) {
                        reached = page.entries().getLast().position();
                        floors.raise(page.tenant(), reached);
                    }
                    JsonParts.objects(json, "events", page.entries(), entry -> write(json, entry));
                    if (!effective) {
                        json.writeStringField(
                                "cursor",
                                new FeedCursor(Feed.LOG, reached, page.entries().digestAt(reached)).text());
                    }
                }));
    }

    private CompletableFuture<Response> changes(Call call) {
        var after = FeedCursor.of(call, Feed.CHANGES);
        int limit = call.limit(DEFAULT_PAGE, PAGE_MAX);
        long waitMillis = 1000 * Math.min(call.number("wait", 0, 0), WAIT_SECONDS_MAX);
        MonotonicReads floors = tenants.floors().of(call);
        return ReadShares.ifRoom(
                call.request(),
                poll(call, after, limit, after.position(), waitMillis)
                        .thenCompose(page -> authenticator.ifKeyStands(call, () -> completedFuture(page)))
                        .thenApply(page -> answer(page.entries().packedBytes(), json -> {
                            floors.raise(page.tenant(), asOf(page.after(), page.entries()));
                            write(json, page.after(), page.entries());
                        })));
    }

    private CompletableFuture<Response> changesOfMany(Call call) {
        MonotonicReads floors = tenants.floors().of(call);
        RequestBody body = call.request().body();
        byte[] bytes = Arrays.copyOf(body.array(), body.length()); // The request may end while they are parsed.
        return ReadShares.ifRoom(
                call.request(),
                shares.step(
                                call,
                                () -> call.aside(
                                        () -> new MultiTenantChanges(tenants, call, FollowRequest.parse(bytes))))
                        .thenCompose(changes -> changes.gather()
                                .thenCompose(_ -> authenticator.ifKeyStands(
                                        call, () -> completedFuture(changes.answer(floors))))));
    }

    /** A poll holds no turn while it waits, and takes a new one when it is woken. */
    private CompletableFuture<TenantPage<Change>> poll(
            Call call, FeedCursor after, int limit, long seen, long waitMillis) {
        return shares.step(
                        call,
                        () -> tenants.onLoop(
                                call,
                                waitMillis,
                                (service, tenant) -> service.changes(tenant, after.position(), limit)
                                        .thenApply(entries ->
                                                new TenantPage<>(tenant, after, after.requireLeadsTo(entries)))))
                .thenCompose(page -> {
                    long left = waitMillis - call.request().ageMillis();
                    if (!page.entries().isEmpty() || left <= 0) {
                        return completedFuture(page);
                    }
                    return tenants.onLoop(
                                    call, waitMillis, (service, tenant) -> service.awaitChange(tenant, seen, left))
                            .thenCompose(end ->
                                    end > seen ? poll(call, after, limit, end, waitMillis) : completedFuture(page));
                });
    }

    static long asOf(FeedCursor after, HistoryPage<Change> page) {
        return page.asOf(page.isEmpty() ? after.position() : page.getLast().position());
    }

    static void write(JsonGenerator json, FeedCursor after, HistoryPage<Change> page) throws IOException {
        long asOf = asOf(after, page);
        JsonParts.objects(json, "changes", page, change -> write(json, change));
        json.writeNumberField("as_of", asOf);
        json.writeStringField("cursor", new FeedCursor(Feed.CHANGES, asOf, page.digestAt(asOf)).text());
    }

    /** Entries are unpacked only as the answer is written, so that is when floors are raised. */
    static Response answer(long packed, JsonFields fields) {
        long heldBytes = 2 * packed + Math.min(UNPACKED_PER_BYTE * packed, UNPACKED_BYTES_MAX);
        return packed <= SHORT_PAGE_BYTES
                ? Response.json(heldBytes, fields)
                : Response.streamed(HttpHeaderValues.APPLICATION_JSON, heldBytes, fields::writeLine);
    }

    private CompletableFuture<Response> export(Call call) {
        boolean withEndLine = call.flag("end");
        MonotonicReads floors = tenants.floors().of(call);
        return tenants.onLoop(
                        call,
                        (service, tenant) ->
                                floors.noting(tenant, service.export(tenant), IdentityService.Export::asOf))
                .thenApply(export -> {
                    ByteWriter firstLine = new ByteWriter();
                    var cursor = new FeedCursor(Feed.CHANGES, export.asOf(), export.changesDigest());
                    JsonFields asOf = json -> {
                        json.writeNumberField("as_of", export.asOf());
                        json.writeStringField("cursor", cursor.text());
                    };
                    asOf.appendTo(firstLine);
                    return Response.of("application/x-ndjson", firstLine.u8('\n'))
                            .followedBy(new ExportLines(call, authenticator, export, withEndLine));
                });
    }

    private static void write(JsonGenerator json, LogEntry entry) throws IOException {
        json.writeNumberField("position", entry.position());
        switch (entry) {
            case LogEntry.OfPolicy change -> {
                json.writeStringField("op", "policy");
                if (change.isUpgrade()) {
                    json.writeNumberField("ts", change.policy().editionSince());
                }
                PolicyJson.write(json, change.policy());
            }
            case LogEntry.OfEvent saved -> {
                Event event = saved.event();
                json.writeStringField("op", event.op().text());
                boolean isExpiry = event.op() == Op.EXPIRE;
                json.writeStringField("id", isExpiry ? null : event.id());
                if (isExpiry) {
                    json.writeStringField("type", event.id());
                }
                json.writeNumberField("ts", event.ts());
                JsonParts.texts(
                        json,
                        "identifiers",
                        event.identifiers().stream()
                                .sorted(Identifier.STRONGEST_FIRST)
                                .toList());
                if (event.is(Flags.CONFIRMED)) {
                    json.writeBooleanField("confirmed", true);
                }
                if (event.op() == Op.ERASE) {
                    json.writeStringField("scope", event.is(Flags.ONLY_NAMED) ? "identifier" : "profile");
                    json.writeBooleanField("suppress", event.is(Flags.SUPPRESS));
                }
                if (event.op() == Op.ERASE && !event.is(Flags.ONLY_NAMED)) {
                    json.writeBooleanField("if_one_person", event.is(Flags.IF_ONE_PERSON));
                }
                if (event.shown() != null) {
                    json.writeStringField(
                            "if_profile", ProfileIds.textOf(event.shown().idBits()));
                    json.writeNumberField("if_version", event.shown().version());
                }
                if (event.is(Flags.UNSURE)) {
                    json.writeBooleanField("unsure", true);
                }
                if (event.ignoredTs() != Event.NONE_IGNORED) {
                    json.writeNumberField("ignored_ts", event.ignoredTs());
                }
                if (event.is(Flags.RECEIVED)) {
                    json.writeBooleanField("received", true);
                }
                if (saved.notes() != null && (event.op().sees() || event.op() == Op.RETRY)) {
                    writePairs(json, event, saved.notes());
                }
                if (saved.notes() != null) {
                    writeBefore(json, event, saved.notes());
                }
            }
        }
        Origin origin = entry.origin();
        if (origin == null || origin.receivedAt() == Origin.UNDATED) {
            json.writeNullField("received_at");
        } else {
            json.writeNumberField("received_at", origin.receivedAt());
        }
        json.writeStringField("key_id", origin == null ? null : origin.keyId());
    }

    private static void writePairs(JsonGenerator json, Event event, List<Effects.Note> notes) throws IOException {
        writePairs(json, "linked", event, notes, Effects.Kind::links);
        writePairs(json, "held", event, notes, Effects.Kind.HELD::equals);
        if (notes.stream().anyMatch(note -> note.kind().wasHeld())) {
            writePairs(json, "were_held", event, notes, Effects.Kind::wasHeld);
            writePairs(json, "were_cut", event, notes, Effects.Kind.LINKED_AFTER_CUT::equals);
        }
        if (notes.stream().anyMatch(note -> note.kind() == Effects.Kind.WITHIN)) {
            writePairs(json, "within", event, notes, Effects.Kind.WITHIN::equals);
        }
        if (notes.stream().anyMatch(note -> note.kind() == Effects.Kind.INTRODUCES)) {
            writePairs(json, "introductions", event, notes, Effects.Kind.INTRODUCES::equals);
        }
    }

    private static void writeBefore(JsonGenerator json, Event event, List<Effects.Note> notes) throws IOException {
        List<Effects.Note> ended = notes.stream()
                .filter(note -> note.kind() == Effects.Kind.BEFORE)
                .toList();
        if (ended.isEmpty()) {
            return;
        }
        json.writeArrayFieldStart("before");
        for (Effects.Note note : ended) {
            json.writeStartObject();
            json.writeFieldName("pair");
            writePair(json, event, note);
            json.writeNumberField("linked_until", note.until());
            json.writeArrayFieldStart("was");
            for (String word : Was.wordsOf(note.was())) {
                json.writeString(word);
            }
            json.writeEndArray();
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static void writePairs(
            JsonGenerator json, String field, Event event, List<Effects.Note> notes, Predicate<Effects.Kind> isListed)
            throws IOException {
        json.writeArrayFieldStart(field);
        for (Effects.Note note : notes) {
            if (isListed.test(note.kind())) {
                writePair(json, event, note);
            }
        }
        json.writeEndArray();
    }

    private static void writePair(JsonGenerator json, Event event, Effects.Note note) throws IOException {
        String[] ends = Stream.of(note.first(), note.second())
                .map(event.identifiers()::get)
                .sorted(Identifier.STRONGEST_FIRST)
                .map(Identifier::toString)
                .toArray(String[]::new);
        json.writeArray(ends, 0, ends.length);
    }

    private static void write(JsonGenerator json, Change change) throws IOException {
        json.writeNumberField("position", change.position());
        json.writeStringField("kind", change.kind().text());
        JsonParts.texts(json, "from", change.from());
        JsonParts.texts(json, "to", change.to());
        json.writeObjectFieldStart("moved");
        for (var moved : change.moved().entrySet()) {
            json.writeStringField(moved.getKey().toString(), moved.getValue());
        }
        json.writeEndObject();
        if (!change.removed().isEmpty()) {
            JsonParts.texts(json, "removed", change.removed());
        }
        if (change.kind().takesMembers()) {
            json.writeObjectFieldStart("redirects");
            for (var redirect : change.redirects().entrySet()) {
                json.writeStringField(redirect.getKey(), redirect.getValue());
            }
            json.writeEndObject();
        }
    }
}
