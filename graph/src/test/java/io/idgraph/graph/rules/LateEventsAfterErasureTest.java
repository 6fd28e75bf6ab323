package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.identifier;
import static io.idgraph.graph.rules.LocalTenant.link;
import static io.idgraph.graph.rules.LocalTenant.untimed;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateEventsAfterErasureTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String ADA = "login:ada";

    private LocalTenant tenant = new LocalTenant();

    @Test
    void aLinkWhoseTimeWasIgnoredAfterTheErasureDoesNotBringHerBackLater() {
        long fast = NOW + 2 * Event.UNSURE_AHEAD_MILLIS_MAX;
        tenant.apply(link(NOW, ADA, "cookie:c"), event(Op.ERASE, "e", NOW, ADA));

        assertThat(tenant.status(untimed(fast, ADA, "cookie:new"))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(fast, ADA, "cookie:new"))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(NOW + 1, ADA))).isEqualTo(Status.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aTenantThatHasGoneBackKeepsOutIgnoredTimesAndLetsHerReturnBetweenDistantOnes(int links) {
        long fast = NOW + 2 * Event.UNSURE_AHEAD_MILLIS_MAX;
        long absurd = 100 * NOW;
        LocalTenant back = tenant.restoredCopy();
        LongStream.range(0, links).forEach(i -> tenant.apply(untimed(fast + i * i, ADA)));
        tenant = tenant.restoredCopy();
        tenant.apply(event(Op.ERASE, "e", NOW, ADA), untimed(absurd, ADA));
        ErasureTombstone floor = tenant.home.erasures().floorOf(identifier(ADA).packed(), 0);
        Tombstones bars = Tombstones.read(new ByteWriter()
                .add(new Tombstones(Horizons.NONE, List.of(floor))::writeTo)
                .reader());

        back.apply(bars.entriesFor(back.home.erasures(), 0, 0));

        assertThat(bars.entriesFor(back.home.erasures(), 0, 0).count()).isZero();
        assertThat(LongStream.concat(LongStream.range(0, links).map(i -> fast + i * i), LongStream.of(absurd)))
                .allMatch(ts -> back.status(link(ts, ADA)) == Status.ERASED);
        assertThat(back.status(link(fast + Event.UNSURE_AHEAD_MILLIS_MAX, ADA))).isEqualTo(Status.APPLIED);
    }

    @Test
    void anUnsuppressMustBeAsNewAsTheSuppressionThoughNotAsTheFloor() {
        tenant.apply(
                link(NOW, ADA, "cookie:c"),
                new Event(Op.ERASE, "e", NOW, List.of(identifier("cookie:c")), Flags.SUPPRESS));
        tenant = tenant.restoredCopy();

        assertThat(tenant.status(event(Op.UNSUPPRESS, "old", NOW - 1, ADA))).isEqualTo(Status.STALE);
        assertThat(tenant.status(link(NOW + 5, ADA))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(event(Op.UNSUPPRESS, "new", NOW, ADA))).isEqualTo(Status.APPLIED);
        assertThat(tenant.status(link(NOW + 6, ADA))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aTenantThatHasGoneBackGetsTheTimeOfASuppression() {
        goBackToBeforeASuppression(Edition.FIFTH, NOW);
    }

    /** As after a restore by release 0.5.1. This one upgrades the tenant before it gives it the floors. */
    @Test
    void oneThatGotItBeforeItsUpgradeTakesItsFloorForThatTime() {
        goBackToBeforeASuppression(Edition.FOURTH, NOW + 5);
    }

    private void goBackToBeforeASuppression(Edition then, long liftableFrom) {
        tenant.home.changePolicy(PolicyChange.NONE.under(then));
        tenant.apply(link(NOW - 9, ADA, "cookie:c"));
        LocalTenant back = tenant.restoredCopy();
        tenant.home.changePolicy(PolicyChange.upgrade(NOW - 8));
        tenant.apply(new Event(Op.ERASE, "e", NOW, List.of(identifier(ADA)), Flags.SUPPRESS), link(NOW + 5, ADA));
        ErasureTombstone floor = tenant.home.erasures().floorOf(identifier(ADA).packed(), 0);
        Tombstones bars = Tombstones.read(new ByteReader(new ByteWriter()
                .add(new Tombstones(Horizons.NONE, List.of(floor))::writeTo)
                .toBytes()));

        back.apply(bars.entriesFor(back.home.erasures(), 1, back.home.position()));
        back.home.changePolicy(PolicyChange.upgrade(NOW + 9));

        assertThat(back.status(event(Op.UNSUPPRESS, "old", NOW - 1, ADA))).isEqualTo(Status.STALE);
        assertThat(back.status(event(Op.UNSUPPRESS, "new", liftableFrom, ADA))).isEqualTo(Status.APPLIED);
        assertThat(back.status(link(NOW + 5, ADA))).isEqualTo(Status.ERASED);
        assertThat(back.status(link(NOW + 6, ADA))).isEqualTo(Status.APPLIED);
    }

    @Test
    void anOlderUnsuppressLiftsNoSuppressionFromBeforeTheUpgrade() {
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        tenant.apply(suppression(NOW), link(NOW + 99, ADA));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 9));

        assertThat(tenant.status(event(Op.UNSUPPRESS, "old", NOW - 1, ADA))).isEqualTo(Status.STALE);
        assertThat(tenant.status(event(Op.UNSUPPRESS, "new", NOW + 9, ADA))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aTenantThatHasGoneBackLosesTheTimeOfALiftedSuppression() {
        tenant.apply(suppression(NOW + 100));
        LocalTenant back = tenant.restoredCopy();
        tenant.apply(event(Op.UNSUPPRESS, "u", NOW + 110, ADA), suppression(NOW + 50));

        var bars = new Tombstones(
                Horizons.NONE,
                List.of(tenant.home.erasures().floorOf(identifier(ADA).packed(), 0)));
        back.apply(bars.entriesFor(back.home.erasures(), 1, 1));

        assertThat(back.status(event(Op.UNSUPPRESS, "old", NOW + 40, ADA))).isEqualTo(Status.STALE);
        assertThat(back.status(event(Op.UNSUPPRESS, "new", NOW + 60, ADA))).isEqualTo(Status.APPLIED);
    }

    @Test
    @ExpectedToFail(value = "the fourth edition keeps no refusals", withExceptions = AssertionError.class)
    void anErasureThatWasRefusedBeforeTheUpgradeStaysRefusedAfterASplit() {
        checkRedeliveryAfterUnlink("ticket");
    }

    @Test
    @ExpectedToFail(value = "the fourth edition keeps no refusals", withExceptions = AssertionError.class)
    void itStaysRefusedAfterARevert() {
        checkRedeliveryAfterUnlink("revert-new-1");
    }

    private void checkRedeliveryAfterUnlink(String id) {
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        tenant.apply(
                link(NOW, "login:cy", "cookie:own"),
                link(NOW, "login:bob", "cookie:c"),
                event(Op.RELEASE, "r", NOW, ADA, "cookie:c"));
        assertThat(tenant.status(request("cookie:c", NOW))).isEqualTo(Status.SEVERAL_PEOPLE);
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 1));
        tenant.apply(event(Op.UNLINK, id, NOW + 2, ADA, "cookie:c"));

        assertThat(tenant.status(request("cookie:c", NOW))).isEqualTo(Status.SEVERAL_PEOPLE);
        assertThat(tenant.status(request("cookie:own", NOW))).isEqualTo(Status.APPLIED);
        assertThat(tenant.status(request(ADA, NOW + 3))).isEqualTo(Status.APPLIED);
    }

    @Test
    @ExpectedToFail(value = "the fourth edition keeps no refusals", withExceptions = AssertionError.class)
    void itStaysRefusedAfterOneOfTheLoginsWasErasedAlone() {
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        tenant.apply(link(NOW, "login:bob", "cookie:c"), event(Op.RELEASE, "r", NOW, ADA, "cookie:c"));
        assertThat(tenant.status(request("cookie:c", NOW))).isEqualTo(Status.SEVERAL_PEOPLE);
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 1));
        tenant.apply(new Event(Op.ERASE, "alone", NOW + 2, List.of(identifier(ADA)), Flags.ONLY_NAMED));

        assertThat(tenant.restoredCopy().status(request("cookie:c", NOW))).isEqualTo(Status.SEVERAL_PEOPLE);
    }

    @Test
    void anErasureFromBeforeTheUpgradeErasesSomebodyWhoHasANewBrowser() {
        checkFirstDeliveryAfter(request("login:bob", NOW + 2));
    }

    @Test
    void itDoesSoAfterAStrangersLinkWasReverted() {
        checkFirstDeliveryAfter(event(Op.UNLINK, "revert-new-1", NOW + 2, "login:bob", "cookie:his"));
    }

    @Test
    void itDoesSoAfterHerOwnBrowserWasUnlinked() {
        checkFirstDeliveryAfter(event(Op.UNLINK, "ticket", NOW + 2, ADA, "cookie:old"));
    }

    private void checkFirstDeliveryAfter(Event cut) {
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        tenant.apply(link(NOW, ADA, "cookie:old"), link(NOW, "login:bob", "cookie:his"));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW + 1));
        tenant.apply(cut, link(NOW + 3, ADA, "cookie:new"));

        assertThat(tenant.status(request(ADA, NOW))).isEqualTo(Status.APPLIED);
    }

    private static Event suppression(long ts) {
        return new Event(Op.ERASE, "e" + ts, ts, List.of(identifier(ADA)), Flags.SUPPRESS);
    }

    private static Event request(String named, long ts) {
        return new Event(Op.ERASE, "e", ts, List.of(identifier(named)), Flags.IF_ONE_PERSON);
    }
}
