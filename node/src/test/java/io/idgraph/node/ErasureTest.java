package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureTest extends LossFixture {
    private final RestoreFixture fixture = new RestoreFixture(cluster);

    ErasureTest() {
        super(NodeSettings.defaults());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void oneRequestMayLinkAndEraseInTurn(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);

        Outcomes results = cluster.write(
                "n0",
                shop,
                IntStream.range(0, 2000)
                        .mapToObj(i -> i % 2 == 0
                                ? link(5, "login:" + i, "cookie:" + i)
                                : erase(Flags.NONE, "login:" + (i - 1)))
                        .toArray(Event[]::new));

        assertThat(results.erasure(1999).removed()).isEqualTo(2);
        assertThat(fixture.describe(shop).counts()).isEqualTo(new Counts(0, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aHubGoesWithMoreHeldPairsThanAnEpochTakes(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        cluster.write("n0", shop, operator(Op.BLOCK, "b", 1, "device:kiosk"));
        for (int from = 0; from < 15_000; from += 5000) {
            cluster.write(
                    "n0",
                    shop,
                    IntStream.range(from, from + 5000)
                            .mapToObj(i -> link(5, "login:" + i, "device:kiosk"))
                            .toArray(Event[]::new));
        }

        Erasure erasure =
                cluster.write("n0", shop, erase(Flags.NONE, "device:kiosk")).erasure(0);

        assertThat(erasure.heldPartners()).hasSize(Erasure.PARTNERS_LISTED_MAX);
        assertThat(erasure.truncated()).isTrue();
        assertThat(fixture.describe(shop).counts().identifiers()).isEqualTo(15_000);
        cluster.world.runFor(5_000); // The pairs go afterwards.
        assertThat(fixture.describe(shop).counts()).isEqualTo(new Counts(15_000, 15_000, 0));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void laterEntriesOfTheLogHaveHerOnlyWhereSheCounts(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        Event visit = link(5, "login:ada", "cookie:c");
        Event unlink = operator(Op.UNLINK, "u", 50, "login:ada", "cookie:c");
        Event erasure = erase(Flags.NONE, "login:ada");
        long start = cluster.write("n0", shop, visit, unlink, erasure, visit, unlink, erasure)
                        .position(0)
                - 1;
        cluster.world.runFor(10_000);
        cluster.write("n0", shop, link(11, "login:ada"), visit, erase(Flags.SUPPRESS, "login:ada", "login:other"));

        assertThat(cluster.log("n1", shop, start, 100))
                .map(entry -> ((LogEntry.OfEvent) entry).event())
                .map(event -> event.op().text() + (event.toString().contains("login:ada") ? " ada" : ""))
                .containsExactly(
                        "link ada",
                        "unlink ada",
                        "erase ada",
                        "link",
                        "unlink",
                        "erase",
                        "conceal",
                        "link ada",
                        "link",
                        "erase ada");
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "1, 3, true", "3, 0, true", "1, 3, false", "3, 1, false"})
    void noRestoreBringsAnybodyBack(int partitions, int partitionsOfCopy, boolean toBefore) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        fixture.archive();
        long before = addPeople(shop);
        forgetSome(shop);

        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        TenantEntry copy = target.restore(RestoreRequest.ofOne(
                RestoreFixture.URL, "shop", toBefore ? before : RestoreRequest.END, null, partitionsOfCopy));

        assertThat(membersOf(target, copy))
                .isEqualTo(
                        toBefore
                                ? Set.of("login:stays", "cookie:stays")
                                : Set.of("login:stays", "cookie:stays", "login:returns"));
        assertKeptOut(target.cluster, copy);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void aRestoreBesideItsSourceAppliesWhatTheArchiveLacks(int partitions, boolean isLone) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        long before = addPeople(shop);
        if (isLone) {
            fixture.loneSnapshot(shop);
        } else {
            fixture.archive();
        }
        forgetSome(shop, 0);

        TenantEntry copy = fixture.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", before, "copy", 0));

        assertThat(membersOf(fixture, copy)).containsOnly("login:stays", "cookie:stays");
        assertKeptOut(cluster, copy);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSnapshotOnRequestWaitsForTheRemovalsBeforeIt(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        long before = addPeople(shop);
        fixture.archive();
        forgetSome(shop, 0);
        fixture.snapshotAll();

        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        TenantEntry copy = target.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", before, null, 0));

        assertThat(membersOf(target, copy)).containsOnly("login:stays", "cookie:stays");
        assertKeptOut(target.cluster, copy);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRestoreRepairsNoSplitAgainAfterARemoval(int partitions) {
        TenantEntry shop = cluster.put("shop", partitions);
        cluster.world.runFor(10_000);
        fixture.archive();
        cluster.write(
                "n0",
                shop,
                link(5, "login:ada", "phone:+14155550123"),
                link(5, "login:ada", "cookie:c"),
                link(5, "login:bob", "phone:+14155550123"),
                operator(Op.UNLINK, "u", 6, "login:ada", "cookie:c"));
        cluster.world.runFor(10_000);
        long erased =
                cluster.write("n0", shop, erase(Flags.ONLY_NAMED, "login:ada")).position(0);
        cluster.write("n0", shop, link(5, "login:later"));
        cluster.world.runFor(20_000);

        TenantEntry copy = fixture.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", erased, "copy", 0));
        cluster.world.runFor(20_000);

        assertThat(fixture.describe(copy).counts()).isEqualTo(new Counts(3, 3, 1));
    }

    @Test
    void manySmallSavesAreJoinedAndStayInOrder() {
        TenantEntry shop = fixture.tenant("shop", 1);
        fixture.archive();
        long before = addPeople(shop);
        for (int i = 0; i < 120; i++) {
            cluster.write(
                    "n0",
                    shop,
                    erase(Flags.SUPPRESS, "login:" + i),
                    operator(Op.UNSUPPRESS, "u", 0, "login:" + (i - 1)));
            cluster.world.runFor(6_000);
        }

        TenantEntry copy = fixture.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", before, "copy", 0));

        assertThat(fixture.store().names())
                .filteredOn(name -> name.contains("/removals/"))
                .hasSizeLessThan(90);
        Outcomes later = cluster.write(
                "n0",
                copy,
                IntStream.range(0, 240)
                        .mapToObj(i -> link(10 + i / 120, "login:" + i % 120))
                        .toArray(Event[]::new));
        assertThat(IntStream.range(0, 240).filter(i -> later.status(i) == Status.APPLIED))
                .isEqualTo(IntStream.range(120, 239).boxed().toList());
    }

    /** The archived log would have the erasures too, so it is lost. */
    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true"})
    void aClusterThatGoesBackServesTheTenantOnlyOnceItIsErasedAgain(int partitions, boolean discards) {
        TenantEntry shop = fixture.tenant("t", partitions);
        fixture.archive();
        addPeople(shop);
        cluster.world.runFor(1_000);
        List<Drive.Image> backups = backUp();
        forgetSome(shop);
        cluster.nodeMachines().forEach(Machine::kill);
        List.copyOf(fixture.store().names()).stream()
                .filter(name -> name.contains("/log/"))
                .forEach(fixture.store()::lose);

        restore(backups);
        cluster.awaitSetAside(true);
        if (discards) {
            cluster.recover(shop, true);
        } else {
            cluster.recover(shop, RecoveryRequest.WITH_LOSS);
        }

        assertThat(membersOf(fixture, fixture.find("t")))
                .isEqualTo(discards ? Set.of() : Set.of("login:stays", "cookie:stays"));
        assertKeptOut(cluster, fixture.find("t"));
    }

    @Test
    void aTenantThatIsEmptiedKeepsItsHomesFloors() {
        TenantEntry shop = fixture.tenant("t", 1);
        addPeople(shop);
        forgetSome(shop);
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(shop.home(), shop.id()).request().i64(shop.seed()));
        cluster.awaitSetAside(true);

        cluster.recover(shop, true);

        assertKeptOut(cluster, fixture.find("t"));
    }

    private long addPeople(TenantEntry shop) {
        return cluster.write(
                        "n0",
                        shop,
                        Stream.of("stays", "goes", "objects", "returns")
                                .map(name -> link(20, "login:" + name, "cookie:" + name))
                                .toArray(Event[]::new))
                .position(3);
    }

    private void forgetSome(TenantEntry shop) {
        forgetSome(shop, 12_000);
    }

    private void forgetSome(TenantEntry shop, long restMillis) {
        cluster.write(
                "n0", shop, erase(Flags.NONE, "cookie:goes"), erase(Flags.SUPPRESS, "cookie:objects", "login:returns"));
        cluster.world.runFor(restMillis);
        cluster.write("n0", shop, operator(Op.UNSUPPRESS, "u", 0, "login:returns"), link(30, "login:returns"));
        cluster.world.runFor(restMillis);
    }

    private static void assertKeptOut(TestCluster in, TenantEntry tenant) {
        Outcomes again = in.write(
                "n0",
                tenant,
                link(20, "login:goes"),
                link(99, "login:objects"),
                link(20, "cookie:returns"),
                link(31, "login:returns"));
        assertThat(IntStream.range(0, 4).mapToObj(again::status))
                .containsExactly(Status.ERASED, Status.ERASED, Status.ERASED, Status.APPLIED);
    }

    private static Set<String> membersOf(RestoreFixture in, TenantEntry tenant) {
        return in.export(tenant).stream()
                .flatMap(profile -> profile.members().stream())
                .map(Identifier::toString)
                .collect(Collectors.toSet());
    }

    private static Event erase(int flags, String... identifiers) {
        return new Event(
                Op.ERASE, "forget " + identifiers[0], 10, link(0, identifiers).identifiers(), flags);
    }
}
