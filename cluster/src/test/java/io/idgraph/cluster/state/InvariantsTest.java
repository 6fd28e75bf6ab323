package io.idgraph.cluster.state;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.idgraph.cluster.write.request.Receipts;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class InvariantsTest {
    private final Keys keys = new Keys(1);
    private final Memory memory = new Memory();
    private final Home rules = new Home(keys, memory);
    private final HomeReplica home = new HomeReplica(1, rules, new Receipts(new RecentResults()));

    @AfterEach
    void close() {
        rules.close();
    }

    @Test
    void eachEntryTakesOnePosition() {
        Invariants before = at(100, 50);
        rules.skipTo(103, 50);

        assertThatNoException().isThrownBy(() -> before.checkAfter(home, 3));
        assertBreach(before, 2, "the position went from 100 to 101");
        assertBreach(before, 4, "the position went from 100 to 99");
    }

    @Test
    void countersNeverFall() {
        Invariants before = at(100, 50);

        rules.skipTo(99, 50);
        assertBreach(before, 0, "the position fell");
        rules.skipTo(100, 49);
        assertBreach(before, 0, "profile IDs fell");
    }

    @Test
    void leapsOfEveryReleasePassEvenIntoALowerSeries() {
        for (CounterJump leap : List.of(
                new CounterJump(60_000_000),
                new CounterJump(0),
                new CounterJump(60_000_000, true),
                new CounterJump(0, true))) {
            Invariants before = at(100, ProfileIds.inSeries(130_000, 50));
            leap.applyTo(rules);
            rules.counters().position += 2;

            assertThatNoException().isThrownBy(() -> before.checkAfter(home, 2));
        }
    }

    @Test
    void countsAreNeverNegative() {
        Invariants before = at(100, 50);

        rules.counters().profiles = -1;
        assertBreach(before, 0, "negative");
        rules.counters().profiles = 0;
        rules.counters().removedIdentifiers = 1;
        assertBreach(before, 0, "negative");
    }

    @Test
    void epochsRiseByOneOrByALeap() {
        home.beginWith(new CounterJump(5));
        long epoch = home.view().epoch();

        for (long earlier : List.of(epoch, epoch - 1, epoch - CounterJump.LEAST)) {
            assertThatNoException().isThrownBy(() -> new Invariants(0, 0, earlier, false).checkAfter(home, 0));
        }
        assertBreach(new Invariants(0, 0, epoch - 2, false), 0, "the epoch went");
        assertBreach(new Invariants(0, 0, epoch + 1, false), 0, "the epoch went");
    }

    private Invariants at(long position, long lastId) {
        rules.skipTo(position, lastId);
        return Invariants.before(home);
    }

    private void assertBreach(Invariants before, int entries, String message) {
        assertThatIllegalStateException()
                .isThrownBy(() -> before.checkAfter(home, entries))
                .withMessageContaining(message);
    }
}
