package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WriterProfilesTest {
    @AutoClose
    private final FakeNode node = new FakeNode();

    private final Map<Integer, Integer> timesSeen = new HashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedLookupIsRepeatedAndTheFirstStatusIsKept(boolean isShared) {
        node.behaviour = call ->
                Reply.ok(call.body().lines().map(this::answer).collect(Collectors.joining(",", "{'results':[", "]}")));
        IdgraphClient client = node.client().build();
        List<CompletableFuture<Result>> results;

        try (var shared = client.writerWithProfiles();
                var own = client.tenant("shop").writerWithProfiles()) {
            Function<byte[], CompletableFuture<Result>> add =
                    isShared ? json -> shared.addJson("shop", json) : own::addJson;
            results = IntStream.rangeClosed(1, 30)
                    .mapToObj(ts -> "{\"x\":{\"op\":\"erase\"},\"op\":\"%s\",\"ts\":%d}"
                            .formatted(ts % 10 == 0 ? "unlink" : "link", ts))
                    .map(json -> add.apply(json.getBytes(UTF_8)))
                    .toList();
        }

        assertThat(node.targets()).allMatch(target -> target.contains("profiles=true"));
        for (int ts = 1; ts <= results.size(); ts++) {
            Result result = results.get(ts - 1).join();
            assertThat(result.status()).isEqualTo(Result.Status.APPLIED);
            assertThat(result.profileId()).isEqualTo(ts % 10 == 0 || ts == 3 ? null : "p" + ts);
        }
    }

    @Test
    void anOlderNodesIdIsNotBelieved() {
        node.behaviour =
                call -> Reply.ok("{'results':[{'status':'held','position':1,'profile_id':'amy','version':1}]}");
        EventWriter writer =
                node.client().retryFor(Duration.ZERO).build().tenant("shop").writerWithProfiles();

        var result = writer.add(Event.link(1, "cookie:tab", "login:bob"));

        assertThatThrownBy(result::join).hasMessageContaining("before 0.6.0");
    }

    @Test
    void aSessionHasSeenTheVersionOfAStampThatIsNewerThanItsLink() {
        node.behaviour = call -> Reply.ok(
                "{'results':[{'status':'applied','position':1,'profile_id':'p','version':7,'profile_of':'login:a'}]}");
        IdgraphClient client = node.client().build();
        Event link = Event.link(1, "login:a");

        client.tenant("sent").sendWithProfiles(List.of(link));
        try (var own = client.tenant("own").writerWithProfiles();
                var shared = client.writerWithProfiles()) {
            own.add(link).join();
            shared.add("shared", link).join();
        }

        assertThat(List.of("sent", "own", "shared"))
                .map(name -> client.tenant(name).position())
                .containsOnly(7L);
    }

    /** Every seventh lookup fails at first, and the third event's person is erased. */
    private synchronized String answer(String event) {
        int ts = Integer.parseInt(event.replaceAll(".*\"ts\":(\\d+).*", "$1"));
        boolean isFirst = timesSeen.merge(ts, 1, Integer::sum) == 1;
        String profile = ts == 3 ? "null,'version':null" : "'p" + ts + "','version':1";
        return "{'status':'%s','position':%d%s}"
                .formatted(
                        isFirst ? "applied" : "duplicate",
                        ts,
                        event.contains("unlink") || (isFirst && ts % 7 == 0)
                                ? ""
                                : ",'profile_of':'login:a','profile_id':" + profile);
    }
}
