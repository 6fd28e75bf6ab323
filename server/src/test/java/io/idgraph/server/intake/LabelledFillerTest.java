package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normalisation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Everybody who has left a field empty gets the same hash, whatever is written before it. */
class LabelledFillerTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String OF_NOTHING = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sha256=" + OF_NOTHING,
                "SHA-256: " + OF_NOTHING,
                "hashed_" + OF_NOTHING,
                "md5:d41d8cd98f00b204e9800998ecf8427e",
                "{SHA}2jmj7l5rSw0yVb/vlWAYkK/YBwk=",
                "sha256-47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU="
            })
    void isLeftOutOfLinks(String value) {
        assertThat(flaws("link", value)).containsExactly(Flaw.PLACEHOLDER);
        assertThat(flaws("block", value)).isEmpty();
        assertThat(flawsOf(
                        parser("{'anonymousId':'c1','userId':'" + value + "'}").segmentEvents()))
                .containsExactly(Flaw.PLACEHOLDER);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sha256=5f70bf18a086007016e948b04aed3b82103a36bea41755b6cddfaf10ace3c6ef",
                "shannon-" + OF_NOTHING,
                "sha256=",
                "hash_0"
            })
    void butNoValueThatMayBeSomebodys(String value) {
        assertThat(flaws("link", value)).isEmpty();
    }

    private static List<Flaw> flaws(String op, String value) {
        String event = "{'op':'%s','id':'e','ts':%d,'identifiers':['cookie:c1','login:%s']}".formatted(op, NOW, value);
        return flawsOf(parser(event).nativeEvents(false));
    }

    private static EventParser parser(String event) {
        byte[] body = event.replace('\'', '"').getBytes(UTF_8);
        return new EventParser(body, body.length, new Normalisation(null, true), NOW);
    }

    private static List<Flaw> flawsOf(Submission submission) {
        return submission.remarks().stream()
                .flatMap(remark -> remark.ignored().stream())
                .map(Remark.Ignored::flaw)
                .toList();
    }
}
