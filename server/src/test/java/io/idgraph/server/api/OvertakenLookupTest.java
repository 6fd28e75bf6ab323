package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.control.api.Levels;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Before level 4 a stamp is looked up, so other requests can come between it and its link. */
@ParameterizedClass
@ValueSource(ints = {1, 3})
class OvertakenLookupTest extends StampFixture {
    private final AtomicInteger feedReads = new AtomicInteger();

    OvertakenLookupTest(int partitions) throws IOException {
        super(partitions);
        node.returns.put("level", Levels.THIRD);
        node.answer("changes", given -> {
            feedReads.incrementAndGet();
            return simulate(() -> service.changes(tenant, (long) given[1], (int) given[2]));
        });
    }

    @Test
    void aHandoverIsFoundBehindSeveralPagesOfOtherChanges() {
        assertNoId(overtaken(link(PHONE, "cookie:c"), () -> {
            for (int request = 0; request < 10; request++) {
                send(IntStream.range(0, 1_000)
                        .mapToObj(_ -> link("cookie:other" + time.get()))
                        .toArray(String[]::new));
            }
            send(op("erase", "cookie:c"), link("login:bob", PHONE));
        }));
        assertThat(feedReads).hasValueGreaterThan(1);
    }

    @Test
    @ExpectedToFail(value = "only the rules of level 4 know who had it", withExceptions = AssertionError.class)
    void aResentLinkOfOnlyHerNumberDoesNotGetItsNextHolder() {
        String hers = link(PHONE);
        send(link("login:ann", PHONE), hers, op("unlink", "login:ann", PHONE), link("login:bob", PHONE));

        assertNoId(overtaken(hers, () -> {}));
    }

    @Test
    void aTypeThatPeopleShareIsNotTheStrongest() {
        changePolicy(new PolicyChange(null, null, List.of("phone", "device", "cookie", "household"), null, null, null));
        node.answer("describe", _ -> simulate(() -> service.describe(tenant)));
        send(link(EMAIL, "household:h"), link("card:bobs", "cookie:b"));

        assertThat(overtaken(link("household:h", "card:bobs"), () -> {})
                        .get("profile_id")
                        .textValue())
                .isEqualTo(profileOf("card:bobs").id())
                .isNotEqualTo(profileOf(EMAIL).id());
    }

    @Test
    void withoutTheChangesOnlyAProfileThatHasNotChangedIsGiven() {
        node.answer("changes", _ -> failedFuture(new ServiceException(Failure.GONE, "purged")));

        JsonNode changed = overtaken(link("login:ann"), () -> send(link("login:ann", "cookie:c")));
        JsonNode unchanged = overtaken(link("login:ann"), () -> send(link("login:bob")));

        assertThat(changed.get("status").textValue()).isEqualTo("applied");
        assertThat(changed.has("profile_id")).as("so a writer sends it again").isFalse();
        assertThat(unchanged.get("profile_id").textValue())
                .isEqualTo(profileOf("login:ann").id());
    }

    /** Judged by the identifier's profile after each event. Joining a profile that has just lost members may cost the ID too. */
    @Test
    void whateverComesBetween() {
        int handovers = 0;
        int grown = 0;
        for (int seed = 0; seed < 150; seed++) {
            var random = new Random(seed);
            List<String> all =
                    List.of("login:a" + seed, "login:b" + seed, "card:k" + seed, "device:d" + seed, "cookie:c" + seed);
            String lead = all.get(2 + random.nextInt(3));
            IntStream.range(0, 3).forEach(_ -> send(link(twoOf(all, random))));
            List<@Nullable ProfileView> states = new ArrayList<>();

            JsonNode result = overtaken(link(lead), () -> {
                states.add(profileOf(lead));
                for (int i = 0; i < 5; i++) {
                    String[] two = twoOf(all, random);
                    send(
                            switch (random.nextInt(6)) {
                                case 0 -> op("erase", two[0]);
                                case 1, 2 -> op("unlink", two);
                                default -> link(two);
                            });
                    states.add(profileOf(lead));
                }
            });

            String given = result.get("profile_id").textValue();
            ProfileView last = states.getLast();
            if (hasChangedHands(states)) {
                handovers++;
                assertThat(given)
                        .as("seed %d", seed)
                        .isIn(null, states.getFirst().id());
            } else if (IntStream.range(1, states.size()).noneMatch(i -> exceeds(states.get(i - 1), states.get(i)))
                    && given != null) {
                grown += last.id().equals(states.getFirst().id()) ? 0 : 1;
                assertThat(given).as("seed %d", seed).isEqualTo(last.id());
            }
        }
        assertThat(List.of(handovers, grown)).allMatch(count -> count >= 10);
    }

    /** Its profile lost members, and it has another ID than before that. */
    private static boolean hasChangedHands(List<@Nullable ProfileView> states) {
        ProfileView last = states.getLast();
        return IntStream.range(1, states.size())
                .filter(i -> exceeds(states.get(i - 1), states.get(i)))
                .anyMatch(
                        i -> last == null || !last.id().equals(states.get(i - 1).id()));
    }

    private static boolean exceeds(@Nullable ProfileView one, @Nullable ProfileView other) {
        return (one == null ? 0 : one.size()) > (other == null ? 0 : other.size());
    }

    private static String[] twoOf(List<String> all, Random random) {
        return random.ints(0, all.size()).distinct().limit(2).mapToObj(all::get).toArray(String[]::new);
    }

    private static void assertNoId(JsonNode result) {
        assertThat(result.get("status").textValue()).isEqualTo("applied");
        assertThat(result.get("profile_id").isNull()).as("%s", result).isTrue();
    }
}
