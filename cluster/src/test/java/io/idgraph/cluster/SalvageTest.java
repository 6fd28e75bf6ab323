package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SalvageTest extends SalvageFixture {
    private static final int CLAIMANTS = 300;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whatNoLostEntryTouchedIsKept(boolean homeGoesBack) {
        each(i -> link(1, "login:" + i, "cookie:own" + i, "email:own" + i + "@example.org"));
        each(i -> link(1, "login:" + i, "email:gift" + i + "@example.org", "cookie:own" + i));
        each(i -> link(1, "login:other" + i, "cookie:own" + i));
        each(i -> link(1, "login:" + i, "cookie:sold" + i));
        each(i -> operator(Op.UNLINK, "u", 2, "login:" + i, "cookie:sold" + i));
        each(i -> link(1, "login:partner" + i, "device:" + i));
        each(i -> operator(Op.RELEASE, "r", 2, "login:" + i, "login:partner" + i));
        each(i -> link(1, "login:" + i, "device:kiosk" + i));
        each(i -> operator(Op.BLOCK, "b", 2, "device:kiosk" + i));
        cluster.call("n0", service -> service.putTenant("t", new PolicyChange(2_000, null, null, null, null, null)));
        write(tenant, 1_500, i -> link(1, "login:giant", "cookie:giant" + i));
        var logins = Stream.concat(IntStream.range(0, PEOPLE).mapToObj(i -> "login:" + i), Stream.of("login:giant"))
                .toList();
        List<ProfileView> before = profilesOf(tenant, logins);
        var policy = cluster.call("n0", service -> service.describe(tenant)).policy();
        long heldBefore =
                cluster.call("n0", service -> service.describe(tenant)).counts().held();
        goBackOver(homeGoesBack, () -> each(i -> link(3, "cookie:late" + i, "device:late" + i)));

        assertThat(cluster.failureOf("n1", service -> service.recover(tenant, false, null)))
                .isEqualTo(Failure.CONFLICT);
        TenantEntry salvaged = salvage();

        List<ProfileView> after = profilesOf(salvaged, logins);
        for (int i = 0; i < before.size(); i++) {
            assertThat(after.get(i).members()).hasSameElementsAs(before.get(i).members());
        }
        assertThat(after)
                .extracting(ProfileView::id)
                .doesNotContainAnyElementsOf(
                        before.stream().map(ProfileView::id).toList());
        var info = cluster.call("n0", service -> service.describe(salvaged));
        assertThat(info.policy()).isEqualTo(policy);
        assertThat(info.counts().held())
                .as("with the other login, with the kiosk, and the gift's two")
                .isEqualTo(heldBefore)
                .isEqualTo(4 * PEOPLE);
        var again = cluster.write(
                "n0",
                salvaged,
                link(1, "login:7", "cookie:sold7"),
                link(1, "email:gift7@example.org", "cookie:own7"),
                link(9, "login:7", "device:kiosk7"));
        assertThat(IntStream.range(0, 3).mapToObj(again::status))
                .containsExactly(Status.STALE, Status.HELD, Status.HELD);
        assertThat(together(salvaged, "email:gift%d@example.org", "cookie:own%d"))
                .isZero();
        long late = IntStream.range(0, PEOPLE)
                .filter(i -> idOf(salvaged, "cookie:late" + i) != null)
                .count();
        assertThat(late).isBetween(homeGoesBack ? PEOPLE / 2L : PEOPLE, (long) PEOPLE);
        assertFeedsAreGone(salvaged, 5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeviceThatChangedHandsJoinsNobody(boolean homeGoesBack) {
        each(i -> link(1, "cookie:seller" + i, "device:" + i));
        each(i -> link(1, "cookie:buyer" + i));
        goBackOver(homeGoesBack, () -> {
            each(i -> operator(Op.UNLINK, "u", 2, "cookie:seller" + i, "device:" + i));
            each(i -> link(3, "cookie:buyer" + i, "device:" + i));
        });

        TenantEntry salvaged = salvage();

        int withBuyer = 0;
        for (int i = 0; i < PEOPLE; i++) {
            String buyer = idOf(salvaged, "cookie:buyer" + i);
            assertThat(buyer == null || !buyer.equals(idOf(salvaged, "cookie:seller" + i)))
                    .isTrue();
            withBuyer += buyer != null && buyer.equals(idOf(salvaged, "device:" + i)) ? 1 : 0;
        }
        assertThat(withBuyer).isGreaterThanOrEqualTo(homeGoesBack ? PEOPLE / 2 : PEOPLE);
    }

    @Test
    void theEndOfTheLogJoinsNobodyWhomItHadLeftApart() {
        each(i -> operator(Op.RELEASE, "r", 1, "login:a" + i, "login:b" + i));
        each(i -> operator(Op.UNLINK, "u", 2, "login:a" + i, "login:b" + i));
        each(i -> operator(Op.BLOCK, "b", 1, "device:kiosk" + i));
        limitEmails(1);
        goBackOver(false, () -> {
            each(i -> operator(Op.RELEASE, "r", 3, "login:a" + i, "login:b" + i));
            each(i -> link(3, "login:c" + i, "cookie:c" + i, "device:kiosk" + i));
            each(i -> operator(Op.UNBLOCK, "u", 4, "device:kiosk" + i));
            each(i -> link(3, "email:f" + i + "@example.org", "email:g" + i + "@example.org"));
            limitEmails(5);
        });

        TenantEntry salvaged = salvage();

        assertThat(List.of(
                        together(salvaged, "login:a%d", "login:b%d"),
                        together(salvaged, "login:c%d", "device:kiosk%d"),
                        together(salvaged, "email:f%d@example.org", "email:g%d@example.org"),
                        together(salvaged, "login:c%d", "cookie:c%d")))
                .containsExactly(0, 0, 0, PEOPLE);
    }

    @Test
    void theEndOfTheLogCutsNothingThatWasLinkedAgain() {
        each(i -> link(1, "login:a" + i, "cookie:a" + i));
        each(i -> operator(Op.BLOCK, "b", 1, "login:c" + i));
        each(i -> operator(Op.UNBLOCK, "u", 2, "login:c" + i));
        each(i -> link(3, "login:c" + i, "cookie:c" + i));
        each(i -> link(1, "login:d" + i, "cookie:cut" + i, "device:back" + i));
        goBackOver(false, () -> {
            each(i -> operator(Op.UNLINK, "u", 2, "login:a" + i, "cookie:a" + i));
            each(i -> link(3, "login:a" + i, "cookie:a" + i));
            each(i -> operator(Op.BLOCK, "b", 1, "login:c" + i));
            each(i -> operator(Op.UNLINK, "u", 2, "cookie:cut" + i, "device:back" + i));
            each(i -> operator(Op.BLOCK, "b", 2, "login:d" + i));
            each(i -> operator(Op.UNBLOCK, "u", 3, "login:d" + i));
            each(i -> link(4, "login:d" + i, "cookie:d" + i));
            each(i -> operator(Op.RETRY, "r", 4, "login:d" + i, "device:back" + i));
        });

        TenantEntry salvaged = salvage();

        assertThat(List.of(
                        together(salvaged, "login:a%d", "cookie:a%d"),
                        together(salvaged, "login:c%d", "cookie:c%d"),
                        together(salvaged, "login:d%d", "cookie:d%d"),
                        together(salvaged, "login:d%d", "device:back%d"),
                        together(salvaged, "login:d%d", "cookie:cut%d")))
                .containsExactly(PEOPLE, PEOPLE, PEOPLE, PEOPLE, 0);
    }

    @Test
    void whatWasHeldStillKeepsStrangersApart() {
        each(i -> link(1, "login:a" + i, "cookie:a" + i));
        each(i -> link(1, "login:b" + i, "cookie:a" + i));
        each(i -> operator(Op.RELEASE, "r", 1, "login:a" + i, "login:b" + i));
        for (String name : List.of("blocked", "lifted")) {
            each(i -> link(
                    1,
                    "login:" + name + i,
                    "phone:+1415%03d%04d".formatted(200 + name.length(), i),
                    "device:" + name + i));
            each(i -> operator(Op.BLOCK, "b", 2, "login:" + name + i));
        }
        each(i -> operator(Op.UNBLOCK, "u", 3, "login:lifted" + i));
        each(i -> link(4, "login:lifted" + i, "cookie:since" + i));
        each(i -> link(1, "login:c" + i, "email:c" + i + "@example.org"));
        each(i -> operator(Op.BLOCK, "b", 2, "email:c" + i + "@example.org"));
        each(i -> link(1, "login:d" + i, "cookie:d" + i));
        each(i -> link(1, "login:d" + i, "device:shared" + i));
        each(i -> operator(Op.BLOCK, "b", 2, "device:shared" + i));
        each(i -> operator(Op.UNBLOCK, "u", 3, "device:shared" + i));
        goBackOver(false, () -> each(i -> link(3, "cookie:late" + i)));

        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "u", 5, "login:a" + i, "login:b" + i));
        write(salvaged, PEOPLE, i -> link(5, "login:guest" + i, "device:blocked" + i));
        write(salvaged, PEOPLE, i -> link(5, "login:visitor" + i, "device:lifted" + i));
        write(salvaged, PEOPLE, i -> link(5, "login:c" + i, "email:friend" + i + "@example.org"));
        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "u", 5, "login:d" + i, "cookie:d" + i));
        cluster.world.runFor(10_000);
        assertThat(List.of(
                        together(salvaged, "login:a%d", "login:b%d"),
                        together(salvaged, "login:guest%d", "device:blocked%d"),
                        together(salvaged, "login:visitor%d", "device:lifted%d"),
                        together(salvaged, "login:c%d", "email:friend%d@example.org"),
                        together(salvaged, "login:d%d", "device:shared%d"),
                        together(salvaged, "login:lifted%d", "device:lifted%d"),
                        together(salvaged, "login:lifted%d", "cookie:since%d")))
                .containsExactly(0, 0, 0, 0, 0, 0, PEOPLE);
    }

    @Test
    void aGiftStaysApartFromABuyerWhoseProfileIsLost() {
        each(i -> link(1, "login:" + i, "email:own" + i + "@example.org"));
        each(i -> link(1, "cookie:own" + i));
        each(i -> link(1, "email:friend" + i + "@example.org"));
        each(i -> link(1, "login:shop" + i, "device:shop" + i, "cookie:shop" + i, "cookie:till" + i));
        goBackOver(false, () -> {
            // Whoever this moves to the shard that goes back loses the email that makes the next one a second.
            each(i -> link(2, "cookie:own" + i, "login:" + i));
            each(i -> operator(Op.RELEASE, "r", 2, "login:shop" + i, "login:" + i));
            each(i -> link(2, "login:" + i, "email:friend" + i + "@example.org"));
            each(i -> link(2, "login:" + i, "email:friend" + i + "@example.org", "cookie:new" + i));
        });

        assertThat(together(salvage(), "login:%d", "email:friend%d@example.org"))
                .isZero();
    }

    @Test
    void theEndOfTheLogKeepsConfirmations() {
        each(i -> link(1, "login:a" + i, "email:own" + i + "@example.org"));
        each(i -> link(1, "login:a" + i, "email:new" + i + "@example.org"));
        goBackOver(
                false,
                () -> each(i -> new Event(
                        Op.LINK,
                        null,
                        1,
                        link(1, "login:a" + i, "email:new" + i + "@example.org").identifiers(),
                        Flags.CONFIRMED)));

        assertThat(together(salvage(), "login:a%d", "email:new%d@example.org")).isEqualTo(PEOPLE);
    }

    @Test
    void aRepeatedUnlinkCutsNothingThatWasLinkedAgain() {
        each(i -> operator(Op.UNLINK, "u", 1, "login:b" + i, "cookie:b" + i));
        each(i -> link(2, "login:b" + i, "cookie:b" + i));
        goBackOver(false, () -> each(i -> operator(Op.UNLINK, "u", 1, "login:b" + i, "cookie:b" + i)));

        assertThat(together(salvage(), "login:b%d", "cookie:b%d")).isEqualTo(PEOPLE);
    }

    @Test
    void norALinkFromTheEndOfTheLog() {
        each(i -> link(1, "login:b" + i, "cookie:b" + i));
        each(i -> operator(Op.UNLINK, "u", 2, "login:b" + i, "cookie:b" + i));
        each(i -> link(1, "login:b" + i, "device:b" + i));
        each(i -> link(1, "cookie:b" + i, "device:b" + i));
        goBackOver(false, () -> {
            each(i -> link(3, "login:b" + i, "cookie:b" + i));
            each(i -> operator(Op.UNLINK, "u", 2, "login:b" + i, "cookie:b" + i));
        });

        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "v", 4, "cookie:b" + i, "device:b" + i));
        assertThat(together(salvaged, "login:b%d", "cookie:b%d")).isEqualTo(PEOPLE);
    }

    @Test
    void anUnlinkThatIsOlderThanItsLinkIsKept() {
        int people = 300;
        write(tenant, people, i -> link(5, "login:" + i, "device:" + i, "cookie:" + i));
        goBackOver(false, () -> {
            write(tenant, people, i -> operator(Op.UNLINK, "u", 2, "device:" + i, "cookie:" + i));
            write(tenant, people, i -> operator(Op.UNLINK, "u", 2, "login:" + i, "device:" + i));
        });

        TenantEntry salvaged = salvage();

        assertThat(IntStream.range(0, people))
                .noneMatch(i -> idOf(salvaged, "login:" + i) != null
                        && idOf(salvaged, "login:" + i).equals(idOf(salvaged, "device:" + i)));
    }

    @Test
    void aLinkWhoseHoldIsLostStaysHeldWhenItIsSentAgain() {
        each(i -> operator(Op.BLOCK, "b", 1, "device:kiosk" + i));
        IntFunction<Event> held = i -> link(2, "login:" + i, "device:kiosk" + i);
        goBackOver(false, () -> {
            each(held);
            each(i -> operator(Op.UNBLOCK, "u", 3, "device:kiosk" + i));
        });
        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, held);

        assertThat(together(salvaged, "login:%d", "device:kiosk%d")).isZero();
    }

    @Test
    void soDoesOneThatOnlyAProfileRemembers() {
        assertThat(joinedWhenSentAgain(true)).isEmpty();
    }

    @Test
    void evenIfAnOlderShardStillHasThePairAsRetracted() {
        write(tenant, CLAIMANTS, i -> operator(Op.UNLINK, "old", 1, "login:" + i, "device:" + i));

        assertThat(joinedWhenSentAgain(true)).isEmpty();
    }

    @Test
    void orAsHeldWithALowerMark() {
        holdWithALowerMark();

        assertThat(joinedWhenSentAgain(true))
                .as("about one in 64 loses the record and both ends, and one in 4 the record")
                .hasSizeLessThan(CLAIMANTS / 25);
    }

    @Test
    @ExpectedToFail(value = "the newer mark is on no disk", withExceptions = AssertionError.class)
    void alsoIfThatShardHasBothItsEnds() {
        holdWithALowerMark();

        assertThat(joinedWhenSentAgain(true)).isEmpty();
    }

    private void holdWithALowerMark() {
        write(tenant, CLAIMANTS, i -> operator(Op.BLOCK, "old", 1, "device:" + i));
        write(tenant, CLAIMANTS, i -> link(1, "login:" + i, "device:" + i));
    }

    @Test
    @ExpectedToFail(value = "the hold is on no disk", withExceptions = AssertionError.class)
    void soDoesOneThatIsLostWithBothItsEnds() {
        assertThat(joinedWhenSentAgain(false)).isEmpty();
    }

    /** Of links that were held in entries which the home has lost, those of which an end outlives the salvage, or none. */
    private List<Integer> joinedWhenSentAgain(boolean anEndIsKept) {
        write(tenant, CLAIMANTS, i -> operator(Op.BLOCK, "b", 1, "device:" + i));
        IntFunction<Event> held = i -> link(2, "login:" + i, "device:" + i);
        goBackOver(true, () -> write(tenant, CLAIMANTS, held));
        TenantEntry salvaged = salvage();
        List<Integer> chosen = IntStream.range(0, CLAIMANTS)
                .filter(i ->
                        anEndIsKept == (idOf(salvaged, "login:" + i) != null || idOf(salvaged, "device:" + i) != null))
                .boxed()
                .toList();
        if (chosen.isEmpty()) {
            throw new IllegalStateException("the loss left no such link");
        }
        write(salvaged, CLAIMANTS, i -> operator(Op.UNBLOCK, "u", Long.MAX_VALUE / 2, "device:" + i));

        write(salvaged, CLAIMANTS, held);

        return chosen.stream()
                .filter(i -> idOf(salvaged, "login:" + i).equals(idOf(salvaged, "device:" + i)))
                .toList();
    }

    @Test
    @ExpectedToFail(
            value = "a merge moves links between shards, so they are on no disk",
            withExceptions = AssertionError.class)
    void anOldLinkOutlivesALostMerge() {
        each(i -> link(1, "cookie:a" + i, "device:a" + i));
        each(i -> link(1, "cookie:b" + i, "device:b" + i));
        goBackOver(false, () -> each(i -> link(2, "cookie:a" + i, "cookie:b" + i)));

        assertThat(profilesOf(
                        salvage(),
                        IntStream.range(0, PEOPLE).mapToObj(i -> "device:b" + i).toList()))
                .doesNotContainNull();
    }

    @Test
    @ExpectedToFail(value = "a salvage makes every profile anew", withExceptions = AssertionError.class)
    void aProfileThatNoLostEntryTouchedKeepsItsId() {
        String id = idOf(tenant, "cookie:kept");
        goBackOver(false, () -> each(i -> link(3, "cookie:late" + i)));

        assertThat(idOf(salvage(), "cookie:kept")).isEqualTo(id);
    }

    @Test
    void halfASalvageIsNeverTakenForTheTenant() {
        write(tenant, 5_000, i -> link(1, "cookie:" + i, "device:" + i));
        goBackOver(false, () -> each(i -> link(3, "cookie:late" + i)));
        long bytes = cluster.graphBytes("n0");
        var interrupted = cluster.service("n0").salvage(tenant, null);
        cluster.world.runUntil(() -> cluster.graphBytes("n0") > bytes + 50_000, TestCluster.CALL_MILLIS);
        assertThat(interrupted).isNotDone();
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();

        assertThat(cluster.call("n1", service -> service.recover(tenant, false, null))
                        .done())
                .isFalse();

        TenantEntry salvaged = salvage();
        assertThat(cluster.call("n0", service -> service.describe(salvaged))
                        .counts()
                        .profiles())
                .isEqualTo(5_000 + PEOPLE + 1 + PEOPLE);
    }

    @Test
    void aTenantWhoseHomeIsLostKeepsTheProfilesOnItsSlices() {
        each(i -> link(1, "cookie:" + i, "device:" + i));
        cluster.world.runFor(1_000);
        int successor = tenant.home() % 4 + 1;
        cluster.starve("n0", shard -> shard == successor);
        cluster.moveHome(tenant, successor, List.of(1, 2, 3, 4));
        goBackToStarvedNode();
        cluster.awaitSetAside(true);

        TenantEntry salvaged = salvage();

        assertThat(profilesOf(
                        salvaged,
                        IntStream.range(0, PEOPLE).mapToObj(i -> "cookie:" + i).toList()))
                .allMatch(profile -> profile.size() == 2);
    }
}
