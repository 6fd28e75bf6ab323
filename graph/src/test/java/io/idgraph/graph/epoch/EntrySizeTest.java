package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An epoch is one entry of a log, so its plan must stay small whatever the tenant holds. */
class EntrySizeTest {
    private static final int STEP_BYTES = 20_000;
    private static final int MEMBERS = 100;
    /** Room for an event's 120 pairs, and for no profile with its held partners. */
    private static final int PAIR_RECORDS_BYTES = 200_000;

    private static final List<Integer> SHARDS = List.of(1, 2, 3);

    private final SpreadTenant tenant = new SpreadTenant(new Keys(1), new Random(1));

    @AfterEach
    void close() {
        tenant.close();
    }

    @Test
    void aCrowdedSlotMovesInSteps() {
        tenant.fillLookupTable(8, Integer.MAX_VALUE);
        submit(20_000, i -> event(Op.LINK, List.of(hashInOneSlot(i))));
        var before = tenant.content();

        List<Integer> sizes = Stream.generate(() -> tenant.moveTowards(List.of(2), STEP_BYTES))
                .takeWhile(size -> size > 0)
                .toList();

        assertThat(sizes).allMatch(size -> size < 2 * STEP_BYTES + 100);
        assertThat(tenant.content()).isEqualTo(before);
    }

    @Test
    void aStepOfTheLookupTableEndsWithTheProfileThatFillsIt() {
        linkChains(Event.IDENTIFIERS_MAX);
        int profileBytes = MEMBERS * 500;

        while (!tenant.home.lookupCoverage().isComplete()) {
            assertThat(tenant.fillLookupTable(8, STEP_BYTES)).isLessThan(STEP_BYTES + profileBytes * 11 / 10);
        }

        assertThat(IntStream.range(0, Event.IDENTIFIERS_MAX))
                .allMatch(profile -> tenant.lookupEntry(member(profile, 0)) != null);
    }

    @Test
    void aProfileTravelsWithFewOfItsHeldPartners() {
        tenant.home.changePolicy(cap());
        holdPairsBetweenFullProfiles();

        EpochPlan plan = tenant.draft(List.of(unlinkOfAll())).plan();

        // Each member has fifteen, and lists one.
        assertThat(plan.byteSize()).isLessThan(PAIR_RECORDS_BYTES + Event.IDENTIFIERS_MAX * MEMBERS * 2 * 512);
    }

    @Test
    void profilesThatListManyHeldPairsDoNotTravel() {
        tenant.home.changePolicy(cap().underThirdEdition());
        holdPairsBetweenFullProfiles();

        EpochPlan plan = tenant.draft(List.of(unlinkOfAll())).plan();

        assertThat(plan.byteSize()).isLessThan(PAIR_RECORDS_BYTES);
    }

    @Test
    void theyGoOnTravellingInALogOfTheSecondEdition() {
        tenant.home.changePolicy(cap().underSecondEdition());
        holdPairsBetweenFullProfiles();

        assertThat(tenant.home.giants().size(Table.PROFILES)).isZero();
    }

    @Test
    void thoseThatTheSecondEditionStoredDoNotTravelOnceTheyAreLifted() {
        tenant.home.changePolicy(cap().underSecondEdition());
        holdPairsBetweenFullProfiles();
        tenant.home.changePolicy(PolicyChange.upgrade(1));

        tenant.submit(List.of(Lifts.before(unlinkOfAll(), tenant.home.position())));

        assertThat(tenant.draft(List.of(unlinkOfAll())).plan().byteSize()).isLessThan(PAIR_RECORDS_BYTES);
    }

    private static PolicyChange cap() {
        return new PolicyChange(MEMBERS, Map.of(), null, false, null, null);
    }

    private void holdPairsBetweenFullProfiles() {
        tenant.spreadOver(SHARDS);
        linkChains(Event.IDENTIFIERS_MAX);
        submit(MEMBERS, member -> event(Op.LINK, oneOfEach(member)));
    }

    private void linkChains(int profiles) {
        submit(profiles * (MEMBERS - 1), i -> {
            int profile = i % profiles;
            return event(Op.LINK, List.of(member(profile, i / profiles), member(profile, i / profiles + 1)));
        });
    }

    private void submit(int count, IntFunction<Event> event) {
        tenant.submit(
                List.of(EventBatch.of(IntStream.range(0, count).mapToObj(event).toList())));
    }

    private static EventBatch unlinkOfAll() {
        return EventBatch.of(List.of(new Event(Op.UNLINK, "u", 2, oneOfEach(0))));
    }

    private static List<Identifier> oneOfEach(int member) {
        return IntStream.range(0, Event.IDENTIFIERS_MAX)
                .mapToObj(profile -> member(profile, member))
                .toList();
    }

    private static Identifier member(int profile, int member) {
        return Identifier.of("cookie:" + profile + "/" + member + "/long.value".repeat(44));
    }

    private static Identifier hashInOneSlot(int number) {
        return LocalTenant.identifier("email_sha256:0800%060x".formatted(number));
    }

    private static Event event(Op op, List<Identifier> identifiers) {
        return new Event(op, null, 1, identifiers);
    }
}
