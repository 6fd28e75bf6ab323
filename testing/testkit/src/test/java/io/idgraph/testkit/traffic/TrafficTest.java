package io.idgraph.testkit.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.Profile;
import io.idgraph.testkit.model.Status;
import io.idgraph.testkit.model.WeakJoins;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrafficTest {
    private static final int PEOPLE = 10_000;

    private final Population population = new Population(1, "t", 1, PEOPLE);
    private final Tenant tenant = population.tenants().getFirst();
    private final Model model = new Model();
    private long position;

    private static List<Event> events(Traffic traffic, long batches) {
        return LongStream.range(0, batches)
                .mapToObj(traffic::batch)
                .flatMap(batch -> Answers.events(batch.events()).stream())
                .toList();
    }

    private List<Event> backfill() {
        var backfill = new Backfill(population, 100);
        List<Event> events = events(backfill, backfill.size());
        events.forEach(event -> model.apply(++position, event));
        return events;
    }

    @Test
    void aBackfillBringsFiveIdentifiersAPersonAndRepeatsNothing() {
        model.apply(++position, Policy.DEFAULT.withWeakJoins(WeakJoins.FIRST));
        List<Event> events = backfill();
        assertThat(new HashSet<>(events.stream().map(Event::identifiers).toList()))
                .hasSameSizeAs(events);
        assertThat(events.size() / (double) PEOPLE).isBetween(Person.MEAN_VISITS - 0.1, Person.MEAN_VISITS + 0.1);
        assertThat(model.identifierCount() / (double) PEOPLE).isBetween(4.9, 5.2);
        assertThat(model.heldPairs().values()).contains(HoldReason.TYPE_LIMIT, HoldReason.SHARED);

        Accuracy accuracy = Accuracy.of(
                tenant, model.profiles().stream().map(Profile::members).toList());
        assertThat(accuracy.people()).isEqualTo(PEOPLE);
        assertThat(accuracy.wronglyMerged()).isBetween(1L, PEOPLE / 100L);
        assertThat(accuracy.split()).isPositive();
    }

    @Test
    void withoutIntroductionsItMergesNobody() {
        backfill();

        Accuracy accuracy = Accuracy.of(
                tenant, model.profiles().stream().map(Profile::members).toList());
        assertThat(accuracy.wronglyMerged()).isZero();
    }

    @Test
    void aBackfillByPersonHasTheSameEvents() {
        var byPerson = new Backfill(population, 100, Backfill.Order.BY_PERSON);
        List<Event> sorted = events(byPerson, byPerson.size());
        List<Event> scattered = backfill();
        assertThat(sorted).hasSameSizeAs(scattered).isNotEqualTo(scattered);
        assertThat(new HashSet<>(sorted)).isEqualTo(new HashSet<>(scattered));
    }

    @Test
    void liveTrafficIsNineTenthsRepeats() {
        backfill();
        int known = model.identifierCount();
        var live = new LiveTraffic(population, 500, 0, 0);
        List<Event> events = events(live, 60);
        events.forEach(event -> model.apply(++position, event));
        assertThat((model.identifierCount() - known) / (double) events.size()).isBetween(0.09, 0.11);
        assertThat(1 - new HashSet<>(events).size() / (double) events.size()).isBetween(0.01, 0.03);
        assertThat(events).anyMatch(event -> event.op() == Op.UNLINK);
        assertThat(live.batch(0).lookups()).hasSize(66).allMatch(identifier -> model.resolve(identifier) != null);
    }

    @Test
    void aBatchDependsOnlyOnSeedRoundAndNumber() {
        byte[] events = new LiveTraffic(population, 50, 0, 0).batch(7).events();
        assertThat(new LiveTraffic(new Population(1, "t", 1, PEOPLE), 50, 0, 0)
                        .batch(7)
                        .events())
                .isEqualTo(events);
        assertThat(new LiveTraffic(new Population(2, "t", 1, PEOPLE), 50, 0, 0)
                        .batch(7)
                        .events())
                .isNotEqualTo(events);
        assertThat(new LiveTraffic(population, 50, 1, 0).batch(7).events()).isNotEqualTo(events);
    }

    @Test
    void atFullSizeEveryIdentifierStillTellsItsPerson() {
        Tenant largest = new Population(1, "t", 2400, 600_000_000).tenants().getFirst();
        assertThat(largest.people()).isBetween(85_000_000, 95_000_000);
        int last = largest.people() - 1;
        for (int slot = 0; slot <= Person.SLOTS; slot++) {
            assertThat(largest.personOf(largest.identifier(last, slot)))
                    .isEqualTo(slot == Person.TABLET ? Tenant.SHARED : last);
        }
    }

    @Test
    void theTinyWorldKeepsProducingEveryStatus() {
        model.apply(++position, TinyWorld.POLICY);
        var outcomes = new ArrayList<Outcome>();
        for (Event event : new TinyWorld(1, 0, 24).next(20_000)) {
            outcomes.add(model.apply(++position, event));
        }
        List<Outcome> late = outcomes.subList(15_000, 20_000);
        assertThat(late)
                .extracting(Outcome::status)
                .contains(Status.APPLIED, Status.HELD, Status.STALE, Status.DUPLICATE);
        assertThat(late).anyMatch(Outcome::stillConnected);
        assertThat(late)
                .flatExtracting(outcome -> outcome.held().values())
                .contains(HoldReason.BLOCKED, HoldReason.PROFILE_SIZE, HoldReason.TYPE_LIMIT, HoldReason.SHARED);
    }

    @Test
    void recordedLinesAreGatheredByTenant() throws IOException {
        String link = "{\"tenant\":\"%s\",\"op\":\"link\",\"ts\":1,\"identifiers\":[\"cookie:c\"]}";
        String lookup = "{\"tenant\":\"b\",\"op\":\"lookup\",\"identifier\":\"cookie:c\"}";
        var traffic = RecordedTraffic.parse(
                        List.of(link.formatted("a"), link.formatted("b"), lookup, link.formatted("b")), 2)
                .withTenantPrefix("x");
        assertThat(traffic.tenants()).containsExactly("xb", "xa");
        assertThat(Answers.events(traffic.batch(0).events()))
                .containsExactly(Event.link(1, "cookie:c"), Event.link(1, "cookie:c"));
        assertThat(traffic.batch(0).lookups()).containsExactly("cookie:c");
    }

    @Test
    void peopleBeyondTheLargestSizeGoToSmallerTenants() {
        var sizes = new Population(1, "t", 2400, 600_000_000, 8_000_000)
                .tenants().stream().mapToLong(Tenant::people).summaryStatistics();

        assertThat(sizes.getMax()).isEqualTo(8_000_000);
        assertThat(sizes.getSum()).isBetween(599_990_000L, 600_010_000L);
    }
}
