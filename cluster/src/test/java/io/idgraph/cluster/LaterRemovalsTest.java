package io.idgraph.cluster;

import static io.idgraph.cluster.RestoreFixture.URL;
import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.TimeLimit;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restored tenant lacks what its source removed later, and differs from it in nothing else. */
class LaterRemovalsTest {
    private static final int PEOPLE = 6_000;
    private static final long ARCHIVING_MILLIS = 15_000;
    private static final long OPENING_MILLIS = 250;

    private final RestoreFixture fixture = new RestoreFixture(new TestCluster(NodeSettings.defaults()));
    private final TestCluster cluster = fixture.cluster;
    private final long now = cluster.world.machine("n0").wallMillis();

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

        TenantEntry copy = target.restore(ArchiveScenes.withYes(ArchiveScenes.ALL));

        assertThat(identifiersOf(target, copy)).hasSize(PEOPLE);
    }

    @Test
    @ExpectedToFail(value = "a page of removals has only the policy of its time", withExceptions = AssertionError.class)
    void soDoesWhatExpiredWhileTheArchiveWasOutOfReach() {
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
    @ExpectedToFail(value = "only the log says whom a sweep took", withExceptions = AssertionError.class)
    void aSweepThatWasCalledOffInALostLogIsNotFinished() {
        TenantEntry shop = shopWithOldCookies(1, PEOPLE);
        List<String> older = fixture.store().names();
        callOffSweep(shop, 300);
        RestoreFixture target = elsewhereWithoutLogSince(older);

        TenantEntry copy = target.restore(ArchiveScenes.withYes(ArchiveScenes.ALL));

        assertThat(identifiersOf(target, copy)).hasSameSizeAs(identifiersOf(fixture, shop));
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
