package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.rpc.Failure;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SweepTest {
    private static final long DAY = TimeUnit.DAYS.toMillis(1);
    private static final int PEOPLE = 9_000;
    private static final long START_MILLIS = 10_000;

    private final RestoreFixture fixture = new RestoreFixture(new TestCluster(NodeSettings.defaults()));
    private final TestCluster cluster = fixture.cluster;
    private final long now = cluster.world.machine("n0").wallMillis();

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aSweepOutlastsItsLeaderAndNoRedeliveryBringsAnythingBack(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        Event[] visits = visits(0, PEOPLE, now - 40 * DAY);
        cluster.write("n0", shop, visits);
        cluster.write("n0", shop, link(now - 40 * DAY, "cookie:lone"), link(now - 20 * DAY, "login:0", "cookie:new"));
        String loneId = cluster.resolve("n0", shop, IdentityService.LATEST, "cookie:lone")
                .profiles()
                .getFirst()
                .id();

        expireCookiesAfter(30);
        TenantInfo midway =
                await("n0", shop, START_MILLIS, info -> info.counts().identifiers() < 2 * PEOPLE);
        String leader = cluster.leaderOfHome(shop);
        cluster.world.machine(leader).kill();
        String other = leader.equals("n0") ? "n1" : "n0";
        await(other, shop, 30_000, info -> info.counts().equals(new Counts(PEOPLE + 1, PEOPLE, 0)));

        assertThat(midway.counts().identifiers()).isGreaterThan(PEOPLE + PEOPLE / 3);
        Outcomes again = cluster.write(other, shop, visits[1], link(now - 40 * DAY, "cookie:lone"));
        assertThat(List.of(again.status(0), again.status(1))).containsExactly(Status.APPLIED, Status.EXPIRED);
        assertThat(describe(other, shop).counts()).isEqualTo(new Counts(PEOPLE + 1, PEOPLE, 0));
        var byId = Query.profile(loneId, false);
        assertThat(cluster.call(other, service -> service.read(shop, byId, IdentityService.LATEST))
                        .ended())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void nothingGoesAfterThePolicyHasEnded(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        cluster.write("n0", shop, visits(0, PEOPLE, now - 40 * DAY));
        expireCookiesAfter(30);
        await("n0", shop, START_MILLIS, info -> info.counts().identifiers() < 2 * PEOPLE);

        expireCookiesAfter(null);
        cluster.world.runFor(START_MILLIS);

        TenantInfo end = describe("n0", shop);
        assertThat(end.counts().identifiers()).isGreaterThan(PEOPLE);
        assertThat(cluster.log("n0", shop, end.position() - 1, 1).getFirst()).isInstanceOf(LogEntry.OfPolicy.class);
    }

    @Test
    @Tag("long")
    void whatFallsDueLaterGoesWithinHours() {
        TenantEntry shop = fixture.tenant("shop", 1);
        cluster.write("n0", shop, link(now - DAY + 60_000, "cookie:a"), link(now, "cookie:b"));
        expireCookiesAfter(1);
        cluster.world.runFor(START_MILLIS);
        assertThat(describe("n0", shop).counts().identifiers()).isEqualTo(2);

        cluster.world.runFor(TimeUnit.HOURS.toMillis(6) + 2 * START_MILLIS);

        assertThat(describe("n0", shop).counts().identifiers()).isEqualTo(1);
    }

    @Test
    void growthBringsTheNextSweepForward() {
        TenantEntry shop = fixture.tenant("shop", 1);
        cluster.write("n0", shop, link(now - DAY + 60_000, "cookie:a"));
        expireCookiesAfter(1);
        cluster.world.runFor(120_000);

        cluster.write("n0", shop, visits(0, PEOPLE, now));

        await("n0", shop, START_MILLIS, info -> info.counts().identifiers() == 2 * PEOPLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void sweepsKeepUpWithFourTimesTheirUsualPace(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        expireCookiesAfter(1);

        for (int batch = 0; batch < 80; batch++) {
            long next = cluster.world.millis() + 50;
            long ts = cluster.world.machine("n0").wallMillis() - DAY + 500;
            cluster.write(
                    "n0",
                    shop,
                    IntStream.range(5_000 * batch, 5_000 * (batch + 1))
                            .mapToObj(i -> link(ts, "cookie:c" + i))
                            .toArray(Event[]::new));
            cluster.world.runFor(Math.max(0, next - cluster.world.millis()));
        }

        // 50,000 are not due. At the usual pace 300,000 would be left.
        assertThat(describe("n0", shop).counts().identifiers()).isBetween(40_000L, 150_000L);
    }

    @Test
    void theLeadersOwnClockSetsNoHorizon() {
        TenantEntry shop = fixture.tenant("shop", 1);
        cluster.write("n0", shop, link(now - 20 * DAY, "cookie:a"));
        cluster.world.machine(cluster.lastingLeaderOfHome(shop)).jumpWallClock(20 * DAY);

        expireCookiesAfter(30);
        TenantInfo info = await(
                "n0", shop, START_MILLIS, it -> it.horizons().byType().getOrDefault("cookie", 0L) > Marks.FIRST_DATE);
        cluster.world.runFor(START_MILLIS);

        assertThat(info.horizons().byType().get("cookie")).isBetween(now - 30 * DAY, now - 29 * DAY);
        assertThat(describe("n0", shop).counts().identifiers()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void undatedIdentifiersAreCountedByType(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        cluster.write("n0", shop, visits(0, PEOPLE, 0));
        cluster.write("n0", shop, visits(0, 100, now));
        cluster.write("n0", shop, link(now, "device:d"));

        List<TypeCount> counts =
                cluster.call("n1", service -> service.countTypes(shop, List.of("cookie", "cooky", "device")));

        assertThat(counts)
                .containsExactly(
                        new TypeCount("cookie", PEOPLE - 100, true),
                        new TypeCount("cooky", 0, false),
                        new TypeCount("device", 0, true));
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 3", "3, 0"})
    void aRestoreToBeforeThePolicyBringsBackNothingThatHasExpired(int partitions, int partitionsOfCopy) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        fixture.archive();
        cluster.write("n0", shop, visits(0, PEOPLE, now - 40 * DAY));
        long before =
                cluster.write("n0", shop, link(now, "login:0", "cookie:new")).position(0);
        expireCookiesAfter(30);
        cluster.world.runFor(2 * START_MILLIS);

        RestoreFixture target = fixture.elsewhere(new TestCluster(NodeSettings.defaults()));
        TenantEntry copy =
                target.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", before, null, partitionsOfCopy));

        TenantInfo restored = target.describe(copy);
        assertThat(restored.policy().expireAfterDays()).isEmpty();
        assertThat(restored.horizons()).isEqualTo(fixture.describe(shop).horizons());
        assertThat(restored.counts()).isEqualTo(new Counts(PEOPLE + 1, PEOPLE, 0));
        assertThat(target.cluster.failureOf("n0", service -> service.log(copy, before + 1, 1)))
                .as("the removals lie past the leap")
                .isEqualTo(Failure.GONE);
        assertThat(target.cluster
                        .write("n0", copy, link(now - 40 * DAY, "cookie:old1"))
                        .status(0))
                .isEqualTo(Status.EXPIRED);
    }

    @Test
    void aTenantThatIsCreatedWithExpiryTakesNoUndatedLinkToRemoveLater() {
        expireCookiesAfter(30);

        Outcomes result = cluster.write("n0", fixture.find("shop"), link(0, "cookie:a"));

        assertThat(result.status(0)).isEqualTo(Status.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void afterACountOfNoneNoUndatedLinkComesIn(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        cluster.write("n0", shop, visits(0, PEOPLE, now));

        List<TypeCount> counts = cluster.call("n1", service -> service.countTypes(shop, List.of("cookie")));
        assertThat(counts).containsExactly(new TypeCount("cookie", 0, true));

        assertThat(cluster.write("n0", shop, link(0, "cookie:late")).status(0)).isEqualTo(Status.EXPIRED);
    }

    @Test
    void anUndatedLinkThatComesBehindTheCountIsCounted() {
        TenantEntry shop = fixture.tenant("shop", 1);
        cluster.write("n0", shop, visits(0, PEOPLE, now));
        var counted = cluster.service("n1").countTypes(shop, List.of("cookie"));
        cluster.world.runFor(25);

        Outcomes late = cluster.write("n0", shop, link(0, "login:0", "cookie:late"));

        assertThat(late.leftOut(0)).as("it came before the bar").isEmpty();
        List<TypeCount> counts = cluster.world.await(counted, START_MILLIS);
        assertThat(counts).containsExactly(new TypeCount("cookie", 1, true));
    }

    private static Event[] visits(int from, int to, long ts) {
        return IntStream.range(from, to)
                .mapToObj(i -> link(ts, "login:" + i, "cookie:old" + i))
                .toArray(Event[]::new);
    }

    private void expireCookiesAfter(Integer days) {
        var change = PolicyChange.NONE.withExpiry(Collections.singletonMap("cookie", days));
        cluster.call("n0", service -> service.putTenant("shop", change));
    }

    private TenantInfo describe(String node, TenantEntry tenant) {
        return cluster.call(node, service -> service.describe(tenant));
    }

    private TenantInfo await(String node, TenantEntry tenant, long millis, Predicate<TenantInfo> condition) {
        long deadline = cluster.world.millis() + millis;
        TenantInfo info = describe(node, tenant);
        for (; !condition.test(info); info = describe(node, tenant)) {
            assertThat(cluster.world.millis()).as("%s", info).isLessThan(deadline);
            cluster.world.runFor(5);
        }
        return info;
    }
}
