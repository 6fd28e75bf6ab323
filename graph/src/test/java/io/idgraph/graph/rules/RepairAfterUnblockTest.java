package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.repair.RepairSearch;
import io.idgraph.graph.repair.Repairs;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Automatic repair gives nobody what an unblock brings back. */
class RepairAfterUnblockTest extends BlockStory {
    @Test
    void repairGivesAwayNoUnblockedPhoneWhenTheStrangersProfileSplits() {
        assertHerSplitLeavesHisPhone(0);
    }

    @Test
    void norIfItsBlockHeldAThousandPairs() {
        assertHerSplitLeavesHisPhone(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void norIfTheBlockWasOfHisEmailAndThePhoneHasAThousandOtherHeldPairs(int blocksLiftedEarlier) {
        IntStream.range(0, blocksLiftedEarlier).forEach(i -> blockAndUnblock("device:other" + i));
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, TABLET));
        holdPairsWithThePhone(1000);
        send(Op.BLOCK, FRIEND);
        tenant.repair();
        send(Op.UNBLOCK, FRIEND);

        splitHerProfile();

        tenant.repair();

        assertThat(tenant.together(FRIEND, PHONE)).isTrue();
        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void soManyHeldPairsDoNotStopRepairWhereNoBlockHasCutAnything() {
        blockAndUnblock("device:other");
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, LOGIN));
        holdPairsWithThePhone(1000);

        send(Op.UNLINK, FRIEND, PHONE);
        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void norDoFourHundredAtAnEndWhoseOwnBlockWasLifted() {
        blockAndUnblock(PHONE);
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, LOGIN));
        holdPairsWithThePhone(400);

        send(Op.UNLINK, FRIEND, PHONE);
        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void aBlockOfAnEarlierReleaseCountsToo() {
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, LOGIN));
        holdPairsWithThePhone(1000);
        send(Op.BLOCK, PHONE);
        tenant.repair();
        send(Op.UNBLOCK, PHONE);
        tenant.home.changePolicy(PolicyChange.upgrade(40));

        splitHerProfile();
        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void repairGivesAwayNoPhoneThatOnlyHisDeviceTiedToHim() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, "email:bob@example.com", "device:bobs"));
        send(Op.RELEASE, PHONE, "device:bobs");
        tenant.apply(link(4, PHONE, LOGIN));
        send(Op.BLOCK, PHONE);
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(5, PHONE, "cookie:wrong"));

        send(Op.UNLINK, PHONE, "cookie:wrong");
        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void repairGivesAwayNoPhoneThatWasUnblockedWithoutARejoin() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, LOGIN));
        send(Op.BLOCK, PHONE);
        tenant.repair();
        send(Op.UNBLOCK, PHONE);
        tenant.apply(link(3, PHONE, "cookie:wrong"));
        send(Op.UNLINK, PHONE, "cookie:wrong");

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }

    @Test
    void norWhenRepairFindsTheTwoPairsInDifferentSteps() {
        List<String> phones = IntStream.range(0, 40)
                .mapToObj(i -> "phone:+141555501" + (10 + i))
                .toList();
        tenant.apply(link(1, LOGIN, EMAIL, TABLET));
        phones.forEach(phone -> tenant.apply(link(2, "login:" + phone, phone), link(3, phone, LOGIN)));
        phones.forEach(phone -> send(Op.BLOCK, phone));
        tenant.repair();
        phones.forEach(phone -> send(Op.UNBLOCK, phone));
        send(Op.UNBLOCK, TABLET);
        IntStream.range(0, 9000).forEach(i -> tenant.apply(link(4, "login:" + i, TABLET)));
        for (String end : Stream.concat(phones.stream(), Stream.of(TABLET)).toList()) {
            tenant.apply(link(5, end, "cookie:" + end));
            send(Op.UNLINK, end, "cookie:" + end);
        }

        tenant.repair();

        assertThat(phones).noneMatch(phone -> tenant.together(LOGIN, phone));
    }

    @Test
    void onceItsCutPairIsRetractedThePhoneIsFree() {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, LOGIN));
        send(Op.BLOCK, PHONE);
        send(Op.UNBLOCK, PHONE);
        send(Op.UNLINK, FRIEND, PHONE);
        tenant.apply(link(4, LOGIN, "cookie:wrong"));
        send(Op.UNLINK, LOGIN, "cookie:wrong");

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isTrue();
    }

    @Test
    void manyUnblockedKiosksMakeNoRoundLarge() {
        for (int i = 0; i < 100; i++) {
            String kiosk = "device:kiosk" + i;
            tenant.apply(link(1, "login:first" + i, kiosk), link(1, "login:next" + i, "cookie:next" + i));
            IntStream.range(0, 300)
                    .forEach(guest -> tenant.apply(link(2, kiosk, "cookie:" + kiosk.hashCode() + guest)));
            tenant.apply(link(3, "cookie:next" + i, kiosk));
            send(Op.BLOCK, kiosk);
            tenant.repair();
            send(Op.UNBLOCK, kiosk);
        }
        IntStream.range(0, 100).forEach(i -> send(Op.UNLINK, "login:next" + i, "cookie:next" + i));

        ScatterGather<Repairs> step = tenant.start(new RepairSearch()::nextStep);
        for (var round = step.nextRound(); !round.isEmpty(); round = step.nextRound()) {
            assertThat(round.values().stream()
                            .mapToInt(questions -> questions.length)
                            .sum())
                    .isLessThan(400_000);
            round.forEach((shard, questions) -> tenant.answer(step, shard, questions));
        }
    }

    private void blockAndUnblock(String identifier) {
        send(Op.BLOCK, identifier);
        send(Op.UNBLOCK, identifier);
    }

    private void holdPairsWithThePhone(int count) {
        send(Op.UNBLOCK, PHONE);
        for (int i = 0; i < count; i++) {
            send(Op.BLOCK, "cookie:blocked" + i);
            tenant.apply(link(4, PHONE, "cookie:blocked" + i));
        }
    }

    private void splitHerProfile() {
        tenant.apply(link(4, LOGIN, "cookie:wrong"));
        send(Op.UNLINK, LOGIN, "cookie:wrong");
    }

    private void assertHerSplitLeavesHisPhone(int pairsHeldByItsBlock) {
        tenant.apply(link(1, LOGIN, EMAIL, TABLET), link(2, FRIEND, PHONE), link(3, PHONE, LOGIN));
        send(Op.BLOCK, PHONE);
        tenant.repair();
        IntStream.range(0, pairsHeldByItsBlock).forEach(i -> tenant.apply(link(4, PHONE, "cookie:meanwhile" + i)));
        send(Op.UNBLOCK, PHONE);
        splitHerProfile();

        tenant.repair();

        assertThat(tenant.together(LOGIN, PHONE)).isFalse();
    }
}
