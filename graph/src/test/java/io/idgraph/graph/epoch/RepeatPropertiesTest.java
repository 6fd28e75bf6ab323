package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.rules.LookAhead;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What a repeat's fast paths must keep. The same events go to a tenant with no cache, to a whole one with its cache and to a
 * spread one whose leader knows its repeats. Each cache is emptied at random, and all three must end with the same bytes.
 */
class RepeatPropertiesTest extends EpochFixture {
    private static final long START = 1_767_225_600_000L;
    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    private static final String LOGIN = "login:ada";
    private static final String COOKIE = "cookie:hers";

    private final Memory memory = new Memory();
    private final LookAhead lookAhead = new LookAhead(memory.repeats());
    private final Transcript ofCached = new Transcript();

    /** Her links. The highest of their times is the exact mark. */
    private final List<Event> visit = new ArrayList<>();

    private LocalTenant cached;

    static IntStream seeds() {
        return IntStream.range(0, SEEDS / 2);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRedeliveryUndoesARetractionAndTheNextMillisecondDoes(int seed) {
        long mark = visit(seed);
        long unlinkedAt = mark + random.nextLong(-5, 5);

        send(event(Op.UNLINK, unlinkedAt, LOGIN, COOKIE));
        send(visit);
        assertThat(cached.together(LOGIN, COOKIE)).isFalse();

        send(LocalTenant.link(Math.max(mark, unlinkedAt) + 1, LOGIN, COOKIE));
        assertThat(cached.together(LOGIN, COOKIE)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRepeatPassesABlockEvenInItsBatch(int seed) {
        long mark = visit(seed);

        send(visit.getLast(), event(Op.BLOCK, mark, COOKIE), LocalTenant.link(mark + 1, LOGIN, COOKIE));
        send(visit);

        assertThat(cached.together(LOGIN, COOKIE)).isFalse();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRedeliveryUndoesAnErasureAndTheNextMillisecondReturns(int seed) {
        long mark = visit(seed);

        EventBatch erasure = EventBatch.of(List.of(event(Op.ERASE, START - 1, LOGIN)));
        erase(erasure.events(), new HashSet<>());
        runCached(erasure);
        send(visit);
        assertThat(cached.resolve(COOKIE)).isNull();

        send(LocalTenant.link(mark + 1, LOGIN, COOKIE));
        assertThat(cached.together(LOGIN, COOKIE)).isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCookieExpiresNeitherEarlyNorLate(int seed) {
        long mark = visit(seed);

        send(LocalTenant.event(Op.EXPIRE, "cookie", mark, COOKIE));
        assertThat(cached.together(LOGIN, COOKIE)).isTrue();

        send(LocalTenant.event(Op.EXPIRE, "cookie", mark + 1, COOKIE));
        send(visit);
        assertThat(cached.resolve(COOKIE)).isNull();
    }

    /** The rules then need the record of the old retraction, which nobody has asked the slices for. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aPairThatWasOnceRetractedKeepsItsPastWhenItsRepeatIsUnsettled(int seed) {
        long mark = visit(seed);
        send(event(Op.UNLINK, mark, LOGIN, COOKIE));
        IntStream.rangeClosed(1, 3).forEach(i -> send(LocalTenant.link(mark + i, LOGIN, COOKIE)));
        int known = spread.knownRepeats;

        send(event(Op.BLOCK, mark, LOGIN), LocalTenant.link(mark + 4, LOGIN, COOKIE));

        assertThat(spread.knownRepeats).isEqualTo(known);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anAnswerIsNotRememberedIfItsMembersHaveOtherNumbersByThen(int seed) {
        begin(seed, PolicyChange.NONE);
        send(LocalTenant.link(START, LOGIN, "cookie:older"), LocalTenant.link(START, LOGIN, COOKIE));
        overlapping = true;

        send(event(Op.UNLINK, START, LOGIN, "cookie:older"), LocalTenant.link(START + 1, LOGIN, COOKIE));
        send(LocalTenant.link(START + 2, LOGIN, COOKIE));

        assertThat(cached.seen(COOKIE)).isEqualTo(START + 2);
    }

    /** Either may confirm the pair, which only its slice can tell. */
    @Test
    void aConfirmedLinkAndOneOfALaterDayAreAskedAbout() {
        begin(1, PolicyChange.NONE.under(Edition.FIFTH));
        IntStream.range(0, 3).forEach(i -> send(LocalTenant.link(START + i, LOGIN, COOKIE)));
        assertThat(spread.knownRepeats).isOne();

        send(LocalTenant.link(START + DAY, LOGIN, COOKIE));
        send(LocalTenant.flagged(Flags.CONFIRMED, START + DAY, LOGIN, COOKIE));

        assertThat(spread.knownRepeats).isOne();
    }

    @AfterEach
    void theCachesHaveChangedNothing() {
        assertSameAsOneSlice("spread");
        assertThat(LocalTenant.chunksBesideGiants(spread.home))
                .containsExactlyElementsOf(LocalTenant.chunksBesideGiants(home));
        assertThat(ofCached.results).isEqualTo(expected.results);
        assertThat(SliceContent.of(cached.slice)).isEqualTo(SliceContent.of(whole));
    }

    private void begin(int seed, PolicyChange policy) {
        start(seed, new Keys(seed));
        cached = new LocalTenant(home.keys(), memory);
        Stream.of(home, spread.home, cached.home).forEach(each -> each.changePolicy(policy));
        spread.spreadOver(List.of(1, 2, 3));
    }

    /** Returns her mark. A stranger's repeats are always later, so no tenant-wide time can stand in for it. */
    private long visit(int seed) {
        begin(seed, PolicyChange.NONE);
        long now = START + random.nextLong(DAY);
        long step = 1L << random.nextInt(2, 25);
        for (int batch = 0; batch < 12; batch++) {
            List<Event> events = new ArrayList<>();
            for (int left = 1 + random.nextInt(4); left > 0; left--) {
                now += 1 + random.nextLong(step);
                visit.add(LocalTenant.link(now - random.nextLong(step), LOGIN, COOKIE));
                events.add(visit.getLast());
                events.add(LocalTenant.link(now + 1_000, "login:stranger", "cookie:his"));
            }
            if (random.nextInt(6) == 0) {
                events.add(random.nextInt(events.size()), LocalTenant.link(START, LOGIN, "cookie:old" + batch));
            }
            overlapping = random.nextBoolean();
            send(events);
            if (random.nextInt(8) == 0) {
                spread.known.clear();
                cached = cached.restoredCopy();
            }
        }
        assertThat(memory.repeats().hits()).isPositive();
        assertThat(spread.knownRepeats).isPositive();
        return visit.stream().mapToLong(Event::ts).max().orElseThrow();
    }

    private void send(Event... events) {
        send(List.of(events));
    }

    private void send(List<Event> events) {
        submit(events);
        runCached(EventBatch.of(events));
    }

    private void runCached(EventBatch batch) {
        ofCached.add(Rules.decideWith(lookAhead, cached.home, cached.slice, batch, 0, Long.MAX_VALUE));
    }
}
