package io.idgraph.graph.slice;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private static final int PEOPLE = 30_000;
    private static final long TS = 1_767_225_600_000L;

    private final Keys keys = new Keys(1);
    private final Memory memory = new Memory();
    private final Home home = new Home(keys, memory);
    private final Slice slice = new Slice(keys, memory);

    /** Everyone takes each step together, so all records outgrow each size at once, and a merge retires one ID each. */
    @Test
    void peopleOfFiveIdentifiersAndNinePairsTakeAtMost94BytesAnIdentifier() {
        everyoneLinks(person -> List.of(login(person), email(person)));
        everyoneLinks(person -> List.of(cookie(person, 0)));
        everyoneLinks(person -> List.of(login(person), email(person), cookie(person, 0), cookie(person, 1)));
        everyoneLinks(person -> List.of(login(person), email(person), cookie(person, 1), cookie(person, 2)));

        assertThat(home.counts().profiles()).isEqualTo(PEOPLE);
        assertThat(home.counts().identifiers()).isEqualTo(5 * PEOPLE);
        assertThat(memory.pooledBytes() / (5.0 * PEOPLE)).isLessThanOrEqualTo(94);
    }

    private void everyoneLinks(IntFunction<List<Identifier>> identifiers) {
        EventBatch.Builder batch = new EventBatch.Builder();
        for (int person = 0; person < PEOPLE; person++) {
            batch.add(Op.LINK, null, TS, identifiers.apply(person));
        }
        Rules.decide(home, slice, batch.build(), 0, Long.MAX_VALUE);
    }

    private static Identifier login(int person) {
        return Identifier.of("login:user-" + (1_000_000 + person));
    }

    private static Identifier email(int person) {
        return Identifier.of("email:shopper." + person + "@example.com");
    }

    private static Identifier cookie(int person, int number) {
        return Identifier.of("cookie:" + new UUID(person + 1, number));
    }
}
