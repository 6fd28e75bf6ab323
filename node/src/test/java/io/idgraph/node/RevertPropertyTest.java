package io.idgraph.node;

import static io.idgraph.node.RevertedGraph.BAD;
import static io.idgraph.node.RevertedGraph.GOOD;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.LogEntry;
import io.idgraph.client.LogRange;
import io.idgraph.client.Reversal;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.WeakJoins;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any range of links is reverted, whole or in pieces, beside repair and a good sender, by a command that may be killed. */
class RevertPropertyTest {
    private static final int SEEDS = Integer.getInteger("seeds", 1_500);
    private static final List<String> ALL = List.of(
            "login:ada",
            "login:bob",
            "email:ada@gmail.com",
            "email:bob@gmail.com",
            "email:eve@gmail.com",
            "phone:+14155552671",
            "card:k1",
            "cookie:c1",
            "cookie:c2",
            "cookie:c3");

    private SplittableRandom random;
    private RevertedGraph graph;
    private List<List<String>> held = List.of();

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FIRST"})
    void theEarlierGroupsReturn(WeakJoins joins) {
        int exact = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            random = new SplittableRandom(seed);
            try (var opened = new RevertedGraph(Edition.CURRENT, joins)) {
                graph = opened;
                exact += checkStory(seed) ? 1 : 0;
            }
        }
        assertThat(exact).isGreaterThan(SEEDS / 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "FIRST"})
    void aSecondRunChangesNothingWhateverWasCutSince(WeakJoins joins) {
        for (int seed = 0; seed < SEEDS; seed++) {
            random = new SplittableRandom(seed);
            try (var opened = new RevertedGraph(Edition.CURRENT, joins)) {
                graph = opened;
                checkSecondRun(seed);
            }
        }
    }

    /** The other key confirms nothing and repeats no wrong pair, so every difference is the revert's. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noLoginKeepsAnEmailThatWouldBeAnothersWithoutTheRange(boolean freesClaims) {
        checkAgainstTwins(freesClaims, false);
    }

    /** Here the other key does repeat the range's pairs, so that some of them are right. */
    @Test
    void noLoginGainsSuchAnEmailThoughTheRangeHadRightPairs() {
        checkAgainstTwins(false, true);
    }

    private void checkAgainstTwins(boolean freesClaims, boolean repeats) {
        for (int seed = 0; seed < SEEDS; seed++) {
            random = new SplittableRandom(seed);
            try (var opened = new RevertedGraph(Edition.CURRENT, WeakJoins.NONE);
                    var twin = new RevertedGraph(Edition.CURRENT, WeakJoins.NONE)) {
                graph = opened;
                graph.freesClaims = freesClaims;
                checkAgainst(twin, seed, repeats);
            }
        }
    }

    private void checkAgainst(RevertedGraph twin, int seed, boolean repeats) {
        Set<Set<String>> wrong = new HashSet<>();
        for (int left = random.nextInt(4, 12); left > 0; left--) {
            String[] pair = any(2);
            if (random.nextInt(4) == 0) {
                wrong.add(Set.of(pair));
                graph.link(BAD, pair);
                if (repeats && random.nextBoolean()) {
                    graph.link(GOOD, pair);
                    twin.link(GOOD, pair);
                }
            } else if (!wrong.contains(Set.of(pair))) {
                graph.link(GOOD, pair);
                twin.link(GOOD, pair);
            }
        }
        LogRange range = LogRange.ofPositions(1, graph.position()).sentWith(new Origin(BAD, 0).keyId());
        Set<Set<String>> excused = repeats ? whoIsTogether() : Set.of();

        graph.revert(range);

        for (List<String> logins : List.of(ALL.subList(0, 2), ALL.subList(0, 2).reversed())) {
            assertThat(ALL.subList(2, 5))
                    .as(() -> story(seed, List.of(range)))
                    .filteredOn(email -> twin.together(logins.getFirst(), email))
                    .filteredOn(email -> !excused.contains(Set.of(logins.getLast(), email)))
                    .noneMatch(email -> graph.together(logins.getLast(), email));
        }
    }

    private void checkSecondRun(int seed) {
        makePast();
        long from = graph.position() + 1;
        for (int left = random.nextInt(3, 14); left > 0; left--) {
            linkAny(random.nextInt(4) == 0 ? BAD : GOOD);
        }
        LogRange range = LogRange.ofPositions(from, graph.position()).sentWith(new Origin(BAD, 0).keyId());
        graph.revert(range);
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            switch (random.nextInt(6)) {
                case 0 -> graph.decide(GOOD, Op.BLOCK, any(1));
                case 1 -> graph.decide(GOOD, Op.UNBLOCK, any(1));
                case 2 -> graph.decide(GOOD, Op.UNLINK, any(2));
                case 3 -> graph.eraseAlone(any(1)[0]);
                case 4 -> graph.expire(any(1)[0]);
                default -> linkAny(GOOD);
            }
        }
        Set<Set<String>> links = graph.linksOf(ALL);

        Reversal second = graph.revert(range);

        assertThat(second.rejudgedPairs()).as(() -> story(seed, List.of(range))).isZero();
        assertThat(graph.linksOf(ALL)).as(() -> story(seed, List.of(range))).isEqualTo(links);
    }

    /** Returns whether the range had no part, which a revert leaves in force. */
    private boolean checkStory(int seed) {
        makePast();
        Set<Set<String>> groups = whoIsTogether();
        Set<Set<String>> staying = graph.linksOf(ALL);
        Set<Set<String>> known = new HashSet<>(staying);
        held = graph.held();
        held.forEach(pair -> known.add(Set.copyOf(pair)));
        long before = graph.position();
        String key = random.nextBoolean() ? new Origin(BAD, 0).keyId() : null;
        List<LogRange> pieces = new ArrayList<>();
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            long from = graph.position() + 1;
            for (int events = random.nextInt(1, 4); events > 0; events--) {
                linkAny(BAD);
                perhapsRepeat();
            }
            pieces.add(LogRange.ofPositions(from, graph.position()).sentWith(key));
        }
        staying.retainAll(graph.linksOf(ALL));

        for (LogRange piece : pieces.reversed()) {
            Reversal done = revertDespiteKills(piece);
            assertThat(done.isComplete()).as(() -> story(seed, pieces)).isTrue();
            done.doubts().forEach(pair -> staying.remove(Set.copyOf(pair)));
        }

        assertThat(graph.linksOf(ALL)).as(() -> story(seed, pieces)).isSubsetOf(known);
        assertThat(staying).as(() -> story(seed, pieces)).isSubsetOf(graph.linksOf(ALL));
        boolean isExact =
                graph.page(before, Integer.MAX_VALUE).stream().map(LogEntry::op).noneMatch("part"::equals);
        if (isExact) {
            assertThat(whoIsTogether()).as(() -> story(seed, pieces)).isEqualTo(groups);
        }
        return isExact;
    }

    private void makePast() {
        List<String> blocked = new ArrayList<>();
        for (int left = random.nextInt(2, 10); left > 0; left--) {
            switch (random.nextInt(10)) {
                case 0 -> {
                    blocked.add(any(1)[0]);
                    graph.decide(GOOD, Op.BLOCK, blocked.getLast());
                }
                case 1 -> graph.decide(GOOD, Op.UNLINK, any(3));
                default -> linkAny(GOOD);
            }
        }
        blocked.forEach(each -> graph.decide(GOOD, Op.UNBLOCK, each));
        // A held pair that could link would do so at its next repeat, with or without the range.
        for (int count = Integer.MAX_VALUE; graph.held().size() < count; ) {
            count = graph.held().size();
            graph.held().forEach(pair -> graph.decide(GOOD, Op.RETRY, pair.toArray(String[]::new)));
        }
    }

    private Reversal revertDespiteKills(LogRange range) {
        graph.betweenEventsOfRevert = () -> {
            if (random.nextBoolean()) {
                graph.repair();
                perhapsRepeat();
            }
            if (random.nextInt(20) == 0) {
                throw new CancellationException();
            }
        };
        try {
            return graph.revert(range);
        } catch (CancellationException _) {
            return revertDespiteKills(range);
        }
    }

    private void perhapsRepeat() {
        if (!held.isEmpty() && random.nextInt(3) == 0) {
            graph.link(GOOD, held.get(random.nextInt(held.size())).toArray(String[]::new));
        }
    }

    private void linkAny(int key) {
        String[] named = any(random.nextInt(4) == 0 ? 3 : 2);
        if (random.nextInt(4) == 0) {
            graph.confirm(key, named);
        } else {
            graph.link(key, named);
        }
    }

    private String[] any(int count) {
        List<String> all = new ArrayList<>(ALL);
        Collections.shuffle(all, random);
        return all.subList(0, count).toArray(String[]::new);
    }

    private Set<Set<String>> whoIsTogether() {
        Set<Set<String>> pairs = new HashSet<>();
        for (String one : ALL) {
            ALL.subList(0, ALL.indexOf(one)).stream()
                    .filter(other -> graph.together(one, other))
                    .forEach(other -> pairs.add(Set.of(one, other)));
        }
        return pairs;
    }

    private String story(int seed, List<LogRange> pieces) {
        return graph.page(0, Integer.MAX_VALUE).stream()
                .map(entry -> "%d %s %s %s %s linked %s held %s"
                        .formatted(
                                entry.position(),
                                entry.keyId(),
                                entry.op(),
                                entry.id(),
                                entry.identifiers(),
                                entry.linked(),
                                entry.held()))
                .collect(Collectors.joining("\n", "seed " + seed + ", " + pieces + "\n", "\n"));
    }
}
