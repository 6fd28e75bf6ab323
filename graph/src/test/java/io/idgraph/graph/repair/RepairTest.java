package io.idgraph.graph.repair;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.rules.LocalTenant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTest {
    private static final String KIOSK = "device:kiosk";

    private LocalTenant tenant = new LocalTenant();

    @Test
    void aKioskIsBlockedAtItsTwentiethLoginAndEveryoneIsMadeWhole() {
        visitKiosk(0, 19);
        assertThat(tenant.home.needsRepair()).isFalse();

        visitKiosk(19, 20);
        List<Event> appended = tenant.repair();

        assertThat(appended).filteredOn(event -> event.op() == Op.BLOCK).hasSize(1);
        assertEveryoneIsWhole(20);
        assertThat(tenant.read(ReadPlanner::hotspots).busiestHubs().getFirst())
                .isEqualTo(new Hotspots.Hub(Identifier.of(KIOSK), 40, true));
    }

    @Test
    void partnersCountOnceHoweverOftenTheyAreLinkedHeldOrRetracted() {
        for (int round = 1; round < 4; round++) {
            for (int i = 0; i < 19; i++) {
                tenant.apply(link(round, KIOSK, "email:e" + i + "@example.com"));
                tenant.apply(event(Op.UNLINK, "u" + round, 0, KIOSK, "email:e" + i + "@example.com"));
            }
        }
        tenant.apply(event(Op.UNLINK, "never paired", 0, KIOSK, "email:stranger@example.com"));
        assertThat(tenant.repair()).isEmpty();

        tenant.apply(link(1, KIOSK, "email:last@example.com"));

        assertThat(tenant.repair()).extracting(Event::op).containsExactly(Op.BLOCK);
    }

    @Test
    void aFamilyTabletAndAPersonWithManyCookiesAreLeftAlone() {
        visitKiosk(0, 5);
        IntStream.range(0, 150).forEach(i -> tenant.apply(link(1, "login:0", KIOSK, "cookie:mine" + i)));

        assertThat(tenant.repair()).isEmpty();
    }

    @Test
    void morePartnersThanAProfileMayHaveMakeAHub() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(10));
        IntStream.range(0, 10).forEach(i -> tenant.apply(link(1, KIOSK, "cookie:" + i)));
        assertThat(tenant.repair()).isEmpty();

        tenant.apply(link(1, KIOSK, "cookie:last"));

        assertThat(tenant.repair()).extracting(Event::op).containsExactly(Op.BLOCK);
        assertThat(tenant.home.counts().profiles()).isEqualTo(12);
    }

    @Test
    void whatAnOperatorUnblockedIsNeverBlockedAgain() {
        visitKiosk(0, 20);
        Repairs block = tenant.read(new RepairSearch()::nextStep);
        tenant.apply(block.events());
        tenant.apply(event(Op.UNBLOCK, "vouched", 0, KIOSK));
        visitKiosk(20, 60);

        assertThat(tenant.repair()).noneMatch(event -> event.op() == Op.BLOCK);
        assertThat(tenant.apply(block.events()).outcomes().status(0)).isEqualTo(Status.DUPLICATE);
    }

    @Test
    void nothingIsQueuedWhileAutoRepairIsOff() {
        visitKiosk(0, 20);
        tenant.home.changePolicy(new PolicyChange(null, null, null, false, null, null));
        visitKiosk(20, 40);
        tenant.apply(event(Op.BLOCK, "b", 0, KIOSK));

        assertThat(tenant.home.needsRepair()).isFalse();
    }

    @Test
    void thousandsOfPiecesAreRepairedThoughLeadersKeepChanging() {
        int people = 5000;
        tenant.home.changePolicy(LocalTenant.maxProfileSize(2 * people));
        visitKiosk(0, people);
        holdAPairThatNoSplitTouches();

        RepairSearch search = new RepairSearch();
        for (int step = 0; tenant.home.needsRepair(); step++) {
            Repairs repairs = tenant.read(search::nextStep);
            tenant.apply(repairs.events());
            // The progress is by turns lost, applied, and applied twice.
            IntStream.range(0, step % 3).forEach(_ -> tenant.home.repairsDone(repairs.progress()));
            if (step % 5 == 0) {
                tenant = tenant.restoredCopy();
            }
            // Each leader lasts longer than the one before.
            search = Integer.bitCount(step) == 1 ? new RepairSearch() : search;
        }

        assertEveryoneIsWhole(people);
        assertThat(tenant.resolve("cookie:untouched").size()).isOne();
    }

    @Test
    void aMemberWithTooManyHeldPartnersToListIsRepaired() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(2));
        tenant.apply(link(1, KIOSK, "cookie:first"), event(Op.UNBLOCK, "vouched", 0, KIOSK));
        IntStream.range(0, 1500).forEach(i -> tenant.apply(link(1, KIOSK, "cookie:waiting-" + i)));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(2000));

        tenant.apply(event(Op.UNLINK, "split", 0, KIOSK, "cookie:first"));

        assertThat(tenant.repair()).hasSize(1500);

        assertThat(tenant.resolve(KIOSK).size()).isEqualTo(1501);
    }

    @Test
    void piecesWithLongHeldPairsMakeNoReplyTooLargeToSend() {
        List<String> tags = IntStream.range(0, 15)
                .mapToObj(i -> "tag:" + "~".repeat(500) + i)
                .toList();
        tenant.apply(event(Op.BLOCK, "tags", 0, tags.toArray(String[]::new)));
        for (int member = 0; member < 8 * 34; member++) {
            String cookie = cookieOf(member);
            tags.forEach(tag -> tenant.apply(link(1, cookie, tag)));
            tenant.apply(link(1, cookie, member < 8 ? KIOSK : cookieOf(member % 8)));
        }
        tenant.apply(event(Op.BLOCK, "kiosk", 0, KIOSK));

        ScatterGather<Repairs> gather = new RepairSearch()
                .nextStep(new ReadPlanner(tenant.keys, LocalTenant.THREE_SHARDS, tenant.home.position()));
        long bytes = 0;
        // The backlog, the tasks, the index, and the pieces' lists.
        for (int round = 0; round < 4; round++) {
            for (var question : gather.nextRound().entrySet()) {
                bytes += tenant.answer(gather, question.getKey(), question.getValue());
            }
        }

        // A step takes up to 256 pieces, and a message may have 64 MiB.
        assertThat(bytes / 8 * 256).isLessThan(32 << 20);
    }

    @Test
    void aSplitThatTheSlicesDoNotShowYetIsLeftForLater() {
        visitKiosk(0, 3);
        LocalTenant before = tenant.restoredCopy();
        tenant.apply(event(Op.BLOCK, "b", 0, KIOSK));

        ScatterGather<Repairs> gather = new RepairSearch()
                .nextStep(new ReadPlanner(tenant.keys, LocalTenant.THREE_SHARDS, before.home.position()));
        for (var round = gather.nextRound(); !round.isEmpty(); round = gather.nextRound()) {
            round.forEach(
                    (shard, question) -> (shard == Placement.HOME ? tenant : before).answer(gather, shard, question));
        }
        tenant.home.repairsDone(gather.result().progress());
        tenant.repair();

        assertEveryoneIsWhole(3);
    }

    @Test
    void aRemovalRetriesNothingForAPieceThatWasInNoSplit() {
        int size = tenant.home.policy().maxProfileSize();
        tenant.home.changePolicy(LocalTenant.maxProfileSize(1));
        tenant.apply(link(1, "cookie:bystander", "login:bob"), link(1, "login:ada", "cookie:held"));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(size));
        tenant.apply(link(2, "login:ada", KIOSK));
        tenant.apply(event(Op.BLOCK, "b", 0, KIOSK));
        tenant.apply(link(3, "login:ada", "cookie:bystander"));
        tenant.apply(new Event(Op.ERASE, "e", 4, List.of(Identifier.of("login:ada")), Flags.ONLY_NAMED));

        assertThat(tenant.repair()).isEmpty();
    }

    @Test
    void aTwinThatRejoinsTakesOnNoRetryOfTheOther() {
        int size = tenant.home.policy().maxProfileSize();
        tenant.home.giantLine().moveTo(1);
        tenant.apply(link(1, "cookie:a1", "cookie:a2", "cookie:a3"), link(1, "cookie:b1", "cookie:b2"));
        tenant.apply(link(1, "cookie:a1", "cookie:b1"));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(3));
        tenant.apply(link(2, "cookie:a2", "cookie:due"), event(Op.UNLINK, "u", 2, "cookie:a1", "cookie:b1"));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(2));
        tenant.apply(link(3, "cookie:b2", "cookie:later"));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(size));
        tenant.apply(link(4, "cookie:a1", "cookie:b1"));

        assertThat(tenant.repair()).hasSize(1);

        assertThat(tenant.together("cookie:b2", "cookie:due")).isTrue();
    }

    /** Each person browses first, which puts their cookie in the kiosk's profile, and then logs in. */
    private void visitKiosk(int firstPerson, int end) {
        for (int person = firstPerson; person < end; person++) {
            tenant.apply(link(1, KIOSK, cookieOf(person)), link(2, "login:" + person, KIOSK, cookieOf(person)));
        }
    }

    /** Long, so that a few fill a page of partners. */
    private static String cookieOf(int person) {
        return "cookie:" + "~".repeat(400) + person;
    }

    private void holdAPairThatNoSplitTouches() {
        int size = tenant.home.policy().maxProfileSize();
        tenant.home.changePolicy(LocalTenant.maxProfileSize(1));
        tenant.apply(link(1, "cookie:untouched", "login:untouched"));
        tenant.home.changePolicy(LocalTenant.maxProfileSize(size));
    }

    private void assertEveryoneIsWhole(int people) {
        for (int person = 0; person < people; person++) {
            assertThat(tenant.resolve("login:" + person).members())
                    .containsExactlyInAnyOrder(Identifier.of("login:" + person), Identifier.of(cookieOf(person)));
        }
    }
}
