package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import org.junit.jupiter.api.Test;

/** Nothing that is older than a retraction or a block undoes it, and nor does anything that the system invents. */
class OlderEventsTest {
    private static final String[] LOGINS = {"login:a", "login:b"};
    private static final String KIOSK = "device:kiosk";

    private LocalTenant tenant = new LocalTenant();

    @Test
    void anOlderReleaseLeavesAPairRetractedEvenIfItIsClaimedAgain() {
        tenant.apply(event(Op.UNLINK, "u", 20, LOGINS));
        assertThat(tenant.status(event(Op.RELEASE, "old", 10, LOGINS))).isEqualTo(Status.STALE);

        tenant.apply(link(40, LOGINS));

        assertThat(tenant.status(event(Op.RELEASE, "old too", 10, LOGINS))).isEqualTo(Status.HELD);
        assertThat(tenant.status(event(Op.RELEASE, "new", 30, LOGINS))).isEqualTo(Status.APPLIED);
    }

    @Test
    void anOlderUnblockLiftsNoNewerBlock() {
        tenant.apply(event(Op.BLOCK, "first", 10, KIOSK), event(Op.BLOCK, "second", 30, KIOSK));
        tenant = tenant.restoredCopy();

        assertThat(tenant.status(event(Op.UNBLOCK, "old", 20, KIOSK))).isEqualTo(Status.STALE);
        assertThat(tenant.status(link(40, KIOSK, "cookie:c"))).isEqualTo(Status.HELD);
        assertThat(tenant.status(event(Op.UNBLOCK, "new", 30, KIOSK))).isEqualTo(Status.APPLIED);
        assertThat(tenant.status(link(41, KIOSK, "cookie:c"))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aBlockOfAnEarlierReleaseIsAsNewAsTheUpgrade() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(event(Op.BLOCK, "b", 30, KIOSK));
        tenant.home.changePolicy(PolicyChange.upgrade(40));
        tenant = tenant.restoredCopy();

        assertThat(tenant.status(event(Op.UNBLOCK, "old", 20, KIOSK))).isEqualTo(Status.STALE);
        assertThat(tenant.status(event(Op.UNBLOCK, "new", 40, KIOSK))).isEqualTo(Status.APPLIED);
    }

    @Test
    void anEarlierReleasesUnblockIgnoresItsOwnUpgrade() {
        tenant.home.changePolicy(PolicyChange.NONE.underFirstEdition());
        tenant.apply(event(Op.BLOCK, "b", 30, KIOSK));
        tenant.home.changePolicy(PolicyChange.upgrade(40).underSecondEdition());

        assertThat(tenant.status(event(Op.UNBLOCK, "old", 20, KIOSK))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aPairThatAnEarlierReleaseHeldCanBeReleasedBeforeItsMark() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(60, LOGINS));
        tenant.home.changePolicy(PolicyChange.upgrade(40));

        assertThat(tenant.status(event(Op.RELEASE, "r", 50, LOGINS))).isEqualTo(Status.APPLIED);
    }

    @Test
    void alsoOnceItIsClaimedAgainButNotFromBeforeTheUpgradeOrANewRetraction() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(60, LOGINS), link(60, "login:c", "login:d"));
        tenant.home.changePolicy(PolicyChange.upgrade(40));
        tenant.apply(link(61, LOGINS), event(Op.UNLINK, "u", 55, "login:c", "login:d"), link(70, "login:c", "login:d"));

        assertThat(tenant.status(event(Op.RELEASE, "old", 30, LOGINS))).isEqualTo(Status.HELD);
        assertThat(tenant.status(event(Op.RELEASE, "r", 50, "login:c", "login:d")))
                .isEqualTo(Status.HELD);
        assertThat(tenant.status(event(Op.RELEASE, "r", 50, LOGINS))).isEqualTo(Status.APPLIED);
    }

    @Test
    void whatWaitedForTheUpgradeWithoutATimeIsNewerThanAllThatAnEarlierReleaseStored() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(event(Op.BLOCK, "b", 30, KIOSK), link(60, LOGINS));
        tenant.home.changePolicy(PolicyChange.upgrade(40));

        assertThat(tenant.status(received(Op.UNBLOCK, 35, KIOSK))).isEqualTo(Status.APPLIED);
        assertThat(tenant.status(received(Op.RELEASE, 35, LOGINS))).isEqualTo(Status.APPLIED);
    }

    @Test
    void butNotThanABlockOrRetractionThatOvertookIt() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(event(Op.BLOCK, "b", 30, KIOSK), link(60, LOGINS));
        tenant.home.changePolicy(PolicyChange.upgrade(40));
        tenant.apply(event(Op.BLOCK, "again", 36, KIOSK), event(Op.UNLINK, "u", 36, LOGINS));

        assertThat(tenant.status(received(Op.UNBLOCK, 35, KIOSK))).isEqualTo(Status.STALE);
        assertThat(tenant.status(received(Op.RELEASE, 35, LOGINS))).isIn(Status.STALE, Status.HELD);
    }

    @Test
    void repairRejoinsEverythingHoweverSoonTheUnblockFollows() {
        tenant.apply(link(1, KIOSK, "cookie:a"), link(1, KIOSK, "cookie:b"), link(1, KIOSK, "cookie:c"));

        tenant.apply(
                event(Op.BLOCK, "b", 2, KIOSK),
                link(3, KIOSK, "cookie:a", "cookie:d"),
                event(Op.UNBLOCK, "u", 4, KIOSK));
        tenant.repair();

        assertThat(tenant.resolve(KIOSK).size()).isEqualTo(5);
    }

    @Test
    void aLinkFromAClockThatMayBeFastDelaysNoRelease() {
        tenant.apply(event(Op.UNLINK, "u", 10, LOGINS), flagged(Flags.UNSURE, 90, LOGINS));

        assertThat(tenant.status(event(Op.RELEASE, "old", 9, LOGINS))).isEqualTo(Status.STALE);
        assertThat(tenant.status(event(Op.RELEASE, "new", 20, LOGINS))).isEqualTo(Status.APPLIED);
    }

    @Test
    void norDoesOneThatCameBeforeTheUnlink() {
        long now = 1_767_268_800_000L;
        Event fast = flagged(Flags.UNSURE, now + Event.UNSURE_AHEAD_MILLIS_MAX, KIOSK, "cookie:c");
        tenant.apply(fast, event(Op.UNLINK, "u", now, KIOSK, "cookie:c"), event(Op.BLOCK, "b", now, KIOSK));

        assertThat(tenant.status(event(Op.RELEASE, "old", now - 1, KIOSK, "cookie:c")))
                .isEqualTo(Status.STALE);
        assertThat(tenant.status(event(Op.RELEASE, "early", now, KIOSK, "cookie:c")))
                .isEqualTo(Status.HELD);
        tenant.apply(event(Op.UNBLOCK, "b", now, KIOSK));
        assertThat(tenant.status(event(Op.RELEASE, "new", now, KIOSK, "cookie:c")))
                .isEqualTo(Status.APPLIED);
    }

    @Test
    void aLinkFromAClockThatMayBeFastUndoesNoRetractionNowOrLater() {
        tenant.apply(event(Op.UNLINK, "u", 10, KIOSK, "cookie:c"));

        assertThat(tenant.status(flagged(Flags.UNSURE, 20, KIOSK, "cookie:c"))).isEqualTo(Status.STALE);
        assertThat(tenant.status(link(20, KIOSK, "cookie:c"))).isEqualTo(Status.STALE);
        assertThat(tenant.status(flagged(Flags.UNSURE, 20, KIOSK, "cookie:new")))
                .isEqualTo(Status.APPLIED);
    }

    private static Event received(Op op, long ts, String... identifiers) {
        return new Event(op, op.name(), ts, link(ts, identifiers).identifiers(), Flags.RECEIVED);
    }
}
