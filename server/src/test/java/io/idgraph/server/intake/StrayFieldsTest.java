package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normalisation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields that name another tenant, have another name than the usual one, or wrap the event. */
class StrayFieldsTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final String LINK = "'ts':1,'identifiers':['login:u'],'userId':'u'";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'tenant':'bank'",
                "'tenant':'shop','tenant':'shops'",
                "'tenant':12",
                "'Tenant':'bank'",
                "'tenant':['shop']"
            })
    void anEventOfAnotherTenantIsRefused(String field) {
        String event = "{" + LINK + "," + field + "}";

        assertThat(List.of(parser(event).nativeEvents(false), parser(event).segmentEvents()))
                .allSatisfy(parsed -> assertRefused(parsed, RefusalReason.OTHER_TENANT));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"'tenant':'shop'", "'tenant':null", "'tenant':''", "'properties':{'tenant':'bank'}", "'data':{}"
            })
    void butNotOneThatNamesItsOwnOrNone(String field) {
        String event = "{" + LINK + "," + field + "}";

        assertThat(List.of(parser(event).nativeEvents(false), parser(event).segmentEvents()))
                .allSatisfy(parsed -> assertThat(parsed.remarks()).isEmpty());
    }

    @Test
    void soIsEachEventOfAnotherTenantsBatch() {
        assertThat(batch("{'batch':[{'userId':'a'},{'userId':'b'}],'tenant':'bank'}")
                        .remarks())
                .map(Remark::refusal)
                .containsExactly(RefusalReason.OTHER_TENANT, RefusalReason.OTHER_TENANT);
    }

    @Test
    void anUnlinkWithACapitalisedOpIsNoLink() {
        assertRefused(parser("{'Op':'unlink','id':'x'," + LINK + "}").nativeEvents(false), RefusalReason.UNKNOWN_OP);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'schema':{},'payload':{%s}}",
                "{'before':null,'after':{%s},'op':'c'}",
                "{'detail-type':'t','detail':{%s}}",
                "{'operationType':'insert','fullDocument':{%s}}",
                "{'records':[{'value':{%s}}]}",
                "{'specversion':'1.0','type':'t','data':{%s}}"
            })
    void anEnvelopeIsNamed(String envelope) {
        String event = envelope.formatted(LINK);

        assertRefused(parser(event).nativeEvents(false), RefusalReason.IN_ENVELOPE);
        assertRefused(parser(event).segmentEvents(), RefusalReason.IN_ENVELOPE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'traits':{'EMAIL':'a@x.org'}                    | email:a@x.org
            'traits':{'$email':'a@x.org'}                   | email:a@x.org
            'Traits':{'email_address':'a@x.org'}            | email:a@x.org
            'context':{'traits':{'Phone':'+14155550141'}}   | phone:+14155550141
            'traits':{'phoneNumber':'+14155550141'}         | phone:+14155550141
            'user_id':17                                    | login:17
            'Context':{'Device':{'ID':'d1'}}                | device:d1
            """)
    void anotherNameIsReadOnlyInEventsThatNoEarlierReleaseTook(String field, String identifier) {
        String event = "{'type':'identify','anonymousId':'c1','timestamp':" + NOW + "," + field + "}";
        long longAgo = NOW - Duration.ofDays(31).toMillis();

        for (Upgrades upgrades : List.of(Upgrades.NONE, new Upgrades(0, longAgo, longAgo, longAgo))) {
            Submission read = parser(event, upgrades).segmentEvents();
            assertThat(identifiersOf(read)).isEqualTo("[" + identifier + ", cookie:c1]");
            assertThat(read.remarks()).isEmpty();
        }
        for (Submission old : List.of(
                parser(event, new Upgrades(0, NOW, NOW, NOW)).segmentEvents(),
                parser(event.replace("timestamp", "x"), new Upgrades(0, longAgo, longAgo, longAgo))
                        .segmentEvents())) {
            assertThat(identifiersOf(old)).isEqualTo("[cookie:c1]");
            assertThat(old.remarks().getFirst().ignored())
                    .containsExactly(new Remark.Ignored(identifier, Flaw.NOT_READ));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'batch':[{%s,'properties':{'Email':'b@x.org'}}]}                  | email:b@x.org
            {'batch':[{%s,'email':'b@x.org'}]}                                 | email:b@x.org
            {'batch':[{%s,'traits':{'user_id':'v'}}]}                          | login:v
            {'batch':[{%s,'traits':{'work_email':'b@x.org'}}]}                 | email:b@x.org
            {'batch':[{%s,'context':{'traits':{'tel':'+14155550141'}}}]}       | phone:+14155550141
            {'batch':[{%s,'UserID':'v'}]}                                      | login:v
            {'batch':[{%s}],'context':{'traits':{'Email':'b@x.org'}}}          | email:b@x.org
            """)
    void whatIsNeverReadIsListed(String body, String identifier) {
        Submission parsed = batch(body.formatted("'type':'identify','userId':'u'"));

        assertThat(identifiersOf(parsed)).isEqualTo("[login:u]");
        assertThat(parsed.remarks().getFirst().ignored())
                .containsExactly(new Remark.Ignored(identifier, Flaw.NOT_READ));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'Type':'group','Traits':{'Email':'b@x.org'}",
                "'type':'identify','traits':{'user_id':'u','mobile':true,'emails_sent':3}"
            })
    void butNotWhatIsNoLoss(String fields) {
        Submission parsed = parser("{'userId':'u'," + fields + "}").segmentEvents();

        assertThat(identifiersOf(parsed)).isEqualTo("[login:u]");
        assertThat(parsed.remarks()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'batch':[{%s,%s}]}", "{'batch':[{%s}],%s}"})
    void aSendersAddressThatIsNowLeftOutStillMarksAFriends(String body) {
        Submission parsed = batch(body.formatted(
                "'type':'track','userId':'u','properties':{'email':'friend@x.org'}",
                "'context':{'traits':{'email':'deleted@site.invalid'}}"));

        assertThat(identifiersOf(parsed)).isEqualTo("[login:u]");
    }

    private static void assertRefused(Submission parsed, RefusalReason reason) {
        assertThat(parsed.batch().count()).isZero();
        assertThat(parsed.remarks()).map(Remark::refusal).containsExactly(reason);
    }

    private static String identifiersOf(Submission parsed) {
        return parsed.batch().events().getFirst().identifiers().toString();
    }

    private static Submission batch(String body) {
        byte[] bytes = body.replace('\'', '"').getBytes(UTF_8);
        return parser(body).segmentBatch(new SegmentEnvelope(bytes, bytes.length));
    }

    private static EventParser parser(String body) {
        return parser(body, Upgrades.NONE);
    }

    private static EventParser parser(String body, Upgrades upgrades) {
        byte[] bytes = body.replace('\'', '"').getBytes(UTF_8);
        return new EventParser(
                bytes, bytes.length, new Recipient("shop", new Normalisation(null, false), upgrades), NOW);
    }
}
