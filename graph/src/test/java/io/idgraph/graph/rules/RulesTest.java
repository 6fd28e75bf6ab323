package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Scan;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the model cannot judge: costs, sizes and stored forms. */
class RulesTest {
    private static final int BIG = 20_000;

    private final LocalTenant tenant = new LocalTenant();

    @Test
    void aPersonOfFiveIdentifiersAndNinePairsTakesUnderFiftyBytesAMember() {
        String login = "login:" + new UUID(1, 1);
        String email = "email:ada.lovelace@example.com";
        String device = "device:" + new UUID(2, 2);
        long ts = 1_767_225_600_000L;
        tenant.apply(
                link(ts, login, email, device, "cookie:" + new UUID(3, 3)),
                link(ts, login, email, device, "cookie:" + new UUID(4, 4)));

        ByteWriter record = new ByteWriter();
        tenant.slice.candidates(tenant.keys.identifier(Identifier.of(login).packed()));
        assertThat(tenant.slice.readProfileAt(tenant.slice.keys().profile(tenant.slice.candidate(0)), record))
                .isTrue();
        assertThat(record.size()).isLessThan(5 * 50);
    }

    @Test
    void workDependsOnTheSmallerSideAlone() {
        buildChain();

        Decided cut = tenant.apply(event(Op.UNLINK, "cut", 2, member(BIG - 11), member(BIG - 10)));
        Decided join = tenant.apply(link(3, member(BIG - 11), member(BIG - 10)));
        Decided halve = tenant.apply(event(Op.UNLINK, "halve", 4, member(BIG / 2 - 1), member(BIG / 2)));

        assertThat(List.of(cut.work(), join.work())).allMatch(work -> work < 40);
        assertThat(halve.work()).isGreaterThan(BIG / 2);
    }

    @Test
    void anEventThatMergesThreeGiantsTakesShortStepsToTheSameEnd() {
        var atOnce = new LocalTenant();
        for (LocalTenant each : List.of(tenant, atOnce)) {
            each.home.changePolicy(
                    new PolicyChange(100_000, null, null, false, null, null).withWeakJoins(WeakJoins.ANY));
            each.apply(EventBatch.of(IntStream.range(0, 15_000)
                    .mapToObj(i -> link(1, "device:hub" + i % 3, member(i)))
                    .toList()));
            each.apply(event(Op.UNLINK, "hole", 2, "device:hub1", member(1)));
        }
        EventBatch merge = EventBatch.of(List.of(link(3, "device:hub0", "cookie:new", "device:hub1", "device:hub2")));
        Decided whole = atOnce.apply(merge);

        Decided step;
        do {
            step = Rules.decide(tenant.home, tenant.slice, merge, 0, 100);
            assertThat(step.work() - step.changes().length / 64).isLessThan(400);
        } while (tenant.home.isMidEvent());

        assertThat(step.changes()).isEqualTo(whole.changes());
        assertThat(step.outcomes().status(0)).isEqualTo(Status.APPLIED);
        assertThat(List.of("cookie:new", member(0), member(4), member(14_999)))
                .allSatisfy(each -> assertThat(tenant.resolve(each).size()).isEqualTo(15_003));
        assertThat(tenant.home.counts().profiles()).isEqualTo(2);
    }

    @Test
    void blockingTheCentreOfAStarTakesManyShortSteps() {
        tenant.home.changePolicy(new PolicyChange(2 * BIG, null, null, false, null, null));
        tenant.apply(EventBatch.of(IntStream.range(0, BIG)
                .mapToObj(i -> link(1, "device:hub", member(i)))
                .toList()));
        EventBatch block = EventBatch.of(List.of(event(Op.BLOCK, "block", 0, "device:hub")));

        Decided step;
        do {
            step = Rules.decide(tenant.home, tenant.slice, block, 0, 100);
            assertThat(step.work()).isLessThan(110);
            assertThat(step.eventCount()).isEqualTo(tenant.home.isMidEvent() ? 0 : 1);
        } while (tenant.home.isMidEvent());

        assertThat(tenant.home.counts()).isEqualTo(new Counts(BIG + 1, BIG + 1, BIG));
        assertThat(Changes.decode(tenant.keys, step.changes()))
                .singleElement()
                .satisfies(split -> assertThat(split.moved()).hasSize(BIG));
    }

    @Test
    void aFullProfileHoldsWhatIsThrownAtIt() {
        tenant.home.changePolicy(new PolicyChange(null, null, null, false, null, null));

        Decided decided = tenant.apply(EventBatch.of(IntStream.range(0, BIG)
                .mapToObj(i -> link(1, "device:hub", member(i)))
                .toList()));

        assertThat(tenant.resolve("device:hub").size()).isEqualTo(1000);
        assertThat(tenant.home.counts().held()).isEqualTo(BIG - 999);
        assertThat(decided.outcomes().held(BIG - 1))
                .containsExactly(new HeldPair(
                        Identifier.of("device:hub"), Identifier.of(member(BIG - 1)), HoldReason.PROFILE_SIZE));
        assertThat(tenant.held(Identifier.of("device:hub"), 3000)).hasSize(BIG - 999);
    }

    @Test
    void aCheckpointDoesNotSeeWhatHappensToAGiantAfterItBegan() {
        buildChain();
        Scan scan = tenant.home.scan();
        long position = tenant.home.position();
        LocalTenant restored = new LocalTenant();
        LocalTenant.drain(tenant.slice.scan(), restored.slice::apply);

        tenant.apply(link(9, member(1), member(2)), event(Op.BLOCK, "b", 0, member(BIG / 2)));
        LocalTenant.drain(scan, restored.home::restore);

        assertThat(restored.home.position()).isEqualTo(position);
        assertThat(restored.resolve(member(1)).size()).isEqualTo(BIG);
        assertThat(List.of(markOfFirstLink(restored), markOfFirstLink(tenant))).containsExactly(1L, 9L);
    }

    @Test
    void outcomesKeepTheirPositionsWhenJoinedAndSent() {
        Outcomes first =
                tenant.apply(link(1, "login:a"), link(1, "login:a", "login:b")).outcomes();
        tenant.home.changePolicy(PolicyChange.NONE);
        Outcomes second = tenant.apply(link(1, "login:c")).outcomes();
        ByteWriter out = new ByteWriter();
        Outcomes.concat(List.of(first, second)).writeTo(out);

        Outcomes all = Outcomes.read(new ByteReader(out.toBytes()));

        assertThat(IntStream.range(0, all.count()).mapToObj(i -> all.position(i) + " " + all.status(i)))
                .containsExactly("1 APPLIED", "2 HELD", "4 APPLIED");
    }

    @Test
    void aLimitNeverCutsAPositionsChangesInTwo() {
        byte[] changes = tenant.apply(link(1, "cookie:a"), link(1, "login:a", "login:b"), link(1, "cookie:b"))
                .changes();

        assertThat(Changes.decode(tenant.keys, Changes.select(changes, 1, 1)))
                .extracting(Change::position)
                .containsExactly(2L, 2L);
        assertThat(Changes.select(changes, 3, 10)).isEmpty();
    }

    private static long markOfFirstLink(LocalTenant tenant) {
        return tenant.read(reads -> reads.explain(Identifier.of(member(1)), Identifier.of(member(2))))
                .links()
                .getFirst()
                .ts();
    }

    private void buildChain() {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(BIG));
        tenant.apply(EventBatch.of(IntStream.range(1, BIG)
                .mapToObj(i -> link(1, member(i - 1), member(i)))
                .toList()));
    }

    private static String member(int number) {
        return "cookie:c" + number;
    }
}
