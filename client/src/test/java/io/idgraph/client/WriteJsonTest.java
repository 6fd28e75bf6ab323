package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short ways for usual events and results give just what data binding gives. */
class WriteJsonTest {
    private record Answer(List<Result> results) {}

    @ParameterizedTest
    @ValueSource(strings = {"login:a/b", "a\"b", "a\\b", "a\nb", "é", "\u007f", "\ud800", ""})
    void forEvents(String text) {
        for (Event event : List.of(
                Event.link(-1, text),
                Event.link(0, "cookie:c", text).asConfirmed(),
                new Event("link", text, null, List.of("login:a"), false),
                Event.link(1),
                Event.link(1, text).onlyNamed(),
                Event.unlink("u", text, "cookie:c"))) {
            assertThat(EventJson.of(event)).asString(UTF_8).isEqualTo(new String(Json.write(event), UTF_8));
        }
    }

    @Test
    void forResults() {
        byte[] answer = """
                {"later":{"results":[1]},"results":[{"status":"applied","position":7}, {"position":8,"status":"saved"},
                {"status":"held","position":9,"held":[{"pair":["é:1","b:2"],"reason":"shared"}]},
                {"status":"retry","reason":"overloaded"},{"status":"novel","position":10}],"retry":1}""".getBytes(UTF_8);

        assertThat(ResultsJson.read(answer))
                .hasSize(5)
                .isEqualTo(Json.read(answer, Answer.class).results());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "<html>",
                "{\"results\":[{\"status\":\"applied\"",
                "{\"results\":[null]}",
                "{\"results\":[]"
            })
    void anythingElseIsUnreadable(String answer) {
        assertThatThrownBy(() -> ResultsJson.read(answer.getBytes(UTF_8))).isInstanceOf(IdgraphException.class);
    }
}
