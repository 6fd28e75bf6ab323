package io.idgraph.checks.storms;

import static io.idgraph.checks.storms.WorstRequests.EVENTS_MAX;
import static io.idgraph.checks.storms.WorstRequests.LONGEST_VALUE;
import static io.idgraph.checks.storms.WorstRequests.USUAL_VALUE;
import static io.idgraph.checks.storms.WorstRequests.member;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import java.io.IOException;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Split storms that come as single requests, through checkpoints and a restart. The model would take hours over them,
 * so each request is judged by its statuses and by the sizes that it leaves.
 */
final class CutBatches {
    private static final int CUTS_MAX = 2_000;
    private static final int MEMBERS_PER_CUT = 12;
    private static final int CUSTOMERS = 200;
    private static final int FILLER_LINKS = 4_000;
    private static final int FILLER_TRIES = 64;

    /** No replica lets this much of its log go by without a checkpoint. */
    private static final int MEBIBYTES_PER_CHECKPOINT = 512;

    private static final long FIRST_TS = 1_767_225_600_001L;
    private static final String KIOSK = "device:kiosk";
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Scene scene;
    private final Servers servers;
    private final Api api;
    private final String tenant;
    private final int members;
    private long ts = FIRST_TS;
    private boolean isCut;

    CutBatches(Scene scene, Servers servers) {
        this.scene = scene;
        this.servers = servers;
        api = scene.api();
        tenant = scene.tenant().name();
        members = scene.strength().members();
    }

    void play() throws IOException {
        long home = api.require(Request.tenant(tenant)).firstNumber("home");
        String filler = tenantOn(home);
        int customers = Math.min(CUSTOMERS, members / 2);
        link(members - 1, i -> List.of(i < customers ? customer(i) : member("kiosk", i, USUAL_VALUE), KIOSK));
        link(members - 1, i -> List.of(inChain(i), inChain(i + 1)));

        scene.rageUnfelt("cleanup", () -> cleanUp(customers));
        var start = FileTime.from(Instant.now());
        scene.rageUnfelt("checkpoints", () -> cutWhileLogGrows(filler));
        if (servers.areOwn()) {
            int due = scene.strength().logMebibytes() / MEBIBYTES_PER_CHECKPOINT;
            scene.report(Figure.atLeast("replicas_checkpointed", servers.checkpointsSince(home, start), due));
            var sender = new Workers();
            sender.start(this::cutAndJoin);
            LockSupport.parkNanos(scene.strength().calm().toNanos());
            servers.restart();
            sender.join();
            // The connections that lay idle went with the old processes.
            api.close();
            scene.rageUnfelt("restarted", this::cutAndJoin);
        }
    }

    /** Oldest first, so that each unlink takes the profile's ID away from all the rest. */
    private void cleanUp(int customers) throws IOException {
        save(IntStream.range(0, customers)
                .mapToObj(i -> new Event(Op.UNLINK, "cleanup", FIRST_TS, List.of(customer(i), KIOSK)))
                .toList());
        expectSize(KIOSK, members - customers);
        expectSize(customer(customers - 1), 1);
    }

    private void cutWhileLogGrows(String filler) throws IOException {
        Request links = new WorstRequests(filler, scene.seed()).chain("filler", 0, FILLER_LINKS, LONGEST_VALUE);
        var over = new AtomicBoolean();
        var writer = new Workers();
        writer.start(() -> {
            try {
                for (long sent = 0; (sent >> 20) < scene.strength().logMebibytes(); sent += links.body().length) {
                    api.require(links);
                }
            } finally {
                over.set(true);
            }
        });
        do {
            cutAndJoin();
        } while (!over.get());
        writer.join();
    }

    /** An odd number of events, so that each request leaves the chain otherwise than it found it. */
    private void cutAndJoin() throws IOException {
        int events = 2 * Math.min(CUTS_MAX, members / MEMBERS_PER_CUT) + 1;
        List<String> bridge = List.of(inChain(members / 2 - 1), inChain(members / 2));
        save(IntStream.range(0, events)
                .mapToObj(i -> new Event((isCut == (i % 2 == 0)) ? Op.LINK : Op.UNLINK, "e" + (ts + i), ts + i, bridge))
                .toList());
        ts += events;
        isCut = !isCut;
        expectSize(inChain(0), isCut ? members / 2 : members);
        expectSize(inChain(members - 1), isCut ? members - members / 2 : members);
    }

    private void link(int count, IntFunction<List<String>> pair) throws IOException {
        for (int first = 0; first < count; first += EVENTS_MAX) {
            save(IntStream.range(first, Math.min(count, first + EVENTS_MAX))
                    .mapToObj(i -> new Event(Op.LINK, "l" + i, FIRST_TS - 1, pair.apply(i)))
                    .toList());
        }
    }

    /** Such a request may outlast its time limit, and go on. Then some of its next copy has been run already. */
    private void save(List<Event> events) throws IOException {
        Request request = Request.events(tenant, Json.events(events));
        Response answer = api.send(api.anyNode(), request, Api.ANSWER_TIME);
        int saved = answer.count("\"applied\"");
        if (answer.asksForRetry()) {
            answer = api.insist(request, PATIENCE);
            saved = answer.count("\"applied\"") + answer.count("\"duplicate\"") + answer.count("\"stale\"");
        }
        if (saved != events.size()) {
            scene.violations().add(Promise.EXPLICIT, saved + " of " + events.size() + " events took effect: " + answer);
        }
    }

    private void expectSize(String identifier, int size) throws IOException {
        Response profile = api.insist(Request.resolve(tenant, identifier, false, Read.LATEST), PATIENCE);
        if (profile.firstNumber("size") != size) {
            scene.violations().add(Promise.PREFIX, identifier + " should be one of " + size + ": " + profile);
        }
    }

    /** Or on any other, if new tenants keep away from that one. */
    private String tenantOn(long shard) throws IOException {
        for (int i = 1; ; i++) {
            String name = tenant + "-filler-" + i;
            Request put = Request.putTenant(name, Policy.cappedAt(2 * FILLER_LINKS), 1);
            if (api.require(put).firstNumber("home") == shard || i == FILLER_TRIES) {
                return name;
            }
        }
    }

    private static String inChain(int number) {
        return member("chain", number, USUAL_VALUE);
    }

    private static String customer(int number) {
        return "loyalty_id:L" + number;
    }
}
