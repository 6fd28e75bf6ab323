package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Normalisation;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFormatTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "userId":12345678901234567890                                     | login:12345678901234567890
            "type":"identify","userId":null,"traits":{"email":"A@b.c","phone":"(415) 555-2671"} | email:a@b.c, phone:+14155552671
            "userId":"","properties":{"email":"a@b.c"}                        | email:a@b.c
            "type":"identify","traits":{"email":"a@b.c"},"context":{"traits":{"email":"a@b.c"}} | email:a@b.c
            "traits":{"email":"info@b.c"},"type":"group","userId":"u"         | login:u
            "traits":{"email":"info@b.c"},"type":" Group","userId":"u"        | login:u
            "type":"Identify","traits":{"phone":"4155552671"},"properties":{"phone":"+14155552671"} | phone:+14155552671
            "type":"alias","previousId":"c","userId":"u"                      | login:u
            "context":{"externalIds":[{"id":"d","type":"ios.id","collection":"users"}]} | device:d
            "properties":{"a":NaN,"b":[Infinity,-Infinity],"c":"\\q\t"},"userId":"u" | login:u
            "context":{"device":{"id":"d","advertisingId":"ad"}}              | device:d
            "context":{"device":{"advertisingId":"ad","adTrackingEnabled":true}} | device:ad
            "properties":{"userId":"other","x":{"email":"a@b.c"}},"userId":"u"   | login:u
            """)
    void mapsIdentifiers(String fields, String expected) {
        Submission parsed = batch("{\"batch\":[{\"anonymousId\":\"c\"," + fields + "}]}");
        assertThat(parsed.remarks()).isEmpty();
        assertThat(only(parsed).identifiers()).hasToString("[" + expected + ", cookie:c]");
    }

    @Test
    void takesExternalIdsOfUsersOnly() {
        Submission parsed = batch("""
                {"batch":[{"context":{"externalIds":[
                  {"id":7,"type":"crm","collection":"users"}, 5,
                  {"id":"acme","type":"company","collection":"accounts"},
                  {"id":"no-collection","type":"crm"},
                  {"id":"u","type":"user_id","collection":"users"},
                  {"id":"x","type":"no good","collection":"users"}]}}]}""");
        assertThat(only(parsed).identifiers()).hasToString("[login:u, crm:7]");
        assertThat(parsed.remarks().getFirst().ignored())
                .containsExactly(
                        new Remark.Ignored("crm:no-collection", Flaw.NOT_READ),
                        new Remark.Ignored("no good:x", Flaw.INVALID_TYPE));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"o%d\"", "%d.5", "\"{{order%d}}\""})
    void listsOnlyTheFirstOfManyValuesThatAreNotReadAndKeepsTheEvent(String id) {
        String context = contextOfOrders(id);
        String event = "\"type\":\"identify\",\"userId\":\"u\",\"traits\":{\"email\":\"a@b.c\"}";

        for (String body : new String[] {"{\"batch\":[{%2$s,%1$s}]}", "{%2$s,\"batch\":[{%1$s}]}"}) {
            Submission parsed = batch(body.formatted(event, context));
            assertThat(only(parsed).identifiers()).hasToString("[login:u, email:a@b.c]");
            assertThat(only(parsed).is(Flags.CONFIRMED)).isTrue();
            assertThat(parsed.remarks().getFirst().ignored()).hasSize(Event.IDENTIFIERS_MAX);
        }
    }

    @Test
    void anEmailPastTheEndOfThatListIsNotConfirmedWithHerOwn() {
        Submission parsed = batch("""
                {"batch":[{"type":"identify","traits":{"email":"a@b.c"},"properties":{"email":"z@b.c"},%s}]}""".formatted(contextOfOrders("%d")));
        assertThat(only(parsed).identifiers()).hasToString("[email:a@b.c]");
        assertThat(only(parsed).is(Flags.CONFIRMED)).isTrue();
    }

    @Test
    void readsAnAliasAsALoginOfTheAnonymousVisitor() {
        assertThat(only(batch("{\"batch\":[{\"type\":\"alias\",\"previousId\":\"p\",\"userId\":\"u\"}]}"))
                        .identifiers())
                .hasToString("[login:u, cookie:p]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "type":"alias","previousId":"old-login"                 | cookie:old-login
            "type":"track","properties":{"phone":"+14155552671"}    | phone:+14155552671
            "traits":{"email":"info@b.c"}                           | email:info@b.c
            "type":"company","traits":{"email":"info@b.c"}          | email:info@b.c
            "type":"track","groupId":7,"traits":{"email":"info@b.c"} | email:info@b.c
            """)
    void reportsWhatMayBeSomebodyElses(String fields, String leftOut) {
        Submission parsed = batch("{\"batch\":[{\"anonymousId\":\"c\"," + fields + "}]}");
        assertThat(only(parsed).identifiers()).hasToString("[cookie:c]");
        assertThat(parsed.remarks().getFirst().ignored()).containsExactly(new Remark.Ignored(leftOut, Flaw.NOT_READ));
    }

    @Test
    void nothingInAnUnreadFieldCostsTheBatchItsEvents() {
        String deep = "[{\"a\":".repeat(5_000) + 1 + "}]".repeat(5_000);
        Submission parsed = batch("{\"batch\":[{\"userId\":\"a\",\"properties\":{\"x\":" + deep
                + "}},{\"userId\":\"b\\q\"},{\"userId\":\"c\",\"anonymousId\":NaN}]}");
        assertThat(parsed.batch().events())
                .map(event -> event.identifiers().toString())
                .containsExactly("[login:a]", "[login:c]");
        assertThat(parsed.remarks()).map(Remark::refusal).containsExactly(RefusalReason.MALFORMED_JSON, null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1970-01-02T10:00:00.123456             | 122400123
            1970-01-02 10:00:00                    | 122400000
            1970-01-02T10:00Z                      | 122400000
            1970-01-02T11:00:00,5+01               | 122400500
            19700102T100000Z                       | 122400000
            1970-01-02 11:00:00 +0100              | 122400000
            1970-01-02 10:00:00 UTC                | 122400000
            1970-01-02T11:00+01:00[Europe/Paris]   | 122400000
            1970-W01-5T10:00:00Z                   | 122400000
            1970-002T10                            | 122400000
            1970-01-02                             | 86400000
            """)
    void readsEveryFormOfIso8601(String time, long expected) {
        assertThat(only(batch("{\"batch\":[{\"userId\":\"u\",\"timestamp\":\"" + time + "\"}]}"))
                        .ts())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "01/02/1970",
                "1970-02-30T10:00",
                "1970-01-02T10:00 CET",
                "1970-01-02T10:00[Europe/Paris]",
                "1970-1-02T10:00:00Z",
                "Fri, 02 Jan 1970 10:00:00 GMT",
                "Invalid Date"
            })
    void guessesNoOtherTimeAndLinksAsWithoutOne(String time) {
        Submission parsed = batch("{\"batch\":[{\"userId\":\"u\",\"timestamp\":\"" + time + "\"}]}");

        assertThat(only(parsed).ts()).isZero();
        assertThat(parsed.doubts()).hasSize(1);
    }

    /** Stamps each event as RudderStack's server does, on a first delivery and on a later one. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # timestamp | originalTimestamp | sentAt | ts
            1000        |              |              | 1000
            1000        |              | 2000         | 1000
            1000        | 1500         | 2000         | 1000
                        | 1500         | 2000         | 1500
                        | 1500         |              | 1500
                        |              | 2000         | 0
                        |              |              | 0
                        | 900000000000 | 900000002000 | 0
            1000        | 900000000000 | 900000002000 | 1000
            """)
    void aVendorsServerCannotMoveTheTime(Long timestamp, Long original, Long sentAt, long expected) {
        for (long receivedAt : new long[] {5_000, 9_000_000}) {
            long filledOriginal = original == null ? receivedAt : original;
            long filledSentAt = sentAt == null ? receivedAt : sentAt;
            long filledTimestamp = timestamp == null ? receivedAt - (filledSentAt - filledOriginal) : timestamp;
            String body = """
                    {"batch":[{"userId":"u","timestamp":%d,"originalTimestamp":%d,"sentAt":%d,"receivedAt":%d}]}""".formatted(filledTimestamp, filledOriginal, filledSentAt, receivedAt);
            assertThat(only(batch(body)).ts()).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "type":"identify","traits":{"email":"own@b.c"}   | email:own@b.c, device:batch
            "properties":{"email":"own@b.c"}                 | device:batch
            "type":"identify","traits":{"email":"none"}      | device:batch
            "context":{"externalIds":[{"id":"5f70bf18a086007016e948b04aed3b82103a36bea41755b6cddfaf10ace3c6ef","type":"email_sha256","collection":"users"}]}  | email_sha256:5f70bf18a086007016e948b04aed3b82103a36bea41755b6cddfaf10ace3c6ef, device:batch
            "context":{"device":{"advertisingId":"ad","adTrackingEnabled":true}} | email:batch@b.c, device:ad
            """)
    void inheritsNoTypeThatItHasItself(String fields, String expected) {
        Submission parsed = batch("""
                {"context":{"traits":{"email":"batch@b.c"},"device":{"id":"batch"}},"batch":[{%s}]}""".formatted(fields));
        assertThat(only(parsed).identifiers()).hasToString("[" + expected + "]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "sentAt":9                                              | 0
            "timestamp":"1970-01-01T00:00:01Z","sentAt":9           | 1000
            "originalTimestamp":2                                   | 2
            "originalTimestamp":2,"timestamp":1                     | 1
            "originalTimestamp":2,"timestamp":1,"receivedAt":3      | 2
            """)
    void usesTheEventsOwnUncorrectedTime(String fields, long expected) {
        assertThat(only(batch("{\"timestamp\":8,\"batch\":[{\"userId\":\"u\"," + fields + "}]}"))
                        .ts())
                .isEqualTo(expected);
    }

    @Test
    void lendsTheEnvelopesContextToEventsWithoutTheirOwn() {
        Submission parsed = batch("""
                {"userId":"not-inherited",
                 "batch":[{"userId":"a"},{"userId":"b","context":{"device":{"id":"own"}}},{"event":"x","userId":{}}],
                 "context":{"device":{"id":"shared"}}}""");
        assertThat(parsed.batch().events())
                .map(event -> event.identifiers().toString())
                .containsExactly("[login:a, device:shared]", "[login:b, device:own]", "[device:shared]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            analytics-kotlin | 1.25.0 | identify |                  | login:u
            Analytics-CSharp | 2.5.0  | track    |                  | login:u
            analytics-kotlin | 1.25.0 | identify | ,"device":{}     | login:u, cookie:5d1c7a52-93be-4f06-8c4e-2b7f0a61d3e9
            analytics-go     | 4.2.3  | track    |                  | login:u
            analytics-go     | 4.2.3  | identify |                  | login:u, cookie:5d1c7a52-93be-4f06-8c4e-2b7f0a61d3e9
            analytics-go     | 3.0.0  | track    |                  | login:u, cookie:5d1c7a52-93be-4f06-8c4e-2b7f0a61d3e9
            """)
    void leavesOutAnAnonymousIdThatTheSdkMayHaveMadeUp(
            String library, String version, String type, String moreContext, String expected) {
        Submission parsed = batch("""
                {"batch":[{"type":"%s","userId":"u","anonymousId":"5d1c7a52-93be-4f06-8c4e-2b7f0a61d3e9",
                           "context":{"library":{"name":"%s","version":"%s"}%s}}]}""".formatted(type, library, version, moreContext == null ? "" : moreContext));
        assertThat(only(parsed).identifiers()).hasToString("[" + expected + "]");
    }

    @ParameterizedTest
    @CsvSource({"mara@b.c, mara@b.c", "null, abel@b.c"})
    void anEmailInThePropertiesIsAFriendsIfTheEventNamesTheSenders(String senders, String expected) {
        Submission parsed = batch("""
                {"batch":[{"type":"track","properties":{"email":"abel@b.c"},"context":{"traits":{"email":"%s"}}}]}""".formatted(senders));
        assertThat(only(parsed).identifiers()).hasToString("[email:" + expected + "]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            mara@b.c | [login:u]
            Abel@b.c | [login:u, email:abel@b.c]
            null     | [login:u, email:abel@b.c]
            """)
    void soItIsIfTheBatchNamesAnother(String batchs, String expected) {
        Submission parsed = batch("""
                {"context":{"traits":{"email":"%s"}},
                 "batch":[{"type":"track","userId":"u","properties":{"email":"abel@b.c"}}]}""".formatted(batchs));
        assertThat(only(parsed).identifiers()).hasToString(expected);
    }

    @Test
    void anEmptyTimeIsAbsent() {
        assertThat(only(batch("{\"batch\":[{\"userId\":\"u\",\"timestamp\":\"\",\"originalTimestamp\":7}]}"))
                        .ts())
                .isEqualTo(7);
    }

    @Test
    void anUnreadableOriginalTimeLeavesAVendorsEventWithoutOne() {
        Submission parsed = batch("""
                {"batch":[{"userId":"u","originalTimestamp":"1970-01-01 00:00:01 +0000 UTC","timestamp":4000,"receivedAt":5000}]}""");
        assertThat(only(parsed).ts()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "timestamp":1800000000000                                                          | 1800000000000
            "originalTimestamp":1800000000000,"sentAt":1800000001000,"timestamp":1800000059700 | 1800000000000
            "originalTimestamp":1800000090000,"sentAt":1800000091000,"timestamp":1800000059700 | 1800000090000
            "timestamp":1800000060700                                                          | 0
            "originalTimestamp":1800000060700                                                  | 0
            "originalTimestamp":1800000000,"sentAt":1800000001,"timestamp":1800000059          | 1800000000
            """)
    void understandsATimeOfReceiptInSeconds(String times, long ts) {
        String body = "{\"batch\":[{\"userId\":\"u\",\"receivedAt\":1800000060," + times + "}]}";

        Event event = only(batch(body, 1_800_000_100_000L));

        assertThat(event.ts()).isEqualTo(ts);
        // Release 0.3.0 dropped or refused such a time, so one after its receipt must not outrank a retraction made
        // since.
        assertThat(event.is(Flags.UNSURE)).isEqualTo(ts > 1_800_000_060_000L);
    }

    @Test
    void theFutureIsJudgedByTheVendorsTimeOfReceipt() {
        Submission parsed = batch("""
                {"batch":[{"userId":"u","timestamp":2592005001,"receivedAt":5000}]}""");
        assertThat(only(parsed).ts()).isZero();
        assertThat(only(parsed).ignoredTs()).isEqualTo(2592005001L);
    }

    @Test
    void soIsTheCenturyAfterWhichATimeIsRefused() {
        Submission parsed = batch("""
                {"batch":[{"userId":"u","timestamp":3155760005001,"receivedAt":5000}]}""");
        assertThat(parsed.remarks()).map(Remark::refusal).containsExactly(RefusalReason.FUTURE_TS);
    }

    @Test
    void aTimeInMicrosecondsIsRefused() {
        Submission parsed = batch("""
                {"batch":[{"userId":"u","timestamp":1800000000000000}]}""");
        assertThat(parsed.remarks()).map(Remark::refusal).containsExactly(RefusalReason.FUTURE_TS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "originalTimestamp":86400000,"sentAt":86400000,"receivedAt":5000 | 86400000  | true
            "originalTimestamp":90000000,"sentAt":90000000,"receivedAt":5000 | 90000000  | true
            "originalTimestamp":9000,"sentAt":2592000000,"receivedAt":5000   | 9000      | true
            "originalTimestamp":3600000,"sentAt":3600000,"receivedAt":5000   | 3600000   | false
            "timestamp":180000000                                            | 180000000 | true
            "timestamp":"19700102"                                           | 86400000  | true
            "timestamp":"1970-01-02"                                         | 86400000  | false
            """)
    void keepsATimeThatAnEarlierDeliveryMayNotHaveHadButMarksItUnsure(String times, long ts, boolean isUnsure) {
        Event event = only(batch("{\"batch\":[{\"userId\":\"u\"," + times + "}]}"));
        assertThat(event.ts()).isEqualTo(ts);
        assertThat(event.is(Flags.UNSURE)).isEqualTo(isUnsure);
    }

    @Test
    void aBatchsContextIsNormalisedOnce() {
        String id = "{\"id\":\"(415) 555-267%d\",\"type\":\"phone\",\"collection\":\"users\"}";
        Submission parsed = batch("""
                {"context":{"traits":{"email":"no good"},"externalIds":[%s,%s]},"batch":[{},{}]}""".formatted(id.formatted(1), id.formatted(2)));

        assertThat(parsed.batch().events())
                .map(event -> event.identifiers().toString())
                .containsExactly(
                        "[phone:+14155552671, phone:+14155552672]", "[phone:+14155552671, phone:+14155552672]");
        assertThat(parsed.remarks().getLast().ignored().getFirst())
                .isSameAs(parsed.remarks().getFirst().ignored().getFirst());
    }

    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void lettersWhoseCaseIsSlowToChangeDoNotStallTheParser() {
        String type = "\u03a3" + "1".repeat(500_000) + "\u03a3" + "\u0130".repeat(1_000_000);
        Submission parsed = batch("""
                {"batch":[{"userId":"u","context":{"externalIds":[{"id":"d","type":"%s","collection":"users"}]}},
                          {"userId":"u","timestamp":"%s"}]}""".formatted(type, "\u00df".repeat(2_000_000)));

        assertThat(parsed.batch().events())
                .map(event -> event.identifiers().toString())
                .containsExactly("[login:u]", "[login:u]");
    }

    @Test
    void aWholeBatchInPlaceOfAnEventIsRefused() {
        byte[] body = """
                {"batch":[{"userId":"u","anonymousId":"c"}],"context":{"device":{"id":"d"}}}
                {"userId":"v","batch":"spring","properties":{"batch":[{}]}}""".getBytes(UTF_8);

        Submission parsed = new EventParser(body, body.length, new Normalisation("US", false), 1).segmentEvents();

        assertThat(only(parsed).identifiers()).hasToString("[login:v]");
        assertThat(parsed.remarks().getFirst().refusal()).hasToString("BATCH_AS_EVENT");
    }

    private static String contextOfOrders(String id) {
        return IntStream.range(0, 100)
                .mapToObj(("{\"collection\":\"orders\",\"type\":\"order\",\"id\":" + id + "}")::formatted)
                .collect(Collectors.joining(",", "\"context\":{\"externalIds\":[", "]}"));
    }

    private static Event only(Submission parsed) {
        assertThat(parsed.batch().count()).isOne();
        return parsed.batch().events().getFirst();
    }

    private static Submission batch(String body) {
        return batch(body, 100_000_000);
    }

    private static Submission batch(String body, long nowMillis) {
        byte[] bytes = body.getBytes(UTF_8);
        return new EventParser(bytes, bytes.length, new Normalisation("US", false), nowMillis)
                .segmentBatch(new SegmentEnvelope(bytes, bytes.length));
    }
}
