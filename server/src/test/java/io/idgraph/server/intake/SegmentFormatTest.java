package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Flaw;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentFormatTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "userId":12345678901234567890                                     | login:12345678901234567890
            "userId":null,"traits":{"email":"A@b.c","phone":"(415) 555-2671"} | email:a@b.c, phone:+14155552671
            "userId":"","properties":{"email":"a@b.c"}                        | email:a@b.c
            "traits":{"email":"a@b.c"},"context":{"traits":{"email":"a@b.c"}} | email:a@b.c
            "traits":{"email":"info@b.c"},"type":"group","userId":"u"         | login:u
            "type":"alias","previousId":"p","userId":"u"                      | login:u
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
                .containsExactly(new Remark.Ignored("no good:x", Flaw.INVALID_TYPE));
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

    private static Event only(Submission parsed) {
        assertThat(parsed.batch().count()).isOne();
        return parsed.batch().events().getFirst();
    }

    private static Submission batch(String body) {
        byte[] bytes = body.getBytes(UTF_8);
        return new EventParser(bytes, bytes.length, "US", 10_000)
                .segmentBatch(new SegmentEnvelope(bytes, bytes.length));
    }
}
