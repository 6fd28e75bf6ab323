package io.idgraph.node;

import static io.idgraph.node.RestoreFixture.URL;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored tenant lacks what its source removed later, and differs from it in nothing else. */
@ParameterizedClass
@ValueSource(ints = {Levels.SECOND, Levels.THIRD})
class LaterRemovalsTest {
    private static final int PEOPLE = 6_000;
    private static final long ARCHIVING_MILLIS = 15_000;
    private static final long OPENING_MILLIS = 250;

    private final AtomicReference<Levels> release = new AtomicReference<>();
    private final boolean recordsSweeps;
    private final RestoreFixture fixture;
    private final TestCluster cluster;
    private final long now;

    LaterRemovalsTest(int level) {
        release.set(new Levels(Levels.SECOND, level));
        recordsSweeps = Feature.SIXTH_EDITION.isOnAt(level);
        cluster = new TestCluster(1, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> release.get());
        fixture = new RestoreFixture(cluster);
        now = cluster.world.machine("n0").wallMillis();
    }

    @ParameterizedTest
    @CsvSource({"1, 300", "3, 300", "1,"})
    void aSweepThatWasCalledOffIsNotFinished(int partitions, Integer correctedDays) {
        TenantEntry shop = shopWithOldCookies(partitions, PEOPLE);
        long before = fixture.describe(shop).position();
        callOffSweep(shop, correctedDays);
        Set<String> kept = identifiersOf(fixture, shop);
        assertThat(kept).hasSizeBetween(PEOPLE + 1, 2 * PEOPLE - 1);

        for (long to : new long[] {RestoreRequest.END, before}) {
            TenantEntry copy = fixture.restore(RestoreRequest.ofOne(URL, "shop", to, "copy" + to, 0));
            assertThat(identifiersOf(fixture, copy)).hasSameSizeAs(kept).isEqualTo(kept);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatExpiredBelowAWithdrawnHorizonAfterTheLogEndedStaysAway(boolean hasLaterFolder) {
        TenantEntry shop = shopWithOldCookies(1, PEOPLE);
        callOffSweep(shop, 300);
        long before = fixture.describe(shop).position();
        turnBackupsOff();
        if (hasLaterFolder) {
            fixture.archive();
        }
        expireCookiesAfter(7);
        cluster.world.runFor(2 * ARCHIVING_MILLIS);

        RestoreFixture target = hasLaterFolder ? fixture.elsewhere(new TestCluster(NodeSettings.defaults())) : fixture;
        TenantEntry copy = target.restore(RestoreRequest.ofOne(URL, "shop", before, "copy", 0));
        assertThat(identifiersOf(target, copy)).hasSize(PEOPLE).isEqualTo(identifiersOf(fixture, shop));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void aSweepThatWasCalledOffInALaterFolderIsNotFinished(int partitions, boolean isSourceLost) {
        TenantEntry shop = shopWithOldCookies(partitions, PEOPLE);
        long before = fixture.describe(shop).position();
        turnBackupsOff();
        fixture.archive();
        callOffSweep(shop, 300);

        RestoreFixture target = isSourceLost ? fixture.elsewhere(new TestCluster(NodeSettings.defaults())) : fixture;
        TenantEntry copy = target.restore(RestoreRequest.ofOne(URL, "shop", before, "copy", 0));

        Set<String> kept = identifiersOf(fixture, shop);
        assertThat(identifiersOf(target, copy)).hasSameSizeAs(kept).isEqualTo(kept);
        target.cluster.world.runFor(ARCHIVING_MILLIS);
        assertThat(target.tenantsInMemory()).hasSize(isSourceLost ? 1 : 2);
    }

    @Test
    void anEarlierCopyOfTheSameNameProvesNoExpiry() {
        TenantEntry shop = shopWithOldCookies(1, 1);
        long early = fixture.describe(shop).position();
        cluster.write(
                "n0", shop, IntStream.range(1, PEOPLE).mapToObj(this::oldVisit).toArray(Event[]::new));
        callOffSweep(shop, 300);
        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        target.restore(ArchiveScenes.shopAt(early));

        TenantEntry copy = target.restore(RestoreFixture.one("shop", "copy", 0));

        assertThat(identifiersOf(target, copy)).hasSameSizeAs(identifiersOf(fixture, shop));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void whatExpiredAndCameBackWithAStrangerIsNoSurvivor(int partitions) {
        TenantEntry shop = shopWithOldCookies(partitions, 1);
        long before = fixture.describe(shop).position();
        turnBackupsOff();
        expireCookiesAfter(3);
        cluster.world.runFor(ARCHIVING_MILLIS);
        expireCookiesAfter(30);
        cluster.write("n0", shop, link(now, "login:stranger", "cookie:old0"));

        TenantEntry copy = fixture.restore(RestoreRequest.ofOne(URL, "shop", before, "copy", 0));

        assertThat(identifiersOf(fixture, copy)).containsExactly("login:0");
    }

    @Test
    void norIsOneThatWasCalledOffSinceALoneSnapshot() {
        TenantEntry shop = fixture.tenant("shop", 1);
        cluster.write(
                "n0", shop, IntStream.range(0, PEOPLE).mapToObj(this::oldVisit).toArray(Event[]::new));
        fixture.loneSnapshot(shop);
        callOffSweep(shop, null);

        TenantEntry copy = fixture.restore(RestoreFixture.one("shop", "copy", 0));

        Set<String> kept = identifiersOf(fixture, shop);
        assertThat(identifiersOf(fixture, copy)).hasSameSizeAs(kept).isEqualTo(kept);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 300})
    void whatExpiredBelowAWithdrawnHorizonInALostLogStaysAway(int lastDays) {
        TenantEntry shop = shopWithOldCookies(1, PEOPLE);
        callOffSweep(shop, 300);
        List<String> older = fixture.store().names();
        expireCookiesAfter(7);
        cluster.world.runFor(2 * ARCHIVING_MILLIS);
        expireCookiesAfter(lastDays);
        cluster.world.runFor(ARCHIVING_MILLIS);
        RestoreFixture target = elsewhereWithoutLogSince(older);

        TenantEntry copy = target.restore(ArchiveScenes.ALL.acceptingLostErasures());

        assertThat(identifiersOf(target, copy)).hasSize(PEOPLE);
    }

    @Test
    void soDoesWhatExpiredWhileTheArchiveWasOutOfReach() {
        assumeTrue(recordsSweeps);
        assertAnExpiryInAnOutageHolds();
    }

    @Test
    @ExpectedToFail(value = "level 2 does not record finished sweeps", withExceptions = AssertionError.class)
    void itStaysAwayBeforeTheFinalizeToo() {
        assumeFalse(recordsSweeps);
        assertAnExpiryInAnOutageHolds();
    }

    private void assertAnExpiryInAnOutageHolds() {
        TenantEntry shop = shopWithOldCookies(1, PEOPLE);
        callOffSweep(shop, 300);
        List<String> older = fixture.store().names();
        fixture.store().setUnreachable(true);
        expireCookiesAfter(7);
        cluster.world.runFor(2 * ARCHIVING_MILLIS);
        expireCookiesAfter(300);
        fixture.store().setUnreachable(false);
        cluster.world.runFor(4 * ARCHIVING_MILLIS);
        RestoreFixture target = elsewhereWithoutLogSince(older);

        TenantEntry copy = target.restore(ArchiveScenes.withYes(ArchiveScenes.ALL));

        assertThat(identifiersOf(target, copy)).hasSameSizeAs(identifiersOf(fixture, shop));
    }

    @Test
    void whatExpiredBeforeThePolicyEndedStaysAway() {
        TenantEntry shop = shopWithOldCookies(1, 100);
        long before = fixture.describe(shop).position();
        expireCookiesAfter(3);
        cluster.world.runFor(ARCHIVING_MILLIS);
        expireCookiesAfter(null);
        cluster.world.runFor(ARCHIVING_MILLIS);

        RestoreFixture target = fixture.elsewhere();
        TenantEntry copy = target.restore(RestoreRequest.ofOne(URL, "shop", before, null, 0));
        target.cluster.write("n0", copy, oldVisit(0));

        assertThat(identifiersOf(target, copy)).hasSize(100).allMatch(name -> name.startsWith("login:"));
    }

    @Test
    void erasuresThatComeDuringTheSweepCount() {
        TenantEntry shop = shopWithOldCookies(1, 4 * PEOPLE);
        long before = fixture.describe(shop).position();
        expireCookiesAfter(3);
        cluster.world.runFor(4 * ARCHIVING_MILLIS);
        String restore = fixture.begin("n0", RestoreRequest.ofOne(URL, "shop", before, "copy", 0));

        NavigableMap<Long, String> erasedAt = new TreeMap<>();
        for (int i = 0; i < PEOPLE && !fixture.exists("copy"); i++) {
            cluster.write("n0", shop, operator(Op.ERASE, "request" + i, now, "login:" + i));
            erasedAt.put(cluster.world.millis(), "login:" + i);
            cluster.world.runFor(20);
        }
        Collection<String> inTime =
                erasedAt.headMap(cluster.world.millis() - OPENING_MILLIS).values();

        assertThat(fixture.await("n0", restore).error()).isNull();
        assertThat(inTime).isNotEmpty().noneMatch(identifiersOf(fixture, fixture.find("copy"))::contains);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitThatWasRepairedIsNotRepairedAgainUnderALooserPolicy(boolean eventsFollow) {
        TenantEntry shop = change(PolicyChange.NONE);
        fixture.archive();
        cluster.write(
                "n0",
                shop,
                link(now, "login:ada", "email:ada@shop.io"),
                link(now, "login:ada", "cookie:c"),
                link(now, "login:bob", "login:ada"));
        cluster.write("n0", shop, operator(Op.UNLINK, "ticket", now + 1, "login:ada", "cookie:c"));
        cluster.world.runFor(ARCHIVING_MILLIS);
        change(new PolicyChange(null, Map.of("login", 2), null, null, null, null));
        cluster.world.runFor(ARCHIVING_MILLIS);
        long at = fixture.describe(shop).position();
        var profiles = fixture.export(shop);
        change(PolicyChange.NONE.withPurgeAfter(1));
        if (eventsFollow) {
            cluster.write("n0", shop, link(now, "login:eve"));
        }
        cluster.world.runFor(ARCHIVING_MILLIS);

        TenantEntry copy = fixture.restore(RestoreRequest.ofOne(URL, "shop", at, "copy", 0));
        cluster.world.runFor(ARCHIVING_MILLIS);

        assertThat(fixture.export(copy)).isEqualTo(profiles).hasSize(3);
    }

    @Test
    void aSweepThatWasCalledOffInALostLogIsNotFinished() {
        assumeTrue(recordsSweeps);
        assertASweepInALostLogStaysUnfinished();
    }

    @Test
    @ExpectedToFail(value = "level 2 does not record finished sweeps", withExceptions = AssertionError.class)
    void norIsItBeforeTheFinalize() {
        assumeFalse(recordsSweeps);
        assertASweepInALostLogStaysUnfinished();
    }

    private void assertASweepInALostLogStaysUnfinished() {
        TenantEntry shop = shopWithOldCookies(1, PEOPLE);
        List<String> older = fixture.store().names();
        callOffSweep(shop, 300);
        RestoreFixture target = elsewhereWithoutLogSince(older);

        TenantEntry copy = target.restore(ArchiveScenes.withYes(ArchiveScenes.ALL));

        // Only the lost log said whom the sweep took, and the last policy keeps them.
        assertThat(identifiersOf(target, copy)).hasSize(2 * PEOPLE);
        target.cluster.write("n0", copy, oldVisit(PEOPLE));
        assertThat(identifiersOf(target, copy)).doesNotContain("cookie:old" + PEOPLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void norIsOneWhoseLogEndsHalfwayThoughWhatThatShowsStaysAway(int partitions) {
        assumeTrue(recordsSweeps);
        TenantEntry shop = shopWithOldCookies(partitions, 4 * PEOPLE);
        cluster.world.runFor(ARCHIVING_MILLIS);
        cluster.write("n0", shop, link(now, "login:0"));
        long before = fixture.describe(shop).position();
        awaitLogObject();
        cluster.world.runFor(4_700);
        expireCookiesAfter(3);
        awaitLogObject();
        List<String> older = fixture.store().names();
        expireCookiesAfter(300);
        cluster.world.runFor(ARCHIVING_MILLIS);
        Set<String> kept = identifiersOf(fixture, shop);
        RestoreFixture target = elsewhereWithoutLogSince(older);

        TenantEntry copy = target.restore(ArchiveScenes.withYes(ArchiveScenes.shopAt(before)));

        assertThat(kept).hasSizeGreaterThan(4 * PEOPLE);
        Set<String> restored = identifiersOf(target, copy);
        assertThat(restored.size()).isBetween(kept.size(), 8 * PEOPLE - 1);
        assertThat(kept).allMatch(restored::contains);
    }

    /** The only page of removals has the newer form, and no finished sweep. */
    @Test
    void whatExpiredBeforeAnUpgradeStaysAwayWithoutItsLog() {
        shopWithOldCookies(1, PEOPLE);
        cluster.world.runFor(ARCHIVING_MILLIS);
        List<String> older = fixture.store().names();
        fixture.store().setUnreachable(true);
        expireCookiesAfter(3);
        cluster.world.runFor(ARCHIVING_MILLIS);
        expireCookiesAfter(null);
        release.set(Levels.OF_THIS_RELEASE);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(5_000);
        cluster.call("n0", _ -> cluster.administration("n0").finalizeUpgrade());
        cluster.world.runFor(ARCHIVING_MILLIS);
        fixture.store().refuse(name -> name.contains("/tenants/"));
        fixture.store().setUnreachable(false);
        cluster.world.runFor(4 * ARCHIVING_MILLIS);
        RestoreFixture target = elsewhereWithoutLogSince(older);

        TenantEntry copy = target.restore(ArchiveScenes.withYes(ArchiveScenes.ALL));

        assertThat(identifiersOf(target, copy)).hasSize(PEOPLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLinkFromAVeryFastClockBringsNobodyBackInACopy(int partitions) {
        assumeTrue(recordsSweeps);
        TenantEntry shop = shopWithOldCookies(partitions, 1);
        long before = fixture.describe(shop).position();
        long fast = now + TimeUnit.DAYS.toMillis(60);
        Event visit = link(fast, "login:0", "cookie:new");
        cluster.write("n0", shop, new Event(Op.LINK, null, 0, visit.identifiers(), Flags.NONE, fast));
        cluster.write("n0", shop, operator(Op.ERASE, "request", now, "login:0"));
        cluster.world.runFor(ARCHIVING_MILLIS);
        RestoreFixture target = fixture.elsewhere();
        TenantEntry copy = target.restore(ArchiveScenes.shopAt(before));

        target.cluster.write("n0", copy, visit);

        assertThat(identifiersOf(target, copy)).isEmpty();
    }

    private void awaitLogObject() {
        for (int objects = ArchiveScenes.objects(fixture, "/log/").size();
                ArchiveScenes.objects(fixture, "/log/").size() == objects; ) {
            cluster.world.runFor(5);
        }
    }

    private RestoreFixture elsewhereWithoutLogSince(List<String> older) {
        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        ArchiveScenes.objects(target, "/log/").stream()
                .filter(name -> !older.contains(name))
                .forEach(target.store()::lose);
        return target;
    }

    private TenantEntry shopWithOldCookies(int partitions, int people) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        cluster.write(
                "n0", shop, IntStream.range(0, people).mapToObj(this::oldVisit).toArray(Event[]::new));
        fixture.archive();
        return shop;
    }

    private void callOffSweep(TenantEntry shop, Integer correctedDays) {
        expireCookiesAfter(3);
        while (fixture.describe(shop).counts().identifiers() == 2 * PEOPLE) {
            cluster.world.runFor(5);
        }
        expireCookiesAfter(correctedDays);
        cluster.world.runFor(ARCHIVING_MILLIS);
    }

    /** After one more entry, so that no later folder has the present position. */
    private void turnBackupsOff() {
        change(PolicyChange.NONE.withPurgeAfter(30));
        cluster.world.runFor(ARCHIVING_MILLIS);
        ArchiveScenes.backups(fixture, service -> service.turnOff(TimeLimit.NONE));
    }

    private Event oldVisit(int person) {
        return link(now - TimeUnit.DAYS.toMillis(10), "login:" + person, "cookie:old" + person);
    }

    private void expireCookiesAfter(Integer days) {
        change(PolicyChange.NONE.withExpiry(Collections.singletonMap("cookie", days)));
    }

    private TenantEntry change(PolicyChange change) {
        cluster.call("n0", service -> service.putTenant("shop", change));
        return fixture.find("shop");
    }

    private static Set<String> identifiersOf(RestoreFixture where, TenantEntry tenant) {
        return where.export(tenant).stream()
                .flatMap(profile -> profile.members().stream())
                .map(Object::toString)
                .collect(Collectors.toSet());
    }
}
