package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.EventFormat;
import io.idgraph.graph.table.Fingerprint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonLinesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            NATIVE  | {"identifiers": ["login:48211,0", "email:a@x.org,"]}        | {"identifiers": ["login:48211", "email:a@x.org"]}
            NATIVE  | {"identifiers": ["login:48211,0"], "op": "block"}           | {"identifiers": ["login:48211,0","login:48211"], "op": "block"}
            NATIVE  | {"op": "block", "identifiers": ["phone:'+14155550141"]}     | {"op": "block", "identifiers": ["phone:+14155550141"]}
            NATIVE  | {"identifiers": ["login:sam\\ud83d", "cookie:%22c%22"]}     | {"identifiers": ["login:sam\\ud83d", "cookie:c"]}
            NATIVE  | {"identifiers": ["login:%22sam\\ud83d%22"]}                 | {"identifiers": ["login:%22sam\\ud83d%22"]}
            SEGMENT | {"userId": 1.2345678901234568e+16, "anonymousId": "%22c%22"} | {"userId": 1.2345678901234568e+16, "anonymousId": "c"}
            SEGMENT | {"userId": "ObjectId(5f1d)", "anonymousId": "'-c"}          | {"userId": "5f1d", "anonymousId": "-c"}
            NATIVE  | {"op": "unlink", "identifiers": ["login:'=a", "login:b"]}   | {"op": "unlink", "identifiers": ["login:'=a","login:=a", "login:b"]}
            SEGMENT | {"user_id": 7.0, "traits": {"Email": "mailto:a@x.org"}}     | {"user_id": "7", "traits": {"Email": "a@x.org"}}
            SEGMENT | {"userId":48211.0,"n":NaN,"name":"Jos\ufffd"}               | {"userId":"48211","n":NaN,"name":"Jos\ufffd"}
            """)
    void repairsIdentifiersAndLeavesAllOtherTextAlone(EventFormat format, String line, String expected)
            throws IOException {
        assertThat(read(line.getBytes(UTF_8), format))
                .isInstanceOfSatisfying(
                        Row.Json.class,
                        row -> assertThat(new String(row.event(), UTF_8)).isEqualTo(expected));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            NATIVE  | {"note": "C:\\users", "identifiers": ["login:'007"]}               | {"note": "C:\\users", "identifiers": ["login:007"]}
            NATIVE  | {"op": "unlink", "identifiers": ["login:48211.0"], "\\u": "\\u12"} | {"op": "unlink", "identifiers": ["login:48211.0","login:48211"], "\\u": "\\u12"}
            SEGMENT | {"fileId": "C:\\\\\\users", "anonymousId": "%22a\\\\u\\u00e9%22"}  | {"fileId": "C:\\\\\\users", "anonymousId": "a\\\\ué"}
            SEGMENT | {"userId": "%22corp\\ute%22", "anonymousId": "%22c%22"}            | {"userId": "%22corp\\ute%22", "anonymousId": "c"}
            SEGMENT | {"userId": "%22corp\\ann%22", "anonymousId": "%22c%22"}            | {"userId": "%22corp\\ann%22", "anonymousId": "c"}
            """)
    void aBrokenEscapeKeepsOnlyItsOwnValueFromRepair(EventFormat format, String line, String expected)
            throws IOException {
        repairsIdentifiersAndLeavesAllOtherTextAlone(format, line, expected);
    }

    @Test
    void aBrokenEscapeHidesNoGarbledIdentifier() throws IOException {
        String line = "{\"userId\": \"Jos\ufffd\", \"note\": \"C:\\users\"}";

        assertThat(read(line.getBytes(UTF_8), EventFormat.SEGMENT)).isInstanceOf(Row.Unusable.class);
    }

    @Test
    void refusesWhatIsGarbledWhereItMatters() throws IOException {
        assertThat(read("{\"userId\": \"Jos\ufffd\"}".getBytes(UTF_8), EventFormat.SEGMENT))
                .isInstanceOf(Row.Unusable.class);
        assertThat(read("{\"name\": \"José\"}".getBytes(ISO_8859_1), EventFormat.SEGMENT))
                .isEqualTo(new Row.Unusable(1, TextFile.WRONG_ENCODING));
    }

    @Test
    void dropsTheByteOrderMarkOfAFileThatWasJoinedOn() throws IOException {
        String event = "{\"name\": \"a\uFEFFb\"}";

        assertThat(read(("\uFEFF\n\uFEFF" + event).getBytes(UTF_8), EventFormat.SEGMENT))
                .isInstanceOfSatisfying(
                        Row.Json.class,
                        row -> assertThat(new String(row.event(), UTF_8)).isEqualTo(event));
    }

    @Test
    void refusesALogsLinkThatNamesSomebodyErased() throws IOException {
        String line =
                "{\"op\":\"link\",\"ts\":1,\"identifiers\":[\"%s\",\"cookie:c\"]}".formatted(new Fingerprint(1, 2));

        assertThat(read(line.getBytes(UTF_8), EventFormat.NATIVE))
                .isInstanceOfSatisfying(
                        Row.Unusable.class, row -> assertThat(row.code()).isEqualTo("erased"));
    }

    private static Row read(byte[] file, EventFormat format) throws IOException {
        var text = new TextFile(new ByteArrayInputStream(file), UTF_8);
        return new JsonLines(text, format, Targets.SHOP).next();
    }
}
