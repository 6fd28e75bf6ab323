package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.control.api.Levels;
import io.idgraph.graph.policy.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events of somebody who has a group, in each form that a request can have. */
class CompanyContactsTest {
    private static final long NOW = 1_767_225_600_000L;
    private static final String OFFICE = "{'email':'office@x.org','phone':'+14155552672'}";
    private static final String JITSUS = "'type':'track','groupId':'co','context':{'traits':OFFICE}";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type':'track','groupId':'co','context':{'traits':OFFICE}                 | office@x.org +14155552672
            'type':'page','context':{'traits':OFFICE},'groupId':7                     | office@x.org +14155552672
            'type':'screen','group_id':'co','Context':{'Traits':OFFICE}               | office@x.org +14155552672
            'groupId':'co','context':{'traits':OFFICE}                                | office@x.org +14155552672
            'type':'group','groupId':'co','traits':OFFICE,'context':{'traits':OFFICE} | office@x.org +14155552672
            'type':'group','groupId':'co','properties':{'email':'office@x.org'}       | office@x.org
            'type':'track','context':{'library':{'name':'@jitsu/js'},'traits':OFFICE} | office@x.org +14155552672
            'type':'page','groupId':null,'context':{'library':{'name':'@jitsu/js'},'traits':OFFICE} | office@x.org +14155552672
            'type':'page','groupId':'','context':{'library':{'name':'@jitsu/js'},'traits':OFFICE}   | office@x.org +14155552672
            'type':'track','groupId':'co','context':{'traits':OFFICE},'properties':{'email':'office@x.org'} | office@x.org +14155552672
            'type':'track','groupId':'co','context':{'traits':{'email':'ada@x.org'}},'properties':{'email':'friend@x.org'} | ada@x.org friend@x.org
            """)
    void whatMayBeTheCompanysIsReportedAndNotLinked(String fields, String reported) {
        for (Submission parsed : inEachForm(fields, Levels.THIRD)) {
            assertThat(linkedBy(parsed)).isEqualTo("[login:ada]");
            assertThat(reportedBy(parsed)).isEqualTo(reported);
        }
    }

    /** As Jitsu, RudderStack and Segment send it, and as a warehouse writes an absent group. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type':'identify','groupId':'co','traits':{'email':'ada@x.org'}
            'type':'identify','context':{'library':{'name':'@jitsu/js'}},'traits':{'email':'ada@x.org'}
            'type':'track','groupId':'co','properties':{'email':'ada@x.org'}
            'type':'identify','groupId':'co','context':{'traits':{'email':'ada@x.org'}}
            'type':'group','groupId':'co','traits':OFFICE,'context':{'traits':{'email':'ada@x.org'}}
            'type':'group','groupId':'co','context':{'traits':{'email':'ada@x.org'}}
            'type':'track','context':{'groupId':'co','traits':{'email':'ada@x.org'}}
            'type':'track','groupId':null,'context':{'traits':{'email':'ada@x.org'}}
            'type':'track','groupId':'','context':{'traits':{'email':'ada@x.org'}}
            """)
    void herOwnAddressLinks(String fields) {
        for (Submission parsed : inEachForm(fields, Levels.THIRD)) {
            assertThat(linkedBy(parsed)).isEqualTo("[login:ada, email:ada@x.org]");
            assertThat(parsed.remarks()).isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'type':'track','groupId':'co'
            'type':'track','groupId':'co','properties':{'email':'office@x.org'}
            """)
    void theCompanysIsNotInheritedFromTheBatch(String fields) {
        Submission parsed =
                batch("{'context':{'traits':OFFICE},'batch':[{'userId':'ada'," + fields + "}]}", Levels.THIRD);

        assertThat(linkedBy(parsed)).isEqualTo("[login:ada]");
        assertThat(reportedBy(parsed)).isEqualTo("office@x.org +14155552672");
    }

    @Test
    void untilTheUpgradeIsFinalizedAllNodesReadItAlike() {
        for (Submission parsed : inEachForm(JITSUS, Levels.SECOND)) {
            assertThat(linkedBy(parsed)).contains("email:office@x.org");
        }
    }

    private static List<Submission> inEachForm(String fields, int level) {
        String event = "{'userId':'ada'," + fields + "}";
        return List.of(
                batch("{'batch':[" + event + "]}", level),
                parser(bytesOf(event), level).segmentEvent(SegmentCall.TRACK),
                parser(bytesOf(event), level).segmentEvents());
    }

    private static Submission batch(String text, int level) {
        byte[] body = bytesOf(text);
        return parser(body, level).segmentBatch(new SegmentEnvelope(body, body.length));
    }

    /** A node that has yet to learn of the tenant's upgrades must leave the company out too. */
    private static EventParser parser(byte[] body, int level) {
        var upgrades = new Upgrades(0, 0, 0, Long.MAX_VALUE);
        return new EventParser(body, body.length, new Recipient("t", Policy.DEFAULT.spelling(), upgrades), NOW)
                .atLevel(level);
    }

    private static byte[] bytesOf(String text) {
        return text.replace("OFFICE", OFFICE).replace('\'', '"').getBytes(UTF_8);
    }

    private static String linkedBy(Submission parsed) {
        return parsed.batch().events().getFirst().identifiers().toString();
    }

    private static String reportedBy(Submission parsed) {
        return String.join(
                " ",
                parsed.remarks().getFirst().ignored().stream()
                        .map(value -> value.text().substring(value.text().indexOf(':') + 1))
                        .toList());
    }
}
