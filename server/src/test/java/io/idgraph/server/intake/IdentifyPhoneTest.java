package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.policy.Policy;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
                "{'batch':[{'type':'identify',%s,'context':{'externalIds':[{'id':'+14155552673','type':'phone','collection':'users'}]}}]}",
                "{'context':{'traits':{'email':'eve@gmail.com'}},'batch':[{'type':'identify',%s}]}"
            })
    void nothingIsConfirmedThatMayBeSomebodyElses(String batch) {
        assertThat(isConfirmed(batch, Upgrades.NONE)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(
            value = {
                "email, new@gmail.com, former@gmail.com, 'context':{'traits':{'email':'%s'}}",
                "email, new@gmail.com, friend@gmail.com, 'properties':{'email':'%s'}",
                "phone, +14155552672, +14155552673, 'context':{'traits':{'phone':'%s'}}"
            },
            quoteCharacter = '"')
    void herTraitIsConfirmedThoughAnotherFieldDiffers(String type, String hers, String other, String field) {
        String batch = "{'batch':[{'type':'identify','userId':'ada','traits':{'%s':'%s'},%s}]}"
                .formatted(type, hers, field.formatted(other));

        Submission parsed = parse(batch, Upgrades.NONE);

        assertThat(isConfirmed(batch, Upgrades.NONE)).isTrue();
        assertThat(parsed.batch().events().getFirst().identifiers())
                .map(Object::toString)
                .containsExactly("login:ada", type + ":" + hers);
        assertThat(parsed.remarks().getFirst().ignored())
                .containsExactly(new Remark.Ignored(type + ":" + other, Flaw.NOT_READ));
    }

    @Test
    void butItsRedeliveryDoesNotConfirmWhatTheLastReleaseHeld() {
        String batch = """
                {'batch':[{'type':'identify','userId':'ada','traits':{'email':'new@gmail.com'},'timestamp':%d,
                  'context':{'traits':{'email':'former@gmail.com'}}}]}""".formatted(NOW);

        for (long upgradedAt : new long[] {NOW + 1, Long.MAX_VALUE}) {
            Event link = parse(batch, new Upgrades(0, 0, 0, upgradedAt))
                    .batch()
                    .events()
                    .getFirst();

            assertThat(link.is(Flags.CONFIRMED)).isFalse();
            assertThat(link.identifiers()).hasSize(3);
        }
    }

    @Test
    @ExpectedToFail(value = "it may be a redelivery from a fast clock", withExceptions = AssertionError.class)
    void aNewOneIsConfirmedAWeekAfterTheUpgrade() {
        String batch = """
                {'batch':[{'type':'identify','userId':'ada','traits':{'email':'new@gmail.com'},'timestamp':%d,
                  'context':{'traits':{'email':'former@gmail.com'}}}]}""".formatted(NOW);

        assertThat(isConfirmed(
                        batch, new Upgrades(0, 0, 0, NOW - Duration.ofDays(7).toMillis())))
                .isTrue();
    }

    @Test
    void aBrokenTraitNeitherHidesNorConfirmsTheContexts() {
        String batch = """
                {'batch':[{'type':'identify','userId':'ada','traits':{'email':'ada'},
                  'context':{'traits':{'email':'ada@gmail.com'}}}]}""";

        Event link = parse(batch, Upgrades.NONE).batch().events().getFirst();

        assertThat(link.is(Flags.CONFIRMED)).isFalse();
        assertThat(link.identifiers()).hasToString("[login:ada, email:ada@gmail.com]");
    }

    private static boolean isConfirmed(String batch, Upgrades upgrades) {
        return parse(batch, upgrades).batch().events().getFirst().is(Flags.CONFIRMED);
    }

    private static Submission parse(String batch, Upgrades upgrades) {
        byte[] body = batch.formatted(FIELDS).replace('\'', '"').getBytes(UTF_8);
        return new EventParser(body, body.length, new Recipient("t", Policy.DEFAULT.spelling(), upgrades), NOW)
                .segmentBatch(new SegmentEnvelope(body, body.length));
    }
}
