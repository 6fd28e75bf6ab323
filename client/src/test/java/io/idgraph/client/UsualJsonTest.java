package io.idgraph.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualJsonTest {
    private static final String EVENT =
            "{\"ts\": 17, \"a\":[\"é\\\"\\\\\\u00e9\",-0.5,{},[],true,false,null],\"b\":{\"c\":0}}\n";
    private static final String DAMAGE = "{}[]\",:\\ 0-.eEutn\0\n\u00ff\u00e2";

    @Test
    void itTakesNothingThatTheParserRefuses() {
        assertThat(UsualJson.isOneObject(EVENT.getBytes(UTF_8))).isTrue();
        var random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            var text = new StringBuilder(new String(EVENT.getBytes(UTF_8), ISO_8859_1));
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                int kind = random.nextInt(DAMAGE.length());
                text.replace(at, at + random.nextInt(3), DAMAGE.substring(kind, kind + random.nextInt(2)));
            }
            byte[] json = text.toString().getBytes(ISO_8859_1);
            if (UsualJson.isOneObject(json)) {
                assertThat(Json.isOneObject(json, EventJson.PARSERS)
                                || Json.isOneObject(EventJson.structureOf(json), EventJson.PARSERS))
                        .as(text.toString())
                        .isTrue();
            }
        }
    }
}
