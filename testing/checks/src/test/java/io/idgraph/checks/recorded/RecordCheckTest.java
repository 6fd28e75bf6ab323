package io.idgraph.checks.recorded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.http.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case changes some text of a sound record, and expects a finding under the right promise. */
class RecordCheckTest {
    private static final String POLICY = "'max_profile_size':9,'limits':{},'weak_types':[],'auto_repair':true";
    private static final String LINK = "'id':'e','ts':1,'identifiers':['login:a']";
    private static final String RECORD = """
            {'pauses':[],'setbacks':[],'services':[{'began':0,'ended':45,'nodes':[0],'tenants':['t']}]}
            {'tenant':'t','held':[]}
            10 | 'kind':'events','isMixed':true,'events':[{LINK}] | 200 | {'results':[{'status':'applied','position':2}],'retry':0}
            20 | 'kind':'resolve','identifier':'login:a','members':false | 200 | {'profile_id':'p','version':2,'size':1,'as_of':2}
            30 | 'kind':'log','after':1 | 200 | {'events':[{'position':2,'op':'link',LINK}]}
            40 | 'kind':'changes','after':2 | 200 | {'changes':[]}
            50 | 'kind':'tenant' | 503 | {'error':'unavailable'}
            60 | 'kind':'resolve','identifier':'login:a','atLeast':3 | 409 | {'error':'position_ahead'}
            70 | 'kind':'policy','change':{'max_profile_size':9} | 200 | {'position':2,'identifiers':1,'profiles':1,'held':0,POLICY}
            {'log':{'position':1,'op':'policy',POLICY}}
            {'log':{'position':2,'op':'link',LINK}}
            {'change':{'position':2,'kind':'created','from':[],'to':['p'],'moved':{'login:a':'p'}}}
            {'end':true}
            {'tenant':'tally'}
            {'sent':{LINK},'fate':7}
            {'log':{'position':7,'op':'link',LINK}}
            {'end':true}
            """;

    @TempDir
    private Path directory;

    @Test
    void aSoundRecordPasses() throws IOException {
        RecordCheck.Report report = judge(RECORD);

        assertThat(report.findings()).isEmpty();
        assertThat(report.counts()).containsKeys("applied", "created", "empty pages", "calls that had to be served");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            EXPLICIT; 'retry':0;                       'retry':1
            EXPLICIT; | 503;                           | 500
            EXPLICIT; 'isMixed':true;                  'scope':'write'
            EXPLICIT; 'held':[];                       'held':[{'pair':['login:a','cookie:c'],'reason':'shared'}]
            SERVING;  'ended':45;                      'ended':55
            TIMING;   'kind':'tenant';                 'kind':'tenant','timeout':-1000
            PREFIX;   'members':false;                 'members':true
            PREFIX;   'after':1;                       'after':0
            FRESH;    'after':2;                       'after':1
            FRESH;    'atLeast':3;                     'atLeast':2
            SAVED;    | 200 | {'changes':[]};          | 410 | {'error':'gone'}
            SAVED;    'change':{'max_profile_size':9}; 'change':{'max_profile_size':8}
            SAVED;    'fate':7;                        'fate':8
            EXPLICIT; 'fate':7;                        'fate':-1
            """)
    void aForgeryIsFound(String promise, String sound, String forged) throws IOException {
        assertThat(judge(RECORD.replace(sound, forged)).findings()).anyMatch(finding -> finding.startsWith(promise));
    }

    @ParameterizedTest
    @CsvSource({"true, overloaded, true", "false, overloaded, false", "true, unavailable, false"})
    void anInvalidEventMayBeHandedBackOnlyFromALargeFlood(boolean isLarge, String reason, boolean isSound)
            throws IOException {
        String retry = "{'status':'retry','reason':'" + reason + "'}";
        String flood =
                "48 | 'kind':'events','isMixed':true,'isLarge':%s,'events':[{LINK},{'id':'x','ts':1,'identifiers':[]}]"
                                .formatted(isLarge)
                        + " | 200 | {'results':[%s,%s],'retry':2}\n".formatted(retry, retry);

        assertThat(judge(RECORD.replace("50 | ", flood + "50 | ")).findings().isEmpty())
                .isEqualTo(isSound);
    }

    @Test
    void aLostPositionAndIdThatAreUsedAgainAreFound() throws IOException {
        String again = RECORD.substring(RECORD.indexOf("{'tenant':'t'"));

        List<String> findings = judge(RECORD.replace("'held':[]", "'held':[],'kept_to':1") + again)
                .findings();

        assertThat(findings).anyMatch(each -> each.startsWith("STABLE: lost positions"));
        assertThat(findings).anyMatch(each -> each.startsWith("STABLE: lost IDs"));
    }

    private RecordCheck.Report judge(String record) throws IOException {
        String text = record.replace("POLICY", POLICY).replace("LINK", LINK).replace('\'', '"');
        return RecordCheck.judge(Files.write(
                directory.resolve("record"),
                text.lines().map(RecordCheckTest::asJson).toList()));
    }

    /** An exchange is written as its time, its question, its status and its answer. */
    private static String asJson(String line) {
        String[] cells = line.split(" \\| ", -1);
        return cells.length == 1
                ? line
                : """
                {"exchange":{"node":0,"question":{%s},"reply":\
                {"status":%s,"text":%s,"headers":{"retry-after":"1"},"began":%s,"ended":%4$s.5}}}\
                """.formatted(cells[1], cells[2], new String(Json.bytes(cells[3]), UTF_8), cells[0]);
    }
}
