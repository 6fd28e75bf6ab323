package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever comes again, and whichever node is away, no file has values that the tenant calls purged. */
@Tag("long")
class PurgedToTest extends PurgeFixture {
    private static final Event ERASURE = operator(Op.ERASE, "request", 10, EMAIL);
    private static final String ALIAS = "crm:0031-lovelace-a7f3c9e1";
    private static final List<Event> HERS = List.of(
            link(1, LOGIN, EMAIL, COOKIE),
            link(2, COOKIE, "device:stranger"),
            operator(Op.UNLINK, "retraction", 4, LOGIN, "device:retracted"),
            operator(Op.ERASE, "second request", 10, LOGIN),
            ERASURE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void redeliveriesNeverLeaveValuesBehindIt(long seed) {
        var random = new Random(seed);
        archiveFor(Duration.ofSeconds(30));
        TenantEntry shop = tenantWithAda(seed % 2 == 0 ? 1 : 4);
        long erasure = eraseAda(shop);
        for (int round = 0; round < 8; round++) {
            int seconds = random.nextInt(round % 4 == 3 ? 240 : 30);
            for (int second = 0; second < seconds; second++) {
                isPurgedEverywhere(shop, erasure);
                cluster.world.runFor(1_000);
            }
            cluster.write("n1", shop, HERS.get(random.nextInt(HERS.size())));
            isPurgedEverywhere(shop, erasure);
            if (random.nextInt(3) == 0) {
                cluster.world.machine(cluster.leaderOfHome(shop)).losePower();
                cluster.startStopped();
            }
        }
        within(Duration.ofMinutes(8), () -> isPurgedEverywhere(shop, erasure));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aDuplicateIsPurgedInItsTurn(int partitions) {
        TenantEntry shop = tenantWithAda(partitions);
        long erasure = eraseAda(shop);
        awaitPurge(shop, erasure);
        cluster.write("n0", shop, ERASURE);
        assertThat(ada.onNodes()).isNotEmpty();
        awaitPurge(shop, erasure);
    }

    @Test
    @ExpectedToFail(value = "only a slice can tell that it is a duplicate", withExceptions = AssertionError.class)
    void aDuplicateLogsNoErasedValue() {
        TenantEntry shop = tenantWithAda(1);
        awaitPurge(shop, eraseAda(shop));

        cluster.write("n0", shop, ERASURE);

        assertThat(ada.onNodes()).isEmpty();
    }

    @Test
    void herOwnSteadyRedeliveriesDoNotHoldItBack() {
        TenantEntry shop = tenantWithAda(1);
        long erasure = eraseAda(shop);
        within(Duration.ofMinutes(1), () -> {
            cluster.write("n0", shop, HERS.getFirst());
            return fixture.describe(shop).purgedTo() >= erasure;
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void norDoesOneRedeliveryUndoHerPurge(int partitions) {
        TenantEntry shop = tenantWithAda(partitions);
        long erasure = eraseAda(shop);
        awaitPurge(shop, erasure);

        cluster.write("n0", shop, HERS.getFirst());

        assertThat(fixture.describe(shop).purgedTo()).isGreaterThanOrEqualTo(erasure);
        assertThat(ada.onNodes()).isEmpty();
    }

    @Test
    void itFallsForARefusedLinkOfAnErasedAlias() {
        TenantEntry shop = tenantWithErasedAlias();
        long erasure = fixture.describe(shop).position();
        awaitPurge(shop, erasure);

        cluster.write("n0", shop, link(11, ALIAS));

        assertThat(fixture.describe(shop).purgedTo()).isLessThan(erasure);
    }

    @Test
    void theNextPurgeTakesThatAliasAllTheSame() {
        TenantEntry shop = tenantWithErasedAlias();
        awaitPurge(shop, fixture.describe(shop).position());
        var alias = new ValueSearch(cluster, List.of(ALIAS));

        cluster.write("n0", shop, link(11, ALIAS));

        assertThat(alias.onNodes()).isNotEmpty();
        within(Duration.ofMinutes(2), () -> alias.onNodes().isEmpty());
    }

    @Test
    void steadyRedeliveriesOfALaterErasureDoNotHoldItBack() {
        TenantEntry shop = tenantWithAda(1);
        long erasure = eraseAda(shop);
        within(Duration.ofMinutes(1), () -> {
            cluster.write("n0", shop, operator(Op.ERASE, "his", 10, "login:bob"), link(1, "login:bob"));
            return fixture.describe(shop).purgedTo() >= erasure;
        });
        assertThat(ada.onNodes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 0, -1})
    void norDoTheNewVisitsOfSomebodyWhoWasSuppressedEarlier(int millisToSecondLink) {
        TenantEntry shop = tenantWithAda(1);
        var suppression = new Event(Op.ERASE, "his", 10, List.of(Identifier.of("login:bob")), Flags.SUPPRESS);
        long his = cluster.write("n0", shop, suppression).position(0);
        long erasure = eraseAda(shop);
        within(Duration.ofMinutes(1), () -> {
            long now = cluster.world.machine("n0").wallMillis();
            cluster.write(
                    "n0", shop, link(now, "login:bob"), link(now + millisToSecondLink, "login:bob", "cookie:new"));
            return fixture.describe(shop).purgedTo() >= erasure;
        });
        assertThat(ada.onNodes()).isEmpty();

        cluster.write("n0", shop, suppression);
        assertThat(fixture.describe(shop).purgedTo()).as("after a redelivery").isLessThan(his);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itWaitsForANodeWhoseReplicasWereRebuiltUntilThatIsBackOrRemoved(boolean returns) {
        TenantEntry shop = tenantWithAda(1);
        cluster.world.runFor(1_000);
        cluster.world.machine("n2").kill();
        cluster.world.addMachine("n3");
        cluster.start("n3");
        within(
                Duration.ofMinutes(5),
                () -> view().shards().stream()
                        .noneMatch(shard -> shard.replicas().contains("n2")));
        long erasure = eraseAda(shop);
        cluster.world.runFor(60_000);
        assertThat(ada.onNodes()).isNotEmpty().allMatch(name -> name.startsWith("n2/"));
        assertThat(fixture.describe(shop).purgedTo()).isZero();

        if (returns) {
            cluster.startStoppedWithoutWaiting();
            awaitPurge(shop, erasure);
        } else {
            cluster.wish(new Change.NodeDraining("n2"));
            within(Duration.ofMinutes(1), () -> fixture.describe(shop).purgedTo() == erasure);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 400, 900, 3_000})
    void aDeletedTenantLeavesFormerReplicasWheneverTheNodesDie(int afterMillis) {
        TenantEntry shop = tenantWithAda(1);
        grow();
        int home = fixture.describe(shop).home();
        cluster.wish(new Change.ReplicasWanted(home, NEWCOMERS));
        cluster.world.runFor(20_000);
        assertThat(ada.onNodes()).anyMatch(name -> name.matches("n[012]/.*"));

        cluster.call("n0", service -> service.deleteTenant("shop"));
        cluster.world.runFor(afterMillis);
        cluster.nodeMachines().forEach(Machine::kill);
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());
        NEWCOMERS.forEach(cluster::start);
        cluster.startStopped();
        within(Duration.ofMinutes(1), () -> ada.onNodes().isEmpty());
    }

    @Test
    void refusalsGoWithThePurge() {
        TenantEntry shop = tenantWithAda(1);
        TenantEntry neighbour = fixture.tenant("neighbour", 1);
        var refusal = new Refusal(1, "segment", "", "malformed", "Ada <" + EMAIL + ">");
        List.of(shop, neighbour).forEach(tenant -> cluster.service("n1").noteRefusal(tenant, refusal));
        cluster.world.runFor(1_000);
        assertThat(refusalsOf(shop)).containsExactly(refusal);
        awaitPurge(shop, eraseAda(shop));
        assertThat(refusalsOf(shop)).isEmpty();
        assertThat(refusalsOf(neighbour)).containsExactly(refusal);

        cluster.service("n1").noteRefusal(shop, refusal);
        cluster.world.runFor(70_000);
        assertThat(refusalsOf(shop)).as("after a redelivery").isEmpty();
        assertThat(refusalsOf(neighbour)).containsExactly(refusal);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anArchiveThatWasTurnedOffStillCounts(boolean abandons) {
        TenantEntry shop = tenantWithAda(1);
        archiveFor(Duration.ofMinutes(1));
        cluster.world.await(cluster.node("n0").backups().turnOff(abandons, TimeLimit.NONE), CALL_MILLIS);
        long erasure = eraseAda(shop);
        awaitPurge(shop, erasure);
        cluster.world.runFor(5_000);
        assertThat(fixture.describe(shop).archivePurgedTo()).isEqualTo(abandons ? erasure : 0);

        List<String> earlier = fixture.store().names();
        archiveFor(Duration.ofMinutes(1));
        for (int second = 0; second < 180; second++) {
            assertThat(fixture.describe(shop).archivePurgedTo()).isZero();
            cluster.world.runFor(1_000);
        }
        earlier.forEach(fixture.store()::lose);
        within(Duration.ofMinutes(4), () -> isPurgedEverywhere(shop, erasure));
    }

    @Test
    void soDoesOneAtAFormerUrl() {
        TenantEntry shop = tenantWithAda(1);
        archiveFor(Duration.ofMinutes(1));
        cluster.world.await(
                cluster.node("n0").backups().set("/next", OptionalLong.empty(), TimeLimit.NONE), CALL_MILLIS);
        long erasure = eraseAda(shop);
        cluster.world.runFor(Duration.ofMinutes(6).toMillis());
        assertThat(isPurgedEverywhere(shop, erasure)).isFalse();
        assertThat(view().problems().toString()).contains("purge_waiting", "backup set /next --abandon");

        cluster.world.await(
                cluster.node("n0").backups().set("/next", OptionalLong.empty(), true, TimeLimit.NONE), CALL_MILLIS);
        cluster.world.runFor(Duration.ofMinutes(4).toMillis());
        assertThat(isPurgedEverywhere(shop, erasure))
                .as("while it is still there")
                .isFalse();

        fixture.store().names().forEach(fixture.store()::lose);
        cluster.world.await(
                cluster.node("n0").backups().set("/next", OptionalLong.empty(), true, TimeLimit.NONE), CALL_MILLIS);
        within(Duration.ofMinutes(4), () -> isPurgedEverywhere(shop, erasure));
    }

    @Test
    void soDoesOneThatTheTenantWasRestoredFrom() {
        tenantWithAda(1);
        archiveFor(Duration.ofMinutes(1));
        var next = new TestCluster(NodeSettings.defaults());
        RestoreFixture heir = fixture.elsewhere(next);
        next.call("n0", _ -> next.node("n0").backups().set("/next", OptionalLong.of(60_000), TimeLimit.NONE));
        TenantEntry shop = heir.restore(ArchiveScenes.ALL);

        next.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withPurgeAfter(0)));
        long erasure = next.write("n0", shop, ERASURE).position(0);
        next.call("n0", service -> service.putTenant("neighbour", PolicyChange.NONE.withPurgeAfter(0)));
        TenantEntry neighbour = heir.find("neighbour");
        long neighbours = next.write("n0", neighbour, ERASURE).position(0);
        Runnable abandonAndWait = () -> {
            next.call("n0", _ -> next.node("n0").backups().set("/next", OptionalLong.empty(), true, TimeLimit.NONE));
            next.world.runFor(Duration.ofMinutes(2).toMillis());
        };

        next.world.runFor(Duration.ofMinutes(6).toMillis());

        assertThat(heir.describe(shop).archivePurgedTo()).isLessThan(erasure);
        assertThat(heir.describe(neighbour).archivePurgedTo()).isEqualTo(neighbours);
        abandonAndWait.run();
        assertThat(heir.describe(shop).archivePurgedTo())
                .as("while it is still there")
                .isLessThan(erasure);

        heir.store().names().forEach(heir.store()::lose);
        abandonAndWait.run();
        assertThat(heir.describe(shop).archivePurgedTo()).isEqualTo(erasure);
    }

    @Test
    void aTenantThatIsSetAsideHoldsBackNoOther() {
        TenantEntry neighbour = fixture.tenant("neighbour", 2);
        int doomed = grow();

        cluster.moveHome(neighbour, doomed, List.of(1, 2, doomed));
        archiveFor(Duration.ofMinutes(1));
        writeOthers(neighbour);
        cluster.world.runFor(10_000);
        long archived = fixture.describe(neighbour).position();
        keepApart(doomed);
        loseNewcomersDisks(NEWCOMERS);
        TenantEntry shop = tenantWithAda(1);
        long erasure = eraseAda(shop);
        within(Duration.ofMinutes(8), () -> isPurgedEverywhere(shop, erasure));

        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        target.restore(RestoreRequest.ofOne(ARCHIVE, "neighbour", archived, null, 0));
        assertThat(target.export(target.restore(RestoreFixture.one("shop", null, 0))))
                .isEqualTo(fixture.export(shop));
    }

    @Test
    void itKeepsItsLogThoughItsHomeIsBackAtItsSnapshot() {
        TenantEntry quiet = fixture.tenant("quiet", 1);
        int doomed = grow();
        cluster.moveHome(quiet, doomed, List.of(doomed));
        archiveFor(Duration.ofMinutes(5));
        keepApart(doomed);
        cluster.world.machine("n3").kill();
        ArchiveScenes.add(fixture, "quiet", "cy");

        loseNewcomersDisks(List.of("n4", "n5"));
        cluster.world.runFor(Duration.ofMinutes(18).toMillis());

        RestoreFixture target = fixture.elsewhere();
        target.restore(ArchiveScenes.ALL);
        assertThat(ArchiveScenes.served(target, "quiet", "cy")).isNotEmpty();
    }

    /** Leaves the newcomers with this shard alone. */
    private void keepApart(int doomed) {
        IntFunction<List<String>> nodesOf = shard -> shard == doomed ? NEWCOMERS : List.of("n0", "n1", "n2");
        within(Duration.ofMinutes(1), () -> {
            var astray = view().shards().stream()
                    .filter(shard -> !nodesOf.apply(shard.id()).containsAll(shard.replicas()))
                    .toList();
            astray.forEach(shard -> cluster.wish(new Change.ReplicasWanted(shard.id(), nodesOf.apply(shard.id()))));
            return astray.isEmpty();
        });
    }

    private void loseNewcomersDisks(List<String> lost) {
        lost.forEach(node -> cluster.world.machine(node).kill());
        lost.forEach(node -> cluster.world.machine(node).drive().wipe());
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(30_000);
        acceptLoss(List.of());
        cluster.world.runFor(30_000);
        assertThat(view().problems().toString()).contains("tenant_set_aside");
    }

    private List<Refusal> refusalsOf(TenantEntry tenant) {
        return cluster.call("n2", service -> service.refusals(tenant));
    }

    private TenantEntry tenantWithErasedAlias() {
        cluster.call("n0", service -> service.putTenant("shop", PolicyChange.NONE.withAliasTypes(List.of("crm"))));
        TenantEntry shop = fixture.find("shop");
        cluster.write("n0", shop, link(1, EMAIL, ALIAS));
        eraseAda(shop);
        return shop;
    }

    private long eraseAda(TenantEntry tenant) {
        cluster.call("n0", service -> service.putTenant(tenant.name(), PolicyChange.NONE.withPurgeAfter(0)));
        return cluster.write("n0", tenant, ERASURE).position(0);
    }

    /** Fails if either field covers the erasure too early. */
    private boolean isPurgedEverywhere(TenantEntry tenant, long erasure) {
        TenantInfo info = fixture.describe(tenant);
        if (info.purgedTo() >= erasure) {
            assertThat(ada.onNodes()).isEmpty();
        }
        if (info.archivePurgedTo() >= erasure) {
            assertThat(ada.inArchive()).isEmpty();
        }
        return Math.min(info.purgedTo(), info.archivePurgedTo()) >= erasure;
    }
}
