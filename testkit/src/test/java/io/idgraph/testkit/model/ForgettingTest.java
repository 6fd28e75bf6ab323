package io.idgraph.testkit.model;

import static io.idgraph.testkit.model.Event.erase;
import static io.idgraph.testkit.model.Event.link;
import static io.idgraph.testkit.model.Event.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.model.Change.Kind;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ForgettingTest {
    private static final String ANN = "login:ann";
    private static final String MAIL = "email:ann@example.com";
    private static final String C = "cookie:c";
    private static final String D = "cookie:d";

    private Model model = new Model();
    private long position;

    private Status apply(Entry entry) {
        return model.apply(++position, entry).status();
    }

    private long idOf(String identifier) {
        return model.resolve(identifier).id();
    }

    @Test
    void anIdPassesToAnEmailButNeverToACookie() {
        apply(link(1, C));
        long merged = idOf(C);
        apply(link(1, ANN, MAIL));
        apply(link(2, ANN, MAIL, C));
        long id = idOf(ANN);

        apply(erase("e1", 3, ANN).with(Flag.NAMED_ONLY));
        assertThat(model.lastChanges())
                .containsExactly(new Change<>(4, Kind.SHRUNK, Set.of(id), Set.of(id), Map.of(), Set.of(ANN)));

        apply(erase("e2", 3, Identifiers.hashed(MAIL)).with(Flag.NAMED_ONLY));
        long fresh = idOf(C);
        assertThat(model.lastChanges())
                .containsExactly(new Change<>(
                        5,
                        Kind.SPLIT,
                        Set.of(id),
                        Set.of(fresh),
                        Map.of(C, fresh),
                        Set.of(MAIL),
                        Map.of(merged, fresh),
                        Set.of(id)));
        assertThat(model.isGone(id)).isTrue();
        assertThat(model.formerIds(model.resolve(C))).containsExactly(merged);

        apply(new Expiry("cookie", 3, List.of(C)));
        assertThat(model.lastChanges())
                .containsExactly(new Change<>(
                        6, Kind.ENDED, Set.of(fresh), Set.of(), Map.of(), Set.of(C), Map.of(), Set.of(fresh, merged)));
    }

    @Test
    void aSuppressedLoginVoidsItsLinksEvenAfterItIsLetBack() {
        apply(erase("e", 1, ANN).with(Flag.SUPPRESS));
        assertThat(apply(link(9, ANN, C))).isEqualTo(Status.ERASED);
        apply(Event.of(Op.UNSUPPRESS, "u", ANN));
        assertThat(apply(link(9, ANN, C))).isEqualTo(Status.ERASED);
        assertThat(model.isErased(ANN)).isTrue();
        assertThat(apply(link(10, ANN, C))).isEqualTo(Status.APPLIED);
        assertThat(model.isErased(ANN)).isFalse();
    }

    @Test
    void whatIsBelowItsHorizonDoesNothing() {
        apply(link(4, ANN, C));
        apply(link(6, ANN, D));
        apply(new Expiry("cookie", 5, List.of(C, D)));
        assertThat(model.resolve(ANN).members()).containsExactlyInAnyOrder(ANN, D);
        assertThat(apply(link(4, C))).isEqualTo(Status.EXPIRED);
        assertThat(apply(link(4, ANN, C))).isEqualTo(Status.APPLIED);
        assertThat(model.lastLeftOut()).containsExactly(C);
        assertThat(apply(unlink("u", 4, ANN, D))).isEqualTo(Status.EXPIRED);
        assertThat(apply(unlink("u", 4, ANN, D).with(Flag.RECEIVED))).isEqualTo(Status.APPLIED);
    }

    @Test
    void noRedeliveryChangesAnything() {
        for (int seed = 0; seed < 30; seed++) {
            model = new Model();
            apply(TinyWorld.POLICY);
            var world = TinyWorld.forgetful(seed, 0, 12, 1L << 41);
            var random = new Random(seed);
            var sent = new ArrayList<Entry>();
            for (int i = 0; i < 400; i++) {
                sent.add(i % 20 == 0 ? world.expiry() : world.next());
                apply(sent.getLast());
                Map<Pair, HoldReason> held = model.heldPairs();
                Entry again = sent.get(random.nextInt(sent.size()));
                apply(again);
                assertThat(model.lastChanges()).as("seed %d, %s", seed, again).isEmpty();
                assertThat(model.heldPairs()).isEqualTo(held);
            }
        }
    }
}
