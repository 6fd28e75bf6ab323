package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.flagged;
import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.HeldPair;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What earlier editions stored, under the fourth. */
class FourthEditionUpgradeTest extends BlockStory {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);
    private static final long UPGRADE = 1_800_000_000_000L;

    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND", "THIRD"})
    void neitherTheUpgradeNorOldEventsChangeAnything(Edition edition) {
        for (int seed = 0; seed < SEEDS; seed++) {
            List<Event> events = playOldLog(edition, seed);
            List<Object> before = answers();

            upgrade();
            assertThat(answers()).as("seed %d", seed).isEqualTo(before);
            Collections.shuffle(events, new Random(seed));
            for (Event event : events) {
                assertThat(tenant.apply(event).changes())
                        .as("%s in seed %d", event, seed)
                        .isEmpty();
            }

            assertThat(tenant.repair()).isEmpty();
            assertThat(answers()).as("seed %d", seed).isEqualTo(before);
            tenant.close();
        }
    }

    /** Once every pair is retracted, whatever a member still counts or lists was miscounted. */
    @ParameterizedTest
    @EnumSource(names = {"FIRST", "SECOND", "THIRD"})
    void oldAndNewHoldsStayListedAndCounted(Edition edition) {
        for (int seed = 0; seed < SEEDS; seed++) {
            playOldLog(edition, seed);
            upgrade();
            OldLogs later = new OldLogs(-seed, tenant.home.policy().hashedEmails());
            for (int i = 0; i < 300; i++) {
                Event event = later.next();
                tenant.apply(new Event(
                        event.op(),
                        "later" + i,
                        event.ts() + seed % 3 * TimeUnit.DAYS.toMillis(10),
                        event.identifiers(),
                        event.flags()));
                tenant.repair();
            }

            List<HeldPair> held = tenant.held(null, 1000);
            assertThat(held).hasSize((int) tenant.home.counts().held());
            List<Identifier> members = tenant.export().stream()
                    .flatMap(profile -> profile.members().stream())
                    .toList();
            for (Identifier member : members) {
                assertThat(tenant.held(member, 7))
                        .containsExactlyInAnyOrderElementsOf(held.stream()
                                .filter(pair ->
                                        pair.a().equals(member) || pair.b().equals(member))
                                .toList());
            }
            held.forEach(pair -> tenant.apply(new Event(Op.UNLINK, "end", 1, List.of(pair.a(), pair.b()))));
            assertThat(tenant.slice.size(Table.HELD)).isZero();
            for (Identifier member : members) {
                Partners partners = tenant.partners(member);
                assertThat(Stream.of(Partners.Count.values()).skip(1).map(partners::get))
                        .as("%s in seed %d", member, seed)
                        .containsOnly(0L);
            }
            tenant.close();
        }
    }

    @Test
    void anOldIdStaysAndFollowsTheLoginFromNowOn() {
        underThirdEdition(link(1, EMAIL), link(2, LOGIN, EMAIL));
        String id = tenant.resolve(EMAIL).id();

        upgrade();
        tenant.apply(link(3, LOGIN, TABLET));
        assertThat(tenant.resolve(EMAIL).id()).isEqualTo(id);
        send(Op.UNLINK, LOGIN, EMAIL);

        assertThat(tenant.resolve(LOGIN).id()).isEqualTo(id);
        assertThat(tenant.read(reads -> reads.profile(id, true)).profile()).isEqualTo(tenant.resolve(LOGIN));
    }

    @Test
    void anOldLinkThroughABrowserIsNeverParted() {
        underThirdEdition(link(1, LOGIN, TABLET), link(2, EMAIL, TABLET), link(3, PHONE, TABLET));

        upgrade();
        tenant.apply(link(4, "login:bob", TABLET));

        assertThat(tenant.repair()).isEmpty();
        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
    }

    @Test
    void butABlockCutsItAndTheUnblockRestoresIt() {
        underThirdEdition(link(1, LOGIN, TABLET), link(2, EMAIL, TABLET), link(3, PHONE, TABLET));

        upgrade();
        send(Op.BLOCK, TABLET);
        tenant.repair();
        send(Op.UNBLOCK, TABLET);
        tenant.repair();

        assertThat(tenant.resolve(LOGIN).size()).isEqualTo(4);
    }

    @Test
    void aBrowserThatTwoLoginsUsedBeforeIntroducesNobody() {
        underThirdEdition(link(1, LOGIN, TABLET), link(2, "login:bob", TABLET));

        upgrade();

        assertThat(tenant.status(link(3, EMAIL, TABLET))).isEqualTo(Status.HELD);
    }

    @Test
    void anOldGiftStaysInDoubtUntilItIsConfirmed() {
        underThirdEdition(link(1, LOGIN, EMAIL), link(2, LOGIN, FRIEND));

        upgrade();
        send(Op.UNLINK, LOGIN, EMAIL);
        tenant.repair();

        assertThat(tenant.together(LOGIN, FRIEND)).isFalse();
        assertThat(tenant.status(flagged(Flags.CONFIRMED, 2, LOGIN, FRIEND))).isEqualTo(Status.APPLIED);
    }

    @Test
    void anUnblockFindsThePartnersOfAListThatWasDropped() {
        underThirdEdition(event(Op.BLOCK, "b", 0, TABLET));
        IntStream.range(0, 900).forEach(i -> tenant.apply(link(1, TABLET, "cookie:~visitor-number-" + i)));

        upgrade();
        IntStream.range(0, 90).forEach(i -> tenant.apply(link(1, TABLET, "cookie:~later-visitor-" + i)));
        assertThat(tenant.partners(Identifier.of(TABLET)).get(Partners.Count.UNLISTED))
                .isEqualTo(900);
        assertThat(tenant.held(Identifier.of(TABLET), 100)).hasSize(990).doesNotHaveDuplicates();
        send(Op.UNBLOCK, TABLET);
        tenant.repair();

        assertThat(tenant.resolve(TABLET).size()).isEqualTo(991);
    }

    /** Thousands of long names overflow the old queue, and call for a sweep. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4000})
    void splitsThatRepairStillOwedAreRepaired(int people) {
        tenant.home.changePolicy(LocalTenant.maxProfileSize(10_000).underThirdEdition());
        IntFunction<String> cookie = person -> "cookie:" + "~".repeat(400) + person;
        IntStream.range(0, people)
                .forEach(i -> tenant.apply(link(1, TABLET, cookie.apply(i)), link(2, "login:" + i, cookie.apply(i))));
        send(Op.BLOCK, TABLET);

        upgrade();
        tenant = tenant.restoredCopy();
        tenant.repair();

        assertThat(IntStream.range(0, people)).allMatch(i -> tenant.together("login:" + i, cookie.apply(i)));
    }

    /** Without automatic repair, since what it still owed would change profiles after any upgrade. */
    private List<Event> playOldLog(Edition edition, int seed) {
        tenant = new LocalTenant();
        boolean hashed = edition != Edition.FIRST && seed % 4 > 0;
        PolicyChange policy = new PolicyChange(null, null, null, false, null, null).withEmails(seed % 5 > 0, hashed);
        tenant.home.changePolicy(
                switch (edition) {
                    case FIRST -> policy.underFirstEdition();
                    case SECOND -> policy.underSecondEdition();
                    default -> policy.underThirdEdition();
                });
        if (seed % 2 == 0) {
            tenant.home.giantLine().moveTo(2);
        }
        List<Event> events = Stream.generate(new OldLogs(seed, hashed)::next)
                .limit(300)
                .collect(Collectors.toCollection(ArrayList::new));
        tenant.apply(EventBatch.of(events));
        return events;
    }

    private void underThirdEdition(Event... events) {
        tenant.home.changePolicy(PolicyChange.NONE.underThirdEdition());
        tenant.apply(events);
    }

    private void upgrade() {
        assertThat(tenant.home.changePolicy(PolicyChange.upgrade(UPGRADE))).isTrue();
        tenant.home.changePolicy(new PolicyChange(null, null, null, true, null, null));
    }

    /** The profiles, the held pairs, and where each ID ever given leads. */
    private List<Object> answers() {
        ProfileIds ids = new ProfileIds(tenant.keys);
        return List.of(
                tenant.export().stream()
                        .sorted(Comparator.comparing(ProfileView::id))
                        .toList(),
                tenant.held(null, 1000),
                LongStream.rangeClosed(1, tenant.home.lastId())
                        .mapToObj(id -> tenant.read(reads -> reads.profile(ids.text(id), false))
                                .profile())
                        .toList());
    }
}
