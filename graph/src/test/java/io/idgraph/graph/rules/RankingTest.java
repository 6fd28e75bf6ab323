package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Ranking;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankingTest {
    @ParameterizedTest
    @CsvSource({
        "phone device cookie, login email card phone cookie legacy",
        "phone device cookie, login email_sha256 card phone_sha256 idfa legacy",
        "phone device cookie address, email card phone address device",
        "login email, login card email device"
    })
    void whatPeopleShareComesAfterWhatTheyDoNot(String weakTypes, String strongestFirst) {
        var ranking = new Ranking(List.of(weakTypes.split(" ")), List.of("legacy"), true);
        List<Identifier> expected = Arrays.stream(strongestFirst.split(" "))
                .map(type -> Identifier.of(type + ":" + "ab".repeat(32)))
                .toList();

        assertThat(expected.reversed().stream().sorted(ranking)).containsExactlyElementsOf(expected);
    }
}
