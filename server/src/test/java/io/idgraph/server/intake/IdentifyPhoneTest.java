package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.policy.Policy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An {@code identify} that does not have exactly one email. */
class IdentifyPhoneTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String FIELDS = "'userId':'ada','traits':{'phone':'+14155552672'},'timestamp':" + NOW;
    private static final String IDENTIFY = "{'batch':[{'type':'identify',%s}]}";

    @Test
    void itConfirmsThatPhone() {
        assertThat(isConfirmed(IDENTIFY, Upgrades.NONE)).isTrue();
        assertThat(isConfirmed(
                        IDENTIFY,
                        new Upgrades(
                                0,
                                0,
                                NOW - Event.UNSURE_AHEAD_MILLIS_MAX - 1,
                                NOW - Event.UNSURE_AHEAD_MILLIS_MAX - 1)))
                .isTrue();
    }

    @Test
    void butNotIfAnEarlierReleaseMayHaveTakenIt() {
        assertThat(isConfirmed(IDENTIFY, new Upgrades(0, 0, NOW + 1, NOW + 1))).isFalse();
        assertThat(isConfirmed(IDENTIFY, new Upgrades(0, 0, Long.MAX_VALUE, Long.MAX_VALUE)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'batch':[{'type':'track',%s}]}",
                "{'batch':[{'type':'identify',%s,'context':{'traits':{'phone':'+14155552673'}}}]}",
                "{'context':{'traits':{'email':'eve@gmail.com'}},'batch':[{'type':'identify',%s}]}"
            })
    void nothingIsConfirmedThatMayBeSomebodyElses(String batch) {
        assertThat(isConfirmed(batch, Upgrades.NONE)).isFalse();
    }

    @Test
    @ExpectedToFail(value = "a link is confirmed whole or not at all", withExceptions = AssertionError.class)
    void herNewEmailIsConfirmedThoughTheContextHasHerFormerOne() {
        String batch = """
                {'batch':[{'type':'identify','userId':'ada','traits':{'email':'new@gmail.com'},
                  'context':{'traits':{'email':'former@gmail.com'}}}]}""";

        assertThat(isConfirmed(batch, Upgrades.NONE)).isTrue();
    }

    private static boolean isConfirmed(String batch, Upgrades upgrades) {
        byte[] body = batch.formatted(FIELDS).replace('\'', '"').getBytes(UTF_8);
        return new EventParser(body, body.length, new Recipient("t", Policy.DEFAULT.spelling(), upgrades), NOW)
                .segmentBatch(new SegmentEnvelope(body, body.length))
                .batch()
                .events()
                .getFirst()
                .is(Flags.CONFIRMED);
    }
}
