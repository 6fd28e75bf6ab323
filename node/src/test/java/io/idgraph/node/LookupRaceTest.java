package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.graph.result.Outcomes;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Real threads look identifiers up in simulated nodes, whose loops all run on the test's thread. Each write changes a person at
 * most once and is followed by a read with members, which gives every profile at every position.
 */
class LookupRaceTest {
    private static final List<String> NODES = List.of("n0", "n1", "n2");
    private static final int PEOPLE = 20_000;
    private static final int BUSY_PEOPLE = 64;
    private static final int ROUNDS_OF_A_TENANT = 40;
    private static final List<Identifier> LOGINS = IntStream.range(0, PEOPLE)
            .mapToObj(person -> Identifier.of("login:" + person))
            .toList();

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final SplittableRandom random = new SplittableRandom(1);
    private final AtomicReferenceArray<IdentityService> services = new AtomicReferenceArray<>(NODES.size());
    private final Map<LocalOutcome, LongAdder> outcomes = new EnumMap<>(LocalOutcome.class);
    private final LongAdder checked = new LongAdder();
    private volatile Story story;
    private volatile boolean isOver;

    /** A person's profile from a position on. The size is 0 if there is none. */
    private record Phase(long from, long id, long version, int size, Phase earlier) {}

    private record Answer(Story story, int person, long asOf, long id, long version, int size) {
        void check() {
            Phase phase = story.phases.get(person);
            while (phase != null && phase.from > asOf) {
                phase = phase.earlier;
            }
            if (phase == null ? size != 0 : id != phase.id || version != phase.version || size != phase.size) {
                throw new AssertionError(this + " is no prefix of " + story.phases.get(person));
            }
        }
    }

    private static final class Story {
        final TenantEntry tenant;
        final AtomicReferenceArray<Phase> phases = new AtomicReferenceArray<>(PEOPLE);
        final int[] cookies = new int[PEOPLE];
        volatile String spelling = "";
        volatile long toldThrough;

        Story(TenantEntry tenant) {
            this.tenant = tenant;
        }
    }

    @Test
    void everyAnswerDuringOneTenantsLifeIsAPrefix() {
        race(1);
    }

    @Test
    @Tag("long")
    void soAreAHundredMillion() {
        race(100_000_000);

        assertThat(outcomes).allSatisfy((_, count) -> assertThat(count.sum()).isPositive());
    }

    private void race(long readsMin) {
        List.of(LocalOutcome.values()).forEach(outcome -> outcomes.put(outcome, new LongAdder()));
        noteServices();
        story = new Story(cluster.put("shop0", 1));
        List<CompletableFuture<Void>> readers = IntStream.range(0, 2)
                .mapToObj(seed -> CompletableFuture.runAsync(() -> read(seed), Thread.ofPlatform()::start))
                .toList();
        try {
            for (int life = 1;
                    checked.sum() < readsMin && readers.stream().noneMatch(CompletableFuture::isDone);
                    life++) {
                live(story);
                story.toldThrough = Long.MAX_VALUE;
                story = new Story(cluster.put("shop" + life, 1));
            }
        } finally {
            isOver = true;
        }
        readers.forEach(CompletableFuture::join);
        assertThat(checked.sum()).isGreaterThanOrEqualTo(readsMin);
    }

    /** The tenant grows from nothing, moves, spreads, and gives a shard up again. */
    private void live(Story told) {
        TenantEntry tenant = told.tenant;
        for (int round = 0; round < ROUNDS_OF_A_TENANT; round++) {
            write(told, round);
            switch (round) {
                case 8, 28 ->
                    cluster.node("n1")
                            .shards()
                            .all()
                            .forEach(shard -> shard.group().reloadState());
                case 12 -> {
                    int other =
                            tenant.home() % cluster.node("n0").shards().all().size() + 1;
                    cluster.moveHome(tenant, other, List.of(other));
                }
                case 16, 36 -> {
                    cluster.world.machine("n2").kill();
                    cluster.startStopped();
                    noteServices();
                }
                case 20 -> cluster.put(tenant.name(), 3);
                case 32 -> cluster.put(tenant.name(), 2);
                default -> cluster.world.runFor(1_500);
            }
        }
    }

    private void write(Story told, int round) {
        int[] people = IntStream.concat(IntStream.range(0, BUSY_PEOPLE), random.ints(1_000, 0, PEOPLE))
                .distinct()
                .toArray();
        Outcomes saved = cluster.write(
                "n0",
                told.tenant,
                IntStream.of(people)
                        .mapToObj(person -> eventOf(told, person, round))
                        .toArray(Event[]::new));
        var query = Query.resolve(IntStream.of(people).mapToObj(LOGINS::get).toList(), true);
        List<ProfileView> profiles = cluster.call(
                        "n0", service -> service.read(told.tenant, query, IdentityService.LATEST))
                .profiles();
        for (int i = 0; i < people.length; i++) {
            ProfileView now = profiles.get(i);
            Phase before = told.phases.get(people[i]);
            told.phases.set(
                    people[i],
                    now == null
                            ? new Phase(saved.position(i), 0, 0, 0, before)
                            : new Phase(
                                    saved.position(i),
                                    HexFormat.fromHexDigitsToLong(now.id().substring(1)),
                                    now.version(),
                                    now.size(),
                                    before));
        }
        told.toldThrough = saved.position(people.length - 1);
        // What a thread misses goes to the loop, which opens the windows.
        for (String node : NODES) {
            told.spelling = cluster.call(node, service -> service.spelling(told.tenant));
            cluster.call(node, service -> service.resolve(told.tenant, LOGINS.subList(1, 2), false, 0));
        }
    }

    /** The first person is never erased, and so outgrows the cells. */
    private Event eventOf(Story told, int person, int round) {
        String login = "login:" + person;
        long ts = 1L + round;
        int kind = person == 0 ? 2 : random.nextInt(8);
        if (kind == 0) {
            return operator(Op.ERASE, round + "." + person, ts, login);
        }
        if (kind == 1) {
            return operator(Op.UNLINK, round + "." + person, ts, login, cookie(person, told.cookies[person]));
        }
        return link(ts, login, cookie(person, ++told.cookies[person]));
    }

    private static String cookie(int person, int number) {
        return "cookie:" + person + "." + number + "-".repeat(person == 0 ? 200 : (person + number) % 40) + "x";
    }

    private void noteServices() {
        IntStream.range(0, NODES.size()).forEach(node -> services.set(node, cluster.service(NODES.get(node))));
    }

    private void read(int seed) {
        var choices = new SplittableRandom(seed);
        var batch = new LookupBatch();
        Queue<Answer> untold = new ArrayDeque<>();
        int[] people = new int[4];
        while (!isOver) {
            Story told = story;
            batch.clear();
            for (int left = choices.nextInt(people.length); left >= 0; left--) {
                people[batch.count()] = choices.nextInt(choices.nextBoolean() ? BUSY_PEOPLE : PEOPLE);
                batch.add(LOGINS.get(people[batch.count()]).packed());
            }
            LocalReader reader = services.get(choices.nextInt(NODES.size())).localReader(told.tenant, told.spelling);
            LocalOutcome outcome = reader == null ? LocalOutcome.ELSEWHERE : reader.lookUp(batch, 0);
            outcomes.get(outcome).increment();
            for (int i = 0; outcome == LocalOutcome.ANSWERED && i < batch.count(); i++) {
                untold.add(new Answer(told, people[i], batch.asOf(), batch.id(i), batch.version(i), batch.size(i)));
            }
            do {
                checkWhatIsTold(untold);
            } while (untold.size() > 500_000 && !isOver);
        }
        checkWhatIsTold(untold);
        assertThat(untold).isEmpty();
    }

    private void checkWhatIsTold(Queue<Answer> untold) {
        while (!untold.isEmpty() && untold.element().asOf <= untold.element().story.toldThrough) {
            untold.remove().check();
            checked.increment();
        }
    }
}
