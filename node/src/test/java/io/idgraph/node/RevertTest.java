package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.LogRange;
import io.idgraph.client.Revert;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two keys write at once while nodes are killed, and one of them goes wrong for ten minutes. */
class RevertTest {
    private static final int GOOD = 7;
    private static final int BAD = 8;
    private static final int PEOPLE = 300;
    private static final int ROUND_MILLIS = 15_000;

    private final TestCluster cluster = new TestCluster(new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            ShardSettings.defaults().withHistory(4_000, 1),
            GroupCommit.Settings.DEFAULT));
    private final Map<Long, Origin> sent = new HashMap<>();
    private final Map<Set<String>, Long> firstSentAt = new HashMap<>();
    private SplittableRandom random;
    private TenantEntry shop;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 3", "3, 1", "4, 2"})
    void tenMinutesOfOneKeysLinksGoAndNoEarlierPair(long seed, int partitions) {
        random = new SplittableRandom(seed);
        shop = cluster.put("shop", partitions);
        run(20, this::rightLink);
        Set<Set<String>> before = linkedPairs();
        long from = now();
        run(20, this::wrongLink);
        cluster.write("n0", shop, operator(Op.BLOCK, "b", now(), "login:u1", "login:u2", "login:u3"));
        cluster.write("n0", shop, operator(Op.UNBLOCK, "u", now() + 1, "login:u1", "login:u2", "login:u3"));
        run(20, this::wrongLink);
        long to = now() - 1;
        run(5, this::rightLink);
        List<Set<String>> wrong = firstSentAt.keySet().stream()
                .filter(pair -> {
                    Origin first = sent.get(firstSentAt.get(pair));
                    return first.key() == BAD && first.receivedAt() >= from && first.receivedAt() <= to;
                })
                .toList();

        Revert ofAll = plan(new LogRange(from, to, true, null));
        Revert ofKey = plan(new LogRange(from, to, true, new Origin(BAD, 0).keyId()));

        assertThat(cluster.world.machine("n0").drive().fileNames()).anyMatch(name -> name.startsWith("cold-effective"));
        assertThat(ofAll.sparedPairs()).isPositive();
        assertThat(pairsOf(ofAll)).noneMatch(before::contains);
        assertThat(pairsOf(ofKey)).noneMatch(before::contains);
        assertThat(wrong).anyMatch(linkedPairs()::contains).allMatch(pairsOf(ofKey)::contains);

        cluster.write(
                "n1",
                shop,
                ofKey.unlinks().stream()
                        .map(unlink -> operator(
                                Op.UNLINK,
                                unlink.id(),
                                now(),
                                unlink.identifiers().toArray(String[]::new)))
                        .toArray(Event[]::new));
        cluster.world.runFor(30_000);

        assertThat(wrong).noneMatch(linkedPairs()::contains);
    }

    private void run(int rounds, Supplier<Event> ofBadKey) {
        for (int round = 0; round < rounds; round++) {
            List<CompletableFuture<?>> writes = new ArrayList<>();
            for (String node : List.of("n0", "n1", "n1", "n2")) {
                writes.add(send(node, GOOD, this::rightLink));
                writes.add(send(node, BAD, ofBadKey));
            }
            writes.forEach(write -> cluster.world.await(write, TestCluster.CALL_MILLIS));
            if (random.nextInt(8) == 0) {
                cluster.world.machine("n" + random.nextInt(3)).kill();
                cluster.startStopped();
            }
            cluster.world.runFor(ROUND_MILLIS);
        }
    }

    private CompletableFuture<?> send(String node, int key, Supplier<Event> links) {
        var origin = new Origin(key, now());
        List<Event> events = Stream.generate(links).limit(random.nextInt(1, 16)).toList();
        return cluster.service(node)
                .write(shop, "", EventBatch.of(events, origin))
                .thenAccept(outcomes -> note(events, origin, outcomes));
    }

    private void note(List<Event> events, Origin origin, Outcomes outcomes) {
        for (int i = 0; i < events.size(); i++) {
            sent.put(outcomes.position(i), origin);
            List<Identifier> ends = events.get(i).identifiers();
            for (Identifier a : ends) {
                for (Identifier b : ends.subList(0, ends.indexOf(a))) {
                    firstSentAt.merge(Set.of(a.toString(), b.toString()), outcomes.position(i), Math::min);
                }
            }
        }
    }

    private Event rightLink() {
        int person = random.nextInt(PEOPLE);
        return link(person, cookieOf(person));
    }

    private Event wrongLink() {
        return random.nextBoolean()
                ? rightLink()
                : link(
                        random.nextInt(PEOPLE),
                        random.nextInt(9) == 0 ? "cookie:kiosk" : cookieOf(random.nextInt(PEOPLE)));
    }

    /** A login and an email that meet only in a cookie are what repair parts again. */
    private Event link(int person, String cookie) {
        List<Identifier> all = identifiers("login:u" + person, cookie, "email:u" + person + "@shop.org");
        int kind = random.nextInt(5);
        return new Event(
                Op.LINK,
                null,
                now(),
                all.subList(kind < 2 ? 1 : 0, kind < 3 ? 3 : 2),
                random.nextInt(4) == 0 ? Flags.CONFIRMED : Flags.NONE);
    }

    /** Long, so that the entries reach cold files. */
    private String cookieOf(int person) {
        return "cookie:" + person + "-" + random.nextInt(3) + "~".repeat(400);
    }

    private long now() {
        return cluster.world.machine("n0").wallMillis();
    }

    private Set<Set<String>> linkedPairs() {
        Set<Set<String>> pairs = new HashSet<>();
        for (int person = 0; person < PEOPLE; person++) {
            for (Identifier member : identifiers("login:u" + person, "email:u" + person + "@shop.org")) {
                read(service -> service.read(shop, Query.links(member), IdentityService.LATEST))
                        .links()
                        .forEach(link ->
                                pairs.add(Set.of(link.a().toString(), link.b().toString())));
            }
        }
        return pairs;
    }

    private static Set<Set<String>> pairsOf(Revert plan) {
        return new HashSet<>(plan.unlinks().stream()
                .map(unlink -> Set.copyOf(unlink.identifiers()))
                .toList());
    }

    private Revert plan(LogRange range) {
        return Revert.plan(
                range,
                (after, limit) -> read(service -> service.effectiveLog(shop, Math.max(1, after), limit)).stream()
                        .map(entry -> asClientSees((LogEntry.OfEvent) entry))
                        .toList(),
                1,
                read(service -> service.describe(shop)).position());
    }

    /** Slowly, to stay within a reader's share of a node. */
    private <T> T read(Function<IdentityService, CompletableFuture<T>> call) {
        cluster.world.runFor(20);
        return cluster.call("n0", call);
    }

    private io.idgraph.client.LogEntry asClientSees(LogEntry.OfEvent entry) {
        assertThat(entry.origin()).isEqualTo(sent.get(entry.position()));
        return RevertedGraph.asClientSees(entry);
    }
}
