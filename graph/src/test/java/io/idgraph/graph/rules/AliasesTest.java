package io.idgraph.graph.rules;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Households;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeded logs whose events also name aliases. The scenarios have the single cases. */
class AliasesTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    private static final Set<String> ALIASES = Set.of("legacy", "crm");

    private Random random;

    @Test
    void householdsGiveWhatTheModelGives() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS * 10; seed++) {
            ModelComparison comparison = start(seed);
            Households households = new Households(seed, false);
            comparison.setPolicy(roomy(households.anyPolicy()).withAliasTypes(ALIASES));
            List<Event> log = new ArrayList<>();
            for (int step = 0; step < 100; step++) {
                log.add(withAliases(next(households, comparison, step)));
                comparison.apply(List.of(log.getLast()));
                comparison.repair();
                redeliver(log, comparison);
                comparison.compareReads(households.identifier(), anyAlias());
                if (random.nextInt(30) == 0) {
                    comparison.compareState();
                    comparison.restart();
                }
            }
            finish(comparison, seen);
        }
        assertThat(seen).contains("ALIAS_TAKEN", "ALIASES_ALONE", "EXPIRED", "ERASED", "SPLIT");
    }

    @Test
    void tinyWorldsGiveWhatTheModelGives() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            ModelComparison comparison = start(seed);
            TinyWorld world = new TinyWorld(seed, 0, 6 + random.nextInt(30));
            for (int batch = 0; batch < 40; batch++) {
                Policy policy = random.nextBoolean() ? TinyWorld.POLICY : Policy.cappedAt(1 + random.nextInt(30));
                comparison.setPolicy(policy.withAliasTypes(ALIASES));
                comparison.apply(world.next(1 + random.nextInt(30)).stream()
                        .map(event -> event.ts() == Event.NO_TS
                                ? new Event(event.op(), event.id(), 0, event.identifiers())
                                : event)
                        .map(this::withAliases)
                        .toList());
            }
            finish(comparison, seen);
        }
        assertThat(seen).contains("ALIAS_TAKEN", "PROFILE_SIZE", "TWINS");
    }

    @Test
    void aRefusedLinkOfAnErasedAliasAloneKeepsNoOtherLinkOfItsTimeOut() {
        ModelComparison comparison = start(1);
        comparison.setPolicy(Policy.cappedAt(100).withAliasTypes(ALIASES));
        var alone = new Event(Op.LINK, "alone", 5_000, List.of("crm:old"));

        comparison.apply(List.of(
                new Event(Op.LINK, "first", 1_000, List.of("login:ann", "crm:old")),
                alone,
                new Event(Op.ERASE, "erase", 2_000, List.of("crm:old")),
                alone,
                new Event(Op.LINK, "new", 5_000, List.of("login:bob", "crm:old"))));

        comparison.compareState();
    }

    @Test
    void norDoesOneFromAVeryFastClock() {
        var tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.withAliasTypes(List.of("crm")));
        tenant.apply(
                LocalTenant.link(1_000, "login:ann", "crm:old"),
                LocalTenant.event(io.idgraph.graph.event.Op.ERASE, "erase", 2_000, "crm:old"),
                LocalTenant.untimed(5_000, "crm:old"),
                LocalTenant.link(5_000, "login:bob", "crm:old"));

        assertThat(tenant.resolve("login:bob").size()).isEqualTo(2);
    }

    /** Only an identifier that could have been the anchor takes the alias with it. */
    @ParameterizedTest
    @CsvSource({"cookie:erased, 2", "card:erased, 1"})
    void concealingAnErasedValueChangesNoAliasesFate(String erased, int size) {
        var tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.withAliasTypes(List.of("crm")));
        tenant.apply(LocalTenant.event(io.idgraph.graph.event.Op.ERASE, "erase", 2_000, erased));
        String email = "email:ann@example.com";

        tenant.apply(ResentValues.conceal(
                tenant.home, EventBatch.of(List.of(LocalTenant.link(1_000, email, erased, "crm:old")))));

        assertThat(tenant.resolve(email).size()).isEqualTo(size);
    }

    @Test
    void theyChangeNoGroupOfTheOtherIdentifiers() {
        for (int seed = 0; seed < SEEDS * 10; seed++) {
            ModelComparison plain = start(seed);
            ModelComparison aliased = start(seed);
            Households households = new Households(seed, false);
            Policy policy = roomy(households.anyPolicy());
            var dice = new Random(seed);
            List<Event> log = new ArrayList<>();
            plain.setPolicy(policy);
            aliased.setPolicy(policy.withAliasTypes(Set.of("legacy")));
            for (int step = 0; step < 100; step++) {
                random.setSeed(dice.nextLong());
                Event event = next(households, plain, step);
                apply(event, plain);
                // A copy of an event must stay one, and an erasure of an alias would take its whole profile.
                random.setSeed(Objects.hash(event.id(), event.identifiers(), seed));
                log.add(event.op() == Op.LINK || event.op() == Op.UNLINK ? withAliases(event) : event);
                apply(log.getLast(), aliased);
                plain.repair();
                log.addAll(aliased.repair());

                assertThat(groupsOf(aliased)).as("seed %d, %s", seed, log).isEqualTo(groupsOf(plain));
            }
            plain.close();
            aliased.close();
        }
    }

    private void redeliver(List<Event> log, ModelComparison comparison) {
        Event event = log.get(random.nextInt(log.size()));
        if (event.op() != Op.EXPIRE) {
            int held = comparison.model.heldCount();
            comparison.apply(List.of(event));
            assertThat(comparison.model.lastChanges())
                    .as("%s again after %s", event, log)
                    .isEmpty();
            assertThat(comparison.model.heldCount())
                    .as("%s again after %s", event, log)
                    .isEqualTo(held);
        }
    }

    /** A sweep names the held partners that it finds, which include aliases. */
    private static void apply(Event event, ModelComparison comparison) {
        comparison.apply(List.of(event));
        for (String left :
                event.op() == Op.EXPIRE ? new TreeSet<>(comparison.model.dueUnder(event)) : Set.<String>of()) {
            Event rest = event.with(event.id(), List.of(left));
            while (!comparison.model.dueUnder(rest).isEmpty()) {
                comparison.apply(List.of(comparison.model.withHeldPartners(rest)));
            }
        }
    }

    private static Set<List<String>> groupsOf(ModelComparison comparison) {
        return comparison.tenant.export().stream()
                .map(profile -> profile.members().stream()
                        .map(Identifier::toString)
                        .filter(text -> !text.startsWith("legacy:"))
                        .sorted()
                        .toList())
                .filter(members -> !members.isEmpty())
                .collect(toSet());
    }

    private Event next(Households households, ModelComparison comparison, int step) {
        return switch (step < 8 ? 9 : random.nextInt(20)) {
            case 0 -> households.nextErasure();
            case 1 -> comparison.model.withHeldPartners(households.nextExpiry());
            default -> households.next();
        };
    }

    private Event withAliases(Event event) {
        List<String> identifiers = new ArrayList<>(event.identifiers());
        while (identifiers.size() < 16 && random.nextInt(event.op() == Op.LINK ? 2 : 4) == 0) {
            identifiers.add(anyAlias());
        }
        return event.with(event.id(), identifiers);
    }

    private String anyAlias() {
        return "legacy:a" + random.nextInt(6);
    }

    /** The model knows nothing of hubs by their number of partners. */
    private static Policy roomy(Policy policy) {
        return policy.maxProfileSize() < Policy.DEFAULT.maxProfileSize() ? Policy.DEFAULT : policy;
    }

    private ModelComparison start(int seed) {
        random = new Random(seed);
        var comparison = new ModelComparison(
                seed % 3 == 1 ? Keys.colliding(seed, 4) : new Keys(seed), new Memory(), new Random(seed));
        if (seed % 4 == 3) {
            comparison.moveGiantLine(1 + seed % 3);
        }
        return comparison;
    }

    private static void finish(ModelComparison comparison, Set<String> seen) {
        comparison.compareState();
        comparison.close();
        seen.addAll(comparison.seen.keySet());
    }
}
