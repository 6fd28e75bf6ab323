package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.policy.Policy;
import io.idgraph.testkit.model.Identifiers;
import java.util.List;
import org.junit.jupiter.api.Test;

class AskerTest {
    private static final long NOW = 1_767_225_600_000L;

    @Test
    void itKeepsTheOrderAndFirstSpellingOfEachValidIdentifier() {
        String hash = Identifiers.hashed("email:ada@x.io");
        String link =
                "[{'ts':%d,'identifiers':['cookie:z','email:nonsense','%s','cookie:z','EMAIL:Ada@X.io','login:b']}]"
                        .formatted(NOW, hash);

        Submission parsed = parser(link).nativeEvents(true);

        Event saved = parsed.batch().events().getFirst();
        assertThat(parsed.askers().getFirst().named())
                .map(named -> named.asSent() + " is " + saved.identifiers().get(named.place()))
                .containsExactly("cookie:z is cookie:z", hash + " is email:ada@x.io", "login:b is login:b");
    }

    @Test
    void eachEventOfASegmentBatchHasItsOwn() {
        String events = """
                [{'type':'track','timestamp':'2026-01-01T00:00:00Z','anonymousId':'tab','userId':'bob'},
                 {'type':'identify','timestamp':'2026-01-01T00:00:00Z','anonymousId':'tab','traits':{'email':'Ada@x.io'}},
                 {'type':'page','timestamp':'2026-01-01T00:00:00Z','anonymousId':'tab'}]""";

        assertThat(parser(events).segmentEvents().askers())
                .map(link ->
                        link.named().stream().map(Asker.Named::asSent).sorted().toList())
                .containsExactly(
                        List.of("cookie:tab", "login:bob"),
                        List.of("cookie:tab", "email:Ada@x.io"),
                        List.of("cookie:tab"));
    }

    @Test
    void onlyALinkAtLevel4AsksTheRules() {
        String events =
                "[{'ts':%d,'identifiers':['login:a']}, {'op':'block','id':'b','ts':%<d,'identifiers':['login:a']}]"
                        .formatted(NOW);

        assertThat(List.of(Levels.THIRD, Levels.FOURTH))
                .flatMap(level -> parser(events)
                        .atLevel(level)
                        .nativeEvents(false)
                        .batch()
                        .events())
                .map(Event::flags)
                .containsExactly(Flags.NONE, Flags.NONE, Flags.ASKS_FOR_STAMP, Flags.NONE);
    }

    private static EventParser parser(String events) {
        byte[] body = events.replace('\'', '"').getBytes(UTF_8);
        return new EventParser(body, body.length, Policy.DEFAULT.spelling(), NOW).askingForStamps(true);
    }
}
