package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.traffic.Households;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** One seeded story of every op, with aliases and reverts, told to a whole tenant and to a spread one. */
final class Story implements AutoCloseable {
    final Random random;
    final LocalTenant whole;

    private final SpreadTenant spread;
    private final Households households;
    private final Transcript expected = new Transcript();
    private final List<Object> log = new ArrayList<>();
    private final int seed;

    Story(int seed) {
        this.seed = seed;
        random = new Random(seed);
        households = new Households(seed, false);
        whole = new LocalTenant(new Keys(seed), new Memory());
        spread = new SpreadTenant(new Keys(seed), new Random(seed));
        spread.spreadOver(List.of(1, 2, 3));
        change(PolicyChange.NONE.withAliasTypes(List.of("legacy")));
    }

    void change(PolicyChange change) {
        log.add(change);
        assertThat(whole.home.changePolicy(change)).isTrue();
        spread.home.changePolicy(change);
    }

    Event next() {
        int dice = log.size() < 8 ? 9 : random.nextInt(24);
        if (dice < 2) {
            return dice == 0 ? households.nextErasure() : households.nextExpiry();
        }
        Event event = households.next();
        if (event.op() == Op.RETRY && !event.id().startsWith("revert") && random.nextInt(3) == 0) {
            return new Event(Op.HOLD, event.id(), event.ts(), event.identifiers());
        }
        List<String> named = new ArrayList<>(event.identifiers());
        if (random.nextInt(5) == 0) {
            named.add("legacy:a" + random.nextInt(3));
        }
        if (event.op() != Op.LINK) {
            return event.with(event.id(), named);
        }
        String id = random.nextBoolean() ? "link-" + log.size() : null;
        return new Event(Op.LINK, id, event.ts(), named, event.confirmed());
    }

    Decided send(Event event) {
        log.add("%n%s %s %d %s%s"
                .formatted(
                        event.op(),
                        event.id(),
                        event.ts(),
                        event.identifiers(),
                        event.confirmed() ? " confirmed" : ""));
        int flags = (event.confirmed() ? Flags.CONFIRMED : 0)
                | (event.onlyNamed() ? Flags.ONLY_NAMED : 0)
                | (event.suppress() ? Flags.SUPPRESS : 0);
        EventBatch batch = EventBatch.of(List.of(new io.idgraph.graph.event.Event(
                io.idgraph.graph.event.Op.valueOf(event.op().name()),
                event.id(),
                event.ts(),
                event.identifiers().stream().map(LocalTenant::identifier).toList(),
                flags)));
        if (event.op() == Op.ERASE) {
            spread.erase(batch, ErasurePlanner.HELD_PAIRS_MAX);
        } else {
            spread.submit(List.of(batch));
        }
        Decided decided = whole.apply(batch);
        expected.add(decided);
        return decided;
    }

    /** Hands over each entry of automatic repair, which must then be sent. */
    void repair(Consumer<Event> sender) {
        for (var search = new RepairSearch(); whole.home.needsRepair(); ) {
            Repairs step = whole.read(search::nextStep);
            for (var entry : step.events().events()) {
                List<String> named =
                        entry.identifiers().stream().map(Identifier::toString).toList();
                sender.accept(new Event(Op.valueOf(entry.op().name()), entry.id(), entry.ts(), named));
            }
            whole.home.repairsDone(step.progress());
            spread.home.repairsDone(step.progress());
        }
    }

    /** What was shown of the whole tenant holds for the spread one, since they are the same. */
    void requireSameTenants() {
        assertThat(spread.transcript.results).as("%s", this).isEqualTo(expected.results);
        assertThat(spread.content()).as("%s", this).isEqualTo(SliceContent.of(whole.slice));
    }

    @Override
    public void close() {
        whole.close();
        spread.close();
    }

    @Override
    public String toString() {
        return "seed " + seed + ": " + log;
    }
}
