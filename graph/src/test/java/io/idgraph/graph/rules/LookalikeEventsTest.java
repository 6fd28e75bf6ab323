package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Events that look much like others which need the opposite result. See journal/lookalike-events.md. */
class LookalikeEventsTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final long DAY = 86_400_000;
    private static final String[] PAIR = {"login:ada", "cookie:c"};

    private LocalTenant tenant = new LocalTenant();

    @Test
    void aLinkThatComesAgainWithItsIdAndANewTimeUndoesNoRetraction() {
        tenant.apply(event(Op.LINK, "l", NOW, PAIR), event(Op.UNLINK, "u", NOW + 1, PAIR));

        tenant.apply(event(Op.LINK, "l", NOW + 2, PAIR));

        assertThat(tenant.together(PAIR[0], PAIR[1])).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "the newer event looks like a lost one from a fast clock",
            withExceptions = AssertionError.class)
    void anUnlinkThatIsResentAfterALossSparesANewerLink() {
        Event unlink = event(Op.UNLINK, "u", NOW + 1, PAIR);
        tenant.apply(link(NOW, PAIR));
        LocalTenant goneBack = recovered();
        tenant.apply(unlink);

        goneBack.apply(link(NOW + 2, PAIR), unlink);
        goneBack.repair();

        assertThat(goneBack.together(PAIR[0], PAIR[1])).isTrue();
    }

    @Test
    void aFastClockDoesNotKeepAnErasedPersonFromReturning() {
        tenant.apply(
                flagged(Flags.UNSURE, NOW + Event.UNSURE_AHEAD_MILLIS_MAX, PAIR), event(Op.ERASE, "e", NOW, PAIR[0]));

        assertThat(tenant.status(link(NOW + 1, PAIR))).isEqualTo(Status.APPLIED);
    }

    @Test
    @ExpectedToFail(value = "only the latest IDs are kept", withExceptions = AssertionError.class)
    void norDoesOneThatComesAgainAfterVeryManyOthers() {
        checkResendAfter(50_000);
    }

    @Test
    void norDoesOneThatComesAgainAfterThousands() {
        checkResendAfter(5_000);
    }

    @Test
    void norDoesOneThatComesAgainAfterTheTenantHasGrownFourfold() {
        List<String[]> pairs = IntStream.range(0, 20)
                .mapToObj(i -> new String[] {"login:u" + i, "cookie:c" + i})
                .toList();
        pairs.forEach(pair -> tenant.apply(event(Op.LINK, "l", NOW, pair), event(Op.UNLINK, "u", NOW + 1, pair)));
        IntStream.range(0, 33_000).forEach(i -> tenant.apply(link(NOW, "cookie:imported" + i)));

        assertThat(pairs).allMatch(pair -> tenant.status(event(Op.LINK, "l", NOW + 2, pair)) == Status.STALE);
    }

    /** The search is skipped while no remembered link is older than the horizon, which is judged by laps. */
    @Test
    void norDoesOneBringAnExpiredCookieBackWhereverInALapItCame() {
        for (int round = 0; round < 12; round++) {
            String cookie = "cookie:old" + round;
            tenant.apply(event(Op.LINK, "old", NOW, cookie), event(Op.EXPIRE, "cookie", NOW + 9, cookie));
            String other = "other-" + round + "-";
            IntStream.range(0, 4_000).forEach(i -> tenant.apply(event(Op.LINK, other + i, NOW + 10, PAIR)));

            tenant = tenant.restoredCopy();
            tenant.apply(event(Op.LINK, "old", NOW + 10, cookie));

            assertThat(tenant.resolve(cookie)).isNull();
        }
    }

    private void checkResendAfter(int others) {
        tenant.apply(event(Op.LINK, "first", NOW - 1, PAIR), event(Op.LINK, "repeat", NOW, PAIR));
        IntStream.range(0, others).forEach(i -> tenant.apply(event(Op.LINK, "other-" + i, NOW, PAIR)));
        tenant.apply(event(Op.UNLINK, "u", NOW + 1, PAIR));
        tenant = tenant.restoredCopy();

        assertThat(tenant.status(event(Op.LINK, "repeat", NOW + 2, PAIR))).isEqualTo(Status.STALE);
        assertThat(tenant.status(event(Op.LINK, "new", NOW + 3, PAIR))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aNewStampConfirmsNoGiftAndRevivesNobody() {
        String[] gift = {PAIR[0], "email:eve@example.com"};
        tenant.apply(link(NOW, PAIR[0], "email:ada@example.com"), event(Op.LINK, "l", NOW, gift));

        assertThat(tenant.status(event(Op.LINK, "l", NOW + DAY, gift))).isEqualTo(Status.HELD);
        tenant.apply(event(Op.ERASE, "e", NOW + DAY, PAIR[0]));
        assertThat(tenant.status(event(Op.LINK, "l", NOW + 2 * DAY, gift))).isEqualTo(Status.ERASED);
    }

    @Test
    void aLinkFromAFastClockAndItsUnlinkCanBeResentAfterALoss() {
        for (long ahead : new long[] {2_000, DAY / 2}) {
            tenant = new LocalTenant();
            receive(NOW - 1, link(NOW - 1, PAIR[0]));
            tenant = recovered();
            receive(NOW + 2, link(NOW + 2, PAIR[0]));

            receive(NOW + DAY, link(NOW + ahead, PAIR), event(Op.UNLINK, "u", NOW + 1, PAIR));

            assertThat(tenant.together(PAIR[0], PAIR[1])).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value = "the newer event looks like a lost one from a fast clock",
            withExceptions = AssertionError.class)
    void aBlockThatIsResentAfterALossUndoesNoNewerUnblock() {
        receive(NOW, link(NOW, PAIR));
        tenant = recovered();
        receive(NOW + 2, event(Op.UNBLOCK, "u", NOW + 2, PAIR[1]));
        tenant = tenant.restoredCopy();

        assertThat(tenant.status(event(Op.BLOCK, "b", NOW + 1, PAIR[1]))).isEqualTo(Status.STALE);
        assertThat(tenant.together(PAIR[0], PAIR[1])).isTrue();
    }

    /** These are the very events of the two tests that are expected to fail after a loss, but nothing was lost. */
    @Test
    void anUnlinkOrBlockThatWaitedInAQueueDuringARecoveryActs() {
        for (Op op : List.of(Op.UNLINK, Op.BLOCK)) {
            tenant = new LocalTenant();
            receive(NOW, link(NOW, PAIR));
            tenant = recovered();
            receive(NOW + 2, op == Op.UNLINK ? link(NOW + 2, PAIR) : event(Op.UNBLOCK, "u", NOW + 2, PAIR[1]));

            receive(NOW + 3, op == Op.UNLINK ? event(op, "u", NOW + 1, PAIR) : event(op, "b", NOW + 1, PAIR[1]));

            assertThat(tenant.together(PAIR[0], PAIR[1])).isFalse();
        }
    }

    @Test
    void aFastClockDuringASuppressionDoesNotOutlastIt() {
        Event fast = flagged(Flags.UNSURE, NOW + 20 * DAY, PAIR);
        receive(
                NOW,
                new Event(Op.ERASE, "e", NOW, link(0, PAIR[0]).identifiers(), Flags.SUPPRESS),
                fast,
                event(Op.UNSUPPRESS, "u", NOW, PAIR[0]));

        assertThat(tenant.status(fast)).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(NOW + 1, PAIR))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aFastLinkFromBeforeTheUpgradeStaysCovered() {
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        Event early = flagged(Flags.UNSURE, NOW + 10 * DAY, PAIR);
        receive(NOW, early);
        tenant.home.changePolicy(PolicyChange.upgrade(NOW));
        receive(NOW, flagged(Flags.UNSURE, NOW + 20 * DAY, PAIR), event(Op.ERASE, "e", NOW, PAIR[0]));

        assertThat(tenant.status(early)).isEqualTo(Status.ERASED);
    }

    @Test
    void noLinkFromAnyClockRevivesHerThoughTheTenantGoesBack() {
        int returns = 0;
        for (int seed = 0; seed < 500; seed++) {
            var random = new SplittableRandom(seed);
            tenant = new LocalTenant();
            LocalTenant back = tenant.restoredCopy();
            List<Event> sent = new ArrayList<>();
            long now = NOW;
            for (int left = random.nextInt(1, 8); left > 0; left--) {
                now += random.nextLong(3 * DAY);
                boolean isUnsure = random.nextBoolean();
                long ts = now + (isUnsure ? random.nextLong(30 * DAY) : random.nextLong(-DAY, DAY));
                receive(
                        now,
                        flagged(isUnsure ? Flags.UNSURE : Flags.NONE, ts, PAIR),
                        flagged(Flags.UNSURE, ts, "cookie:other" + left));
                sent.add(link(ts, PAIR));
            }
            receive(now, event(Op.ERASE, "e", now, PAIR[0]));
            var floor = tenant.home
                    .erasures()
                    .floorOf(LocalTenant.identifier(PAIR[0]).packed(), 0);
            back.apply(new Tombstones(Horizons.NONE, List.of(floor)).entriesFor(back.home.erasures(), 0, 0));

            for (Event again : sent) {
                assertThat(List.of(tenant.status(again), back.status(again)))
                        .as("seed %d", seed)
                        .containsOnly(Status.ERASED);
            }
            Status status = tenant.status(link(now + DAY, PAIR[0]));
            assertThat(back.status(link(now + DAY, PAIR[0]))).isEqualTo(status);
            returns += status == Status.APPLIED ? 1 : 0;
            tenant.close();
            back.close();
        }
        assertThat(returns).isGreaterThan(300);
    }

    @Test
    void theTimesOfFastClocksAreFreedOnceTheyHavePassed() {
        for (int i = 0; i < 5_000; i++) {
            long now = NOW + i * DAY / 100;
            receive(now, link(now, PAIR), flagged(Flags.UNSURE, now + DAY, "cookie:fast" + i));
        }

        assertThat(tenant.home.giants().size(Table.IDS)).isBetween(100L, 200L);
    }

    @Test
    @ExpectedToFail(value = "only the ends of the span are kept", withExceptions = AssertionError.class)
    void sheCanReturnBetweenTwoTimesOfAFastClock() {
        receive(
                NOW,
                flagged(Flags.UNSURE, NOW + 10 * DAY, PAIR),
                flagged(Flags.UNSURE, NOW + 12 * DAY, PAIR),
                event(Op.ERASE, "e", NOW, PAIR[0]));

        assertThat(tenant.status(link(NOW + 11 * DAY, PAIR))).isEqualTo(Status.APPLIED);
    }

    @Test
    @ExpectedToFail(value = "the fourth edition kept no fast times", withExceptions = AssertionError.class)
    void sheCanReturnBeforeTheTimeOfAFastClockSoonAfterAnUpgrade() {
        tenant.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        tenant.home.changePolicy(PolicyChange.upgrade(NOW - DAY));
        receive(NOW, flagged(Flags.UNSURE, NOW + 10 * DAY, PAIR), event(Op.ERASE, "e", NOW, PAIR[0]));

        assertThat(tenant.status(link(NOW + DAY, PAIR))).isEqualTo(Status.APPLIED);
    }

    @Test
    void anOvertakenEventOfHerFastDeviceBringsNobodyBack() {
        receive(NOW, flagged(Flags.UNSURE, NOW + 20 * DAY, PAIR), event(Op.ERASE, "e", NOW, PAIR[0]));

        assertThat(tenant.status(flagged(Flags.UNSURE, NOW + 10 * DAY, PAIR))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(NOW + 10 * DAY, PAIR))).isEqualTo(Status.ERASED);
        assertThat(tenant.status(link(NOW + 20 * DAY - 1, PAIR))).isEqualTo(Status.ERASED);
    }

    @Test
    void aResentLinkThatHerErasureDroppedJoinsNothingOnceSheHasReturned() {
        Event resent = event(Op.LINK, "l", NOW + 3, PAIR);
        tenant.apply(
                event(Op.LINK, "l", NOW, PAIR),
                event(Op.UNLINK, "u", NOW + 1, PAIR),
                event(Op.ERASE, "e", NOW + 2, PAIR[0]));

        tenant.apply(resent, link(NOW + 4, PAIR[0]), resent);

        assertThat(tenant.together(PAIR[0], PAIR[1])).isFalse();
        assertThat(tenant.status(event(Op.LINK, "new", NOW + 5, PAIR))).isEqualTo(Status.APPLIED);
    }

    @Test
    void aNewStampDoesNotJoinHerToHerPhonesNextHolder() {
        String[] old = {PAIR[0], "phone:+14155550163"};
        tenant.apply(
                event(Op.LINK, "l", NOW, old),
                event(Op.ERASE, "e", NOW, old[0]),
                link(NOW + 1, old[0]),
                link(NOW + 1, old[1]));

        tenant.apply(event(Op.LINK, "l", NOW + 2, old));

        assertThat(tenant.together(old[0], old[1])).isFalse();
    }

    /** So no later rule can tell its redelivery from the first delivery of another. */
    @Test
    void theFourthEditionKeptNoTraceOfWhichLinkASuppressedFillerDropped() {
        assertThat(stateAfterDropOf("cookie:c")).isEqualTo(stateAfterDropOf("cookie:d"));
    }

    private static List<String> stateAfterDropOf(String browser) {
        String filler = "login:visitor";
        var old = new LocalTenant();
        old.home.changePolicy(PolicyChange.NONE.under(Edition.FOURTH));
        old.apply(new Event(Op.ERASE, "e", NOW, link(0, filler).identifiers(), Flags.SUPPRESS));
        assertThat(old.status(link(NOW + 1, filler, browser))).isEqualTo(Status.ERASED);
        return old.state();
    }

    /** Positions leap at every restore or recovery. */
    private LocalTenant recovered() {
        LocalTenant copy = tenant.restoredCopy();
        copy.home.skipTo(1L << 32, copy.home.lastId());
        return copy;
    }

    private void receive(long at, Event... events) {
        tenant.apply(EventBatch.of(List.of(events), new Origin(Origin.CLUSTER_ADMIN, at)));
        tenant.repair();
    }
}
