package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** What the scanner reads from whole words must be what it reads byte by byte. */
class JsonScannerTest {
    private static final String ROOM = " ".repeat(KnownNames.BYTES_READ);
    private static final Pattern LONG_INTEGER = Pattern.compile("[1-9]\\d{7,14}(?![\\d.eE])");

    private enum Field {
        ID,
        IDENTIFIERS,
        IGNORED_TS,
        OTHER
    }

    @Test
    void onlyAPlainIntegerOfEightToFifteenDigitsIsReadAtOnce() {
        var random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            var text = new StringBuilder();
            random.ints(2 + random.nextInt(17), 0, 10).forEach(text::append);
            text.insert(2 + random.nextInt(text.length() - 1), (char) random.nextInt(256));
            var expected = LONG_INTEGER.matcher(text);
            boolean isOne = expected.lookingAt();
            JsonScanner json = scannerOf(text + ROOM);

            assertThat(json.readLongInteger())
                    .as(text.toString())
                    .isEqualTo(isOne ? Long.parseLong(expected.group()) : -1);
            assertThat(json.position()).isEqualTo(isOne ? expected.end() : 0);
        }
    }

    @Test
    void aNameIsKnownHoweverItIsWrittenAndNoOtherPassesForIt() {
        JsonScanner json = scannerOf("""
            {"id":1, "identifiers":1,"id" :1,"\\u0069d":1,"identifierz":1,"identifiers2":1,"idf":1,"di":1,"ignored_ts":1,"id":1}""");
        var names = new KnownNames<>(Field.values());
        List<String> read = new ArrayList<>();

        for (Field field = json.enterObject(names); field != null; field = json.nextField(names)) {
            read.add(field == Field.OTHER ? json.textAsString() : field.name());
            json.skipValue();
        }

        assertThat(String.join(" ", read))
                .isEqualTo("ID IDENTIFIERS ID ID identifierz identifiers2 idf di IGNORED_TS ID");
    }

    @Test
    void aValueThatOnlyBeginsAsAUuidOrADigestIsLeftUnread() {
        String uuid = "1b4e28ba-2fa1-41d2-883f-0016d3cca427";
        String digest = uuid.replace("-", "");
        var normaliser = new Normaliser(null);

        for (String rest : List.of("", "0", "\\n", " ")) {
            String end = rest + '"' + ROOM.repeat(4);
            assertThat(scannerOf('"' + uuid + end).readUuid(new ByteWriter())).isEqualTo(rest.isEmpty());
            assertThat(scannerOf("\"cookie:" + uuid + end).readUsualIdentifier(normaliser))
                    .isEqualTo(rest.isEmpty());
            assertThat(scannerOf("\"login:" + digest + end).readUsualIdentifier(normaliser))
                    .isEqualTo(rest.isEmpty());
        }
    }

    private static JsonScanner scannerOf(String text) {
        return new JsonScanner(text.getBytes(ISO_8859_1), text.length());
    }
}
