package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Pieces merge, lose members and are parted while their repair waits. It must retry all that is due, and nothing else. */
class LateRepairTest {
    private static final int SEEDS = 5 * Integer.getInteger("idgraph.seeds", 60);
    private static final Policy ROOMY = new Policy(1000, Map.of(), Set.of("cookie"), true);
    private static final Policy ONE_COOKIE = new Policy(1000, Map.of("cookie", 1), Set.of("cookie"), true);

    private final Set<Event> owed = new HashSet<>();
    private ModelComparison comparison;
    private Random random;
    private long repairedAt;
    private int retries;

    @ParameterizedTest
    @EnumSource(names = {"ERASE", "EXPIRE", "PART"})
    void exactlyTheMembersOfAWaitingSplitAreRetried(Op loss) {
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                play(seed, loss);
            } catch (AssertionError failure) {
                throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
            }
        }
        assertThat(retries).isGreaterThan(SEEDS);
    }

    private void play(int seed, Op loss) {
        random = new Random(seed);
        comparison =
                new ModelComparison(seed % 3 == 1 ? Keys.colliding(seed, 4) : new Keys(seed), new Memory(), random);
        comparison.setPolicy(ROOMY);
        repairedAt = 0;
        if (seed % 2 == 1) {
            comparison.moveGiantLine(1);
        }
        for (int ts = 1; ts < 150; ts++) {
            switch (random.nextInt(12)) {
                case 0, 1 -> holdAPairThatCouldLink(ts);
                case 2, 3 -> split(ts);
                case 4, 5 -> lose(loss, ts);
                case 6 -> apply(Event.link(ts, "login:" + ts, cookie()));
                case 7 -> apply(Event.link(ts, "email:" + ts + "@example.com", cookie()));
                default -> apply(Event.link(ts, cookie(), cookie()));
            }
            if (random.nextInt(40) == 0) {
                comparison.restart();
            }
            if (random.nextInt(15) == 0) {
                repair();
            }
        }
        repair();
        comparison.close();
    }

    private void holdAPairThatCouldLink(long ts) {
        comparison.setPolicy(ONE_COOKIE);
        comparison.apply(List.of(Event.link(ts, cookie(), "cookie:held-" + ts)));
        comparison.setPolicy(ROOMY);
    }

    private void split(long ts) {
        String cookie = cookie();
        var profile = comparison.model.resolve(cookie);
        if (random.nextInt(5) == 0) {
            apply(new Event(random.nextBoolean() ? Op.BLOCK : Op.UNBLOCK, "e" + ts, ts, List.of("cookie:0")));
        } else if (profile != null && profile.members().size() > 1) {
            List<String> others = profile.members().stream()
                    .filter(each -> !each.equals(cookie))
                    .sorted()
                    .toList();
            apply(new Event(Op.UNLINK, "e" + ts, ts, List.of(cookie, others.get(random.nextInt(others.size())))));
        }
    }

    private void lose(Op loss, long ts) {
        List<String> named = List.of(cookie());
        apply(
                switch (loss) {
                    case ERASE -> Event.erase("e" + ts, ts, named, true, false);
                    case EXPIRE -> comparison.model.withHeldPartners(Event.expire("cookie", ts, named));
                    default -> new Event(loss, "e" + ts, 0, named);
                });
    }

    /** A retry is owed from its cause for as long as it stays due. */
    private void apply(Event event) {
        comparison.apply(List.of(event));
        for (var step = comparison.model.nextRepairs(); !step.isEmpty(); step = comparison.model.nextRepairs()) {
            step.stream().filter(entry -> entry.op() == Op.RETRY).forEach(owed::add);
        }
        owed.removeIf(retry -> !isDue(retry));
    }

    private void repair() {
        RepairSearch search = new RepairSearch();
        while (comparison.tenant.home.needsRepair()) {
            Repairs step = comparison.tenant.read(search::nextStep);
            List<Event> entries = step.events().events().stream()
                    .map(entry -> new Event(
                            Op.valueOf(entry.op().name()),
                            entry.id(),
                            entry.ts(),
                            entry.identifiers().stream()
                                    .map(Identifier::toString)
                                    .toList()))
                    .toList();
            entries.stream().filter(entry -> entry.op() == Op.RETRY).forEach(this::settle);
            entries.forEach(this::apply);
            comparison.tenant.home.repairsDone(step.progress());
        }
        assertThat(owed).as("lost retries").isEmpty();
        repairedAt = comparison.tenant.home.position();
    }

    private void settle(Event retry) {
        assertThat(isDue(retry)).as("%s is due", retry).isTrue();
        owed.removeIf(each -> each.identifiers().containsAll(retry.identifiers()));
        retries++;
    }

    private boolean isDue(Event retry) {
        return comparison.model.causeOf(retry).orElse(0) > repairedAt;
    }

    private String cookie() {
        return "cookie:" + random.nextInt(25);
    }
}
