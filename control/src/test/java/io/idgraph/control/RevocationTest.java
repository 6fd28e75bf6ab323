package io.idgraph.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key is revoked while some nodes are out of reach. The control group is on n0 to n2. */
class RevocationTest {
    private static final KeyHash KEY = KeyHash.of("a key");
    private static final String REVOKED =
            new String(new ByteWriter().add(KEY::writeTo).toBytes(), ISO_8859_1);

    private BareCluster cluster;
    private World world;

    @Test
    void theNodesThatDidNotConfirmAreNamedAndLearnFromAnyPeer() {
        start(1, 6);
        world.network().isolate(List.of("n3", "n4", "n5"));
        assertThat(revoke()).containsExactly("n3", "n4", "n5");

        List.of("n0", "n1").forEach(node -> world.machine(node).kill());
        world.network().heal();

        assertThat(world.runUntil(() -> Stream.of("n3", "n4", "n5").noneMatch(this::accepts), 10_000))
                .isTrue();
    }

    @Test
    void aRevocationWhoseAnswerWasLostCanBeRepeatedAnywhere() {
        start(1, 5);
        world.network().isolate(List.of("n4"));
        revoke();

        assertThat(cluster.<List<String>>ask("n3", admin -> admin.revokeKey("shop", KEY.id())))
                .containsExactly("n4");
        world.network().heal();
        assertThat(revoke()).isEmpty();
        assertThat(cluster.failureOf(
                        "n3",
                        admin ->
                                admin.revokeKey("shop", KeyHash.of("never made").id())))
                .isEqualTo(Failure.NOT_FOUND);
    }

    @Test
    void twoNodesThatAreCutOffTogetherTakeNoRevokedKey() {
        start(1, 5);
        world.network().isolate(List.of("n3", "n4"));
        revoke();
        world.runFor(30_000);

        assertThat(accepts("n4")).isFalse();
    }

    @Test
    void aNodeThatIsCutOffFromTheControlGroupLearnsFromItsNeighbour() {
        start(1, 5);
        world.network().isolate(List.of("n4"));
        assertThat(revoke()).containsExactly("n4");
        world.network().heal();
        List.of("n0", "n1", "n2").forEach(node -> world.network().cut(node, "n4"));

        assertThat(world.runUntil(() -> !accepts("n4"), 5_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRestartedNodeAsksEveryPeerBeforeItTakesAKey(int seed) {
        start(seed, 9);
        List<String> away = List.of("n3", "n4", "n5", "n6", "n7");
        away.forEach(node -> world.machine(node).kill());
        assertThat(revoke()).isEqualTo(away);
        List.of("n0", "n1", "n2").forEach(node -> world.machine(node).losePower());
        away.forEach(cluster::start);

        assertThat(world.runUntil(() -> away.stream().anyMatch(this::accepts), 15_000))
                .isFalse();
    }

    @Test
    void aRetiredNodeThatStillRunsDoesNotTrustItsCopy() {
        start(1, 4);
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        world.runFor(1_000);
        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isNull();
        world.network().isolate(List.of("n3"));

        assertThat(revoke()).isEmpty();

        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isEqualTo(Failure.UNAVAILABLE);
        world.network().heal();
        world.runFor(1_000);
        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isEqualTo(Failure.NOT_FOUND);
    }

    @Test
    void norDoesOneThatWasRetiredWhileItHung() {
        start(1, 4);
        world.machine("n3").pause();
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        List<String> named = revoke();

        world.machine("n3").resume();

        assertThat(named.contains("n3") || !accepts("n3")).isTrue();
        assertThat(world.runUntil(() -> accepts("n3"), 5_000)).isFalse();
        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isEqualTo(Failure.NOT_FOUND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void norOneThatWasRetiredWhileItWasCutOff(int seed) {
        start(seed, 4);
        world.network().isolate(List.of("n3"));
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        assertThat(revoke()).containsExactly("n3");

        world.network().heal();
        // The news comes later than other messages.
        world.network().setFilter(message -> !new String(message.bytes(), ISO_8859_1).contains(REVOKED));

        assertThat(world.runUntil(() -> !cluster.control("n3").health().isCutOff() && accepts("n3"), 1_500))
                .isFalse();
    }

    @Test
    void norTwoThatWereCutOffTogether() {
        start(1, 5);
        cutOffTwoTogether();
        List.of("n3", "n4").forEach(node -> cluster.ask("n0", admin -> admin.decommission(node)));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        List<String> named = revoke();

        boolean servesTheKey = !cluster.control("n3").health().isCutOff() && accepts("n3");

        assertThat(servesTheKey && !named.contains("n3"))
                .as("served, and not named")
                .isFalse();
    }

    @Test
    void norTwoThatMayShareAShard() {
        start(1, 5);
        world.network().isolate(List.of("n3", "n4"));
        List.of("n3", "n4").forEach(node -> cluster.ask("n0", admin -> admin.decommission(node)));
        world.runFor(60_000);

        assertThat(revoke()).containsExactly("n3", "n4");
    }

    @Test
    void norOneThatWakesAndHearsNobody() {
        start(1, 4);
        world.machine("n3").pause();
        world.network().isolate(List.of("n3"));
        cluster.ask("n0", admin -> admin.decommission("n3"));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        List<String> named = revoke();

        world.machine("n3").resume();
        boolean takesTheKey = cluster.failureOf("n3", admin -> admin.key(KEY)) == null;

        assertThat(takesTheKey && !named.contains("n3"))
                .as("taken, and not named")
                .isFalse();
    }

    @Test
    void aRetiredNodeIsNamedUntilItConfirmsOrIsDeclaredDead() {
        start(1, 5);
        cutOffTwoTogether();
        assertThat(cluster.failureOf("n0", admin -> admin.declareDead("n3"))).isEqualTo(Failure.CONFLICT);
        List.of("n3", "n4").forEach(node -> cluster.ask("n0", admin -> admin.decommission(node)));
        cluster.awaitView("n0", 60_000, view -> view.nodes().size() == 3);
        assertThat(revoke()).containsExactly("n3", "n4");

        world.machine("n3").kill();
        cluster.ask("n1", admin -> admin.declareDead("n3"));
        assertThat(revoke()).containsExactly("n4");

        world.network().heal();
        world.runFor(5_000);
        world.machine("n4").kill();
        assertThat(revoke()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"'', 100", "n1, 100", "n0 n1, 2100"})
    void aMemberThatHungTakesKeysAgainWithOrWithoutTheControlGroup(String hung, long millis) {
        start(1, 5);
        world.machine("n4").pause();
        Stream.of(hung.split(" "))
                .filter(node -> !node.isEmpty())
                .forEach(node -> world.machine(node).pause());
        world.runFor(10_000);
        world.machine("n4").resume();
        long woke = world.millis();

        assertThat(cluster.failureOf("n4", admin -> admin.key(KEY))).isNull();

        assertThat(world.millis() - woke).isLessThan(millis);
        assertThat(accepts("n4")).isTrue();
    }

    @Test
    void aNewNodeThatHasNotReachedTheControlGroupDoesNotTrustItsCopy() {
        start(1, 4);
        world.addMachine("n4");
        List.of("n0", "n1", "n2").forEach(node -> world.network().cut("n4", node));
        List.of("n0", "n1", "n2").forEach(node -> world.network().cut(node, "n4"));
        cluster.start("n4", List.of("n3"));
        world.runFor(15_000);
        assertThat(cluster.control("n4").administration().cachedTenant("shop")).isNotNull();

        assertThat(accepts("n4"))
                .as("a revocation would neither reach it nor name it")
                .isFalse();

        assertThat(revoke()).isEmpty();
        world.network().heal();
        assertThat(cluster.failureOf("n4", admin -> admin.key(KEY))).isEqualTo(Failure.NOT_FOUND);
    }

    @Test
    void aNodeThatCannotSaveTheRevocationIsNamedUntilItHas() {
        start(1, 5);
        world.machine("n4").drive().failSyncs(1);

        assertThat(revoke()).containsExactly("n4");
        assertThat(accepts("n4")).isFalse();

        world.machine("n4").drive().mend();
        assertThat(revoke()).isEmpty();
        world.machines().forEach(Machine::losePower);
        cluster.start("n4");
        assertThat(world.runUntil(() -> accepts("n4"), 10_000)).isFalse();
    }

    @Test
    void aRevocationOutlastsALostMessage() {
        start(1, 5);
        var lostOnce = new AtomicBoolean();
        world.network()
                .setFilter(message ->
                        !new String(message.bytes(), ISO_8859_1).contains(REVOKED) || lostOnce.getAndSet(true));

        assertThat(cluster.<List<String>>ask("n3", admin -> admin.revokeKey("shop", KEY.id())))
                .isEmpty();
        assertThat(lostOnce).isTrue();
    }

    @Test
    void oneTenantsFloodOfKeyCallsDoesNotHoldUpAnothers() {
        start(1, 3);
        cluster.ensureTenant("n0", "greedy", 1);
        String leader = cluster.ask("n0", Administration::cluster).controlLeader();
        world.machines().forEach(machine -> machine.drive().setSyncMicros(300_000, 300_000));
        Administration admin = cluster.control(leader).administration();
        IntStream.range(0, 1_100).forEach(i -> admin.createKey("greedy", KeyHash.of("key " + i), KeyScope.READ, ""));
        world.runFor(50);
        long asked = world.millis();

        assertThat(cluster.ask(leader, _ -> admin.keys("shop")).size()).isOne();
        assertThat(world.millis() - asked).isLessThan(100);
        assertThat(cluster.failureOf(leader, _ -> admin.revokeKey("shop", KEY.id())))
                .isNull();
    }

    private void start(int seed, int size) {
        cluster = new BareCluster(seed).up(size);
        world = cluster.world;
        cluster.ensureTenant("n0", "shop", 1);
        cluster.ask("n0", admin -> admin.createKey("shop", KEY, KeyScope.WRITE, ""));
        world.runFor(2_000);
    }

    /** A shard that had both could not be moved off them. */
    private void cutOffTwoTogether() {
        List<String> cutOff = List.of("n3", "n4");
        cluster.wish(cluster.ask("n0", Administration::cluster).shards().stream()
                .<Change>map(shard -> new Change.ReplicasWanted(shard.id(), List.of("n0", "n1", "n2")))
                .toList());
        cluster.awaitView(
                "n0",
                60_000,
                view -> view.shards().stream()
                        .noneMatch(shard -> shard.replicas().containsAll(cutOff)));
        world.network().isolate(cutOff);
    }

    private List<String> revoke() {
        return cluster.ask("n0", admin -> admin.revokeKey("shop", KEY.id()));
    }

    private boolean accepts(String node) {
        return cluster.control(node).administration().cachedKey(KEY) != null;
    }
}
