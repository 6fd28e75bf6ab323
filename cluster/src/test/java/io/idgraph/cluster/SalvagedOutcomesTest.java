package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The entries that a shard has lost must come out of a salvage as they did the first time. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class SalvagedOutcomesTest extends SalvageFixture {
    private static final long DAY = 86_400_000;
    private static final long MONDAY = 20_003 * DAY;

    private final boolean logReachesEverySlice;

    SalvagedOutcomesTest(boolean logReachesEverySlice) {
        this.logReachesEverySlice = logReachesEverySlice;
    }

    @Override
    void beforeTheLoss() {
        if (logReachesEverySlice) {
            each(i -> link(1, "cookie:last" + i));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aSecondEmailStaysConfirmedByALinkOfThree(boolean doubtIsRecent, boolean comesAnotherDay) {
        each(i -> link(1, "login:" + i, "cookie:" + i, "email:own" + i + "@example.org"));
        IntFunction<Event> second = i -> link(MONDAY, "login:" + i, "cookie:" + i, "email:new" + i + "@example.org");
        if (!doubtIsRecent) {
            each(second);
        }
        goBackOver(false, () -> {
            each(second);
            each(i -> comesAnotherDay
                    ? new Event(Op.LINK, null, MONDAY + DAY, second.apply(i).identifiers())
                    : new Event(Op.LINK, null, MONDAY - 1, second.apply(i).identifiers(), Flags.CONFIRMED));
        });

        assertThat(together(salvage(), "login:%d", "email:new%d@example.org")).isEqualTo(PEOPLE);
    }

    @Test
    void aConfirmationLinksNoPairThatWasRetracted() {
        each(i -> link(1, "login:" + i, "cookie:" + i, "email:own" + i + "@example.org"));
        IntFunction<Event> second = i -> link(2, "login:" + i, "cookie:" + i, "email:new" + i + "@example.org");
        each(second);
        each(i -> operator(Op.UNLINK, "u", 2, "cookie:" + i, "email:new" + i + "@example.org"));
        goBackOver(
                false,
                () -> each(i -> new Event(Op.LINK, null, 2, second.apply(i).identifiers(), Flags.CONFIRMED)));

        TenantEntry salvaged = salvage();

        assertThat(together(salvaged, "login:%d", "email:new%d@example.org")).isEqualTo(PEOPLE);
        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "v", 3, "login:" + i, "email:new" + i + "@example.org"));
        assertThat(together(salvaged, "login:%d", "email:new%d@example.org")).isZero();
    }

    @Test
    void aLimitThatWasLoweredLaterHoldsNothing() {
        each(i -> link(1, "login:" + i, "cookie:" + i));
        goBackOver(false, () -> {
            each(i -> link(2, "login:" + i, "cookie:" + i, "device:" + i));
            cluster.call("n1", service -> service.putTenant("t", new PolicyChange(2, null, null, null, null, null)));
        });

        assertThat(together(salvage(), "login:%d", "device:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void aRetractionThatHasLeftTheLogJoinsNoTwoLogins() {
        int people = 600;
        write(tenant, people, i -> link(1, "login:seller" + i, "device:" + i));
        goBackOver(false, () -> {
            write(tenant, people, i -> operator(Op.UNLINK, "u", 2, "login:seller" + i, "device:" + i));
            for (int round = 0; round < 100; round++) {
                each(i -> link(1, "cookie:" + "long-".repeat(90) + i));
            }
            write(tenant, people, i -> link(3, "login:buyer" + i, "device:" + i));
        });

        TenantEntry salvaged = salvage();

        assertThat(IntStream.range(0, people))
                .noneMatch(i -> idOf(salvaged, "login:buyer" + i) != null
                        && idOf(salvaged, "login:buyer" + i).equals(idOf(salvaged, "login:seller" + i)));
    }

    @Test
    void aRepeatedUnlinkMakesNoRoomForAStranger() {
        each(i -> operator(Op.UNLINK, "u", 1, "login:" + i, "device:" + i));
        each(i -> link(2, "login:" + i, "device:" + i));
        each(i -> link(2, "login:guest" + i, "device:" + i));
        goBackOver(false, () -> each(i -> operator(Op.UNLINK, "u", 1, "login:" + i, "device:" + i)));

        TenantEntry salvaged = salvage();

        cluster.world.runFor(10_000);
        assertThat(together(salvaged, "login:guest%d", "device:%d")).isZero();
    }

    @Test
    void aLostHoldIsListedAndCanBeRetriedUnlessItWasRetracted() {
        each(i -> link(1, "login:" + i, "device:" + i));
        goBackOver(false, () -> {
            each(i -> link(5, "login:gone" + i, "device:" + i));
            each(i -> link(5, "login:next" + i, "cookie:next" + i, "device:" + i));
            each(i -> operator(Op.UNLINK, "u", 2, "login:gone" + i, "device:" + i));
        });

        TenantEntry salvaged = salvage();

        assertThat(cluster.call("n0", service -> service.describe(salvaged))
                        .counts()
                        .held())
                .isEqualTo(2 * PEOPLE);
        write(salvaged, PEOPLE, i -> operator(Op.UNLINK, "u", 6, "login:" + i, "device:" + i));
        write(salvaged, PEOPLE, i -> link(5, "login:gone" + i, "device:" + i));
        write(salvaged, PEOPLE, i -> operator(Op.RETRY, "r", 7, "login:next" + i, "device:" + i));
        assertThat(together(salvaged, "login:next%d", "device:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void aLostDoubtLetsNoRepairJoinAGiftsRecipient() {
        each(i -> link(1, "login:" + i, "cookie:" + i, "email:own" + i + "@example.org"));
        IntFunction<Event> gift = i -> link(2, "login:" + i, "cookie:" + i, "email:friend" + i + "@example.org");
        goBackOver(false, () -> each(gift));

        TenantEntry salvaged = salvage();

        write(
                salvaged,
                PEOPLE,
                i -> operator(Op.UNLINK, "u", 3, "login:" + i, "cookie:" + i, "email:own" + i + "@example.org"));
        write(salvaged, PEOPLE, gift);
        cluster.world.runFor(10_000);
        assertThat(List.of(
                        together(salvaged, "login:%d", "email:friend%d@example.org"),
                        together(salvaged, "cookie:%d", "email:friend%d@example.org")))
                .containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void aFirstSignInDuringABlockKeepsHerPlace(boolean rejoinsFirst, boolean signsInWithinTheLoss) {
        String email = "email:ann%d@example.org";
        String phone = "phone:+141555526%02d";
        each(i -> link(1, email.formatted(i), phone.formatted(i), "device:" + i));
        each(i -> operator(Op.BLOCK, "b", 2, email.formatted(i)));
        cluster.world.runFor(10_000);
        Consumer<TenantEntry> rejoin = to -> {
            long now = Long.MAX_VALUE >> 20;
            write(to, PEOPLE, i -> operator(Op.UNBLOCK, "u", now, email.formatted(i)));
            write(to, PEOPLE, i -> operator(Op.RETRY, "r", 1, email.formatted(i), phone.formatted(i), "device:" + i));
        };
        Runnable signIn = () -> {
            each(i -> link(3, "login:ann" + i, "device:" + i));
            if (rejoinsFirst) {
                rejoin.accept(tenant);
            }
        };
        if (!signsInWithinTheLoss) {
            signIn.run();
        }
        goBackOver(false, signsInWithinTheLoss ? signIn : () -> {});

        TenantEntry salvaged = salvage();

        if (!rejoinsFirst) {
            rejoin.accept(salvaged);
        }
        write(salvaged, PEOPLE, i -> link(4, "login:bob" + i, "device:" + i));
        cluster.world.runFor(10_000);
        assertThat(together(salvaged, email, "device:%d")).isEqualTo(PEOPLE);
        assertThat(together(salvaged, "login:ann%d", email)).isZero();
        assertThat(together(salvaged, "login:bob%d", email)).isZero();
    }

    @Test
    void alsoIfBothItAndTheRejoinWereLost() {
        aFirstSignInDuringABlockKeepsHerPlace(true, true);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false"})
    void aConfirmedLinkThatWasHeldOrCutIsNotTriedWhenItComesAgain(boolean blockIsFirst, boolean isWithinTheLoss) {
        IntFunction<Event> confirmed = i -> new Event(
                Op.LINK, null, 2, link(2, "cookie:" + i, "device:" + i).identifiers(), Flags.CONFIRMED);
        if (!blockIsFirst) {
            each(confirmed);
        }
        each(i -> operator(Op.BLOCK, "b", 1, "device:" + i));
        if (!isWithinTheLoss) {
            each(confirmed);
        }
        goBackOver(false, () -> each(confirmed));

        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> operator(Op.UNBLOCK, "u", Long.MAX_VALUE / 2, "device:" + i));
        write(salvaged, PEOPLE, confirmed);
        assertThat(together(salvaged, "cookie:%d", "device:%d")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUnlinkDatedBelowItsLinkStillOutlastsIt(boolean linkIsWithinTheLoss) {
        IntFunction<Event> wrong = i -> link(100, "login:" + i, "device:" + i);
        if (!linkIsWithinTheLoss) {
            each(wrong);
        }
        goBackOver(false, () -> {
            if (linkIsWithinTheLoss) {
                each(wrong);
            }
            each(i -> operator(Op.UNLINK, "u", 99, "login:" + i, "device:" + i));
        });

        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, wrong);
        assertThat(together(salvaged, "login:%d", "device:%d")).isZero();
        write(salvaged, PEOPLE, i -> link(101, "login:" + i, "device:" + i));
        assertThat(together(salvaged, "login:%d", "device:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void whatARecentBlockHasCutStillWaitsAndCanBeRejoined() {
        String email = "email:ann%d@example.org";
        each(i -> link(1, email.formatted(i), "phone:+141555526%02d".formatted(i), "device:" + i));
        goBackOver(false, () -> each(i -> operator(Op.BLOCK, "b", 2, email.formatted(i))));

        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, i -> link(3, "email:bob" + i + "@example.org", "device:" + i));
        assertThat(together(salvaged, "email:bob%d@example.org", "device:%d")).isZero();
        assertThat(together(salvaged, email, "device:%d")).isZero();
        write(salvaged, PEOPLE, i -> operator(Op.UNBLOCK, "u", Long.MAX_VALUE / 2, email.formatted(i)));
        write(
                salvaged,
                PEOPLE,
                i -> operator(Op.RETRY, "r", 1, email.formatted(i), "phone:+141555526%02d".formatted(i)));
        assertThat(together(salvaged, email, "device:%d")).isEqualTo(PEOPLE);
    }

    @Test
    void aRecentLinkBetweenTwoOlderProfilesIsKept() {
        each(i -> link(1, "cookie:a" + i, "device:a" + i));
        each(i -> link(1, "cookie:b" + i, "device:b" + i));
        goBackOver(false, () -> {
            each(i -> link(2, "cookie:a" + i, "cookie:b" + i));
            each(i -> link(2, "cookie:b" + i, "device:b" + i));
            each(i -> link(2, "cookie:a" + i, "device:a" + i));
        });

        assertThat(together(salvage(), "device:a%d", "device:b%d")).isEqualTo(PEOPLE);
    }
}
