package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.policy.Policy;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StrongestTest {
    private static final long NOW = 1_767_225_600_000L;

    @ParameterizedTest
    @CsvSource({
        "cookie:tab login:bob, login:bob",
        "crm:7 email:ada@x.io login:bob, login:bob",
        "phone:+14155552671 EMAIL:Ada@X.io, EMAIL:Ada@X.io",
        "crm:7 email:ada@x.io, crm:7",
        "email:ada@x.io crm:7, email:ada@x.io",
        "device:d1 phone:+14155552671, phone:+14155552671",
        "cookie:c1 device:d1, cookie:c1",
        "idfa:6d92078a-8246-4ba4-ae5b-76104861e7dc phone:+14155552671, phone:+14155552671",
        "email:nonsense email:none@none.com cookie:c1, cookie:c1"
    })
    void aLinkIsLookedUpByItsBestOwnerAsSpelled(String identifiers, String strongest) {
        String list = Arrays.stream(identifiers.split(" ")).collect(Collectors.joining("','", "['", "']"));

        assertThat(parser("[{'ts':%d,'identifiers':%s}]".formatted(NOW, list))
                        .nativeEvents(true)
                        .leads())
                .map(Submission.Lead::asSent)
                .containsExactly(strongest);
    }

    @Test
    void eachEventOfASegmentBatchHasItsOwn() {
        String events = """
                [{'type':'track','timestamp':'2026-01-01T00:00:00Z','anonymousId':'tab','userId':'bob'},
                 {'type':'identify','timestamp':'2026-01-01T00:00:00Z','anonymousId':'tab','traits':{'email':'Ada@x.io'}},
                 {'type':'page','timestamp':'2026-01-01T00:00:00Z','anonymousId':'tab'}]""";

        assertThat(parser(events).segmentEvents().leads())
                .map(Submission.Lead::asSent)
                .containsExactly("login:bob", "email:Ada@x.io", "cookie:tab");
    }

    private static EventParser parser(String events) {
        byte[] body = events.replace('\'', '"').getBytes(UTF_8);
        return new EventParser(body, body.length, Policy.DEFAULT.spelling(), NOW).notingLeads(true);
    }
}
