package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Hold;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RedeliveryPropertiesTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);

    /** The effective log has every change of a pair's state, and the feed every change of a profile. */
    @Test
    void noPartOfAHistoryChangesAnythingByComingAgain() {
        for (int seed = 0; seed < SEEDS; seed++) {
            try (var story = new Story(seed)) {
                List<Event> delivered = new ArrayList<>();
                for (int step = 0; step < 70; step++) {
                    if (story.random.nextInt(12) == 0) {
                        story.change(anyChange(story.random));
                    }
                    Event event = story.next();
                    story.send(event);
                    story.repair(story::send);
                    if (event.op() != Op.EXPIRE) { // A sweep's entry is in the log once.
                        delivered.add(event);
                    }
                    redeliverSome(story, delivered, event.ts());
                }
                story.requireSameTenants();
            }
        }
    }

    private static void redeliverSome(Story story, List<Event> delivered, long now) {
        List<Hold> held = held(story);
        int from = story.random.nextInt(delivered.size());
        for (Event event : delivered.subList(from, Math.min(delivered.size(), from + 6))) {
            boolean isRestamped = event.id() != null && story.random.nextInt(3) == 0;
            long ts = isRestamped ? now + TimeUnit.HOURS.toMillis(story.random.nextInt(4)) : event.ts();
            Decided again = story.send(new Event(
                    event.op(),
                    event.id(),
                    ts,
                    event.identifiers(),
                    event.confirmed(),
                    event.onlyNamed(),
                    event.suppress()));

            assertThat(again.changes()).as("the changes of %s", story).isEmpty();
            assertThat(again.effects()).as("the effects of %s", story).isEmpty();
        }
        assertThat(held(story)).as("%s", story).isEqualTo(held);
        assertThat(story.whole.home.needsRepair()).as("%s", story).isFalse();
    }

    private static List<Hold> held(Story story) {
        return story.whole
                .read(reads -> reads.held(null, null, ReadPlanner.PAGE_MAX))
                .held();
    }

    private static PolicyChange anyChange(Random random) {
        List<String> weak = random.nextBoolean()
                ? List.of("phone", "device", "cookie")
                : List.of(random.nextBoolean() ? "crm" : "email", "phone", "cookie");
        return new PolicyChange(null, Map.of("login", 1 + random.nextInt(2)), weak, null, null, null)
                .withEmails(random.nextInt(4) > 0, true)
                .withWeakJoins(WeakJoins.values()[random.nextInt(WeakJoins.values().length)]);
    }
}
