package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Failure;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Too low an age would have a client take an earlier deletion for that of its own tenant, and too high a one the reverse. */
class DeletionAgeTest extends MarkedNodesFixture {
    private long begun;
    private long ended;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void nodesThatHaveRestartedTellItThoughAnotherIsSilent(int seed) {
        found(seed, NODES);
        List<String> members = members();
        deleteAt(members.get(0));
        world.runFor(5_000);
        crash(members.get(0));
        crash(outsider());
        cluster.up(NODES.size());
        world.machine(members.get(1)).pause();

        assertTellsAge(members.get(0));
        assertTellsAge(outsider());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void soDoesOneThatHeardLate(int seed) {
        found(seed, NODES);
        world.network().isolate(List.of(outsider()));
        deleteAt(members().get(0));
        world.runFor(10_000);
        world.network().heal();
        world.runFor(5_000);

        assertTellsAge(outsider());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void oneThatIsCutOffDoesNotGuess(int seed) {
        found(seed, NODES);
        String member = members().get(0);
        deleteAt(member);
        world.network().isolate(List.of(member));

        assertThat(cluster.failureOf(member, admin -> admin.millisSinceDeletion(admin.cachedLastDeletionOf("shop"))))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    /** Only clocks that can be set have run on, so a sound retry is refused rather than a late one let through. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void afterAllHaveRestartedItCountsFromThen(int seed) {
        found(seed, NODES);
        deleteAt("n0");
        world.runFor(5_000);
        begun = world.millis();
        NODES.forEach(node -> world.machine(node).losePower());
        world.runFor(1_000);
        cluster.up(NODES.size());
        ended = world.millis();

        assertTellsAge("n0");
    }

    private void deleteAt(String node) {
        var deletion = new Deletion(shop.id(), shop.name(), shop.lineage(), 1);
        begun = world.millis();
        cluster.ask(
                node,
                _ -> cluster.control(node).directory().deletions().commit(List.of(deletion), cluster.deadline(node)));
        ended = world.millis();
    }

    private void assertTellsAge(String node) {
        long age = cluster.ask(node, admin -> admin.millisSinceDeletion(admin.cachedLastDeletionOf("shop")));
        // The answers' way back takes a moment.
        assertThat(world.millis() - age).isBetween(begun, ended + 10);
    }

    private List<String> members() {
        return cluster.control("n0").directory().nodesOf(ShardEntry.CONTROL_GROUP);
    }

    private String outsider() {
        return NODES.stream()
                .filter(node -> !members().contains(node))
                .findFirst()
                .orElseThrow();
    }
}
