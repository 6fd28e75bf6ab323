package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FieldNamesTest {
    private static final List<String> NAMES = List.of("id", "op", "email", "tel", "zone");
    private static final String STRAYS = "_- $idopemZ09é";

    @Test
    void aNameMatchesInAnyCaseAndWithPunctuationAnywhere() {
        var names = new FieldNames(NAMES.toArray(String[]::new));
        var random = new Random(1);
        int matches = 0;
        for (int i = 0; i < 5_000; i++) {
            var text = new StringBuilder();
            for (char letter : NAMES.get(i % NAMES.size()).toCharArray()) {
                if (random.nextInt(4) == 0) {
                    text.append(STRAYS.charAt(random.nextInt(STRAYS.length())));
                }
                if (random.nextInt(10) > 0) {
                    text.append(random.nextBoolean() ? letter : Character.toUpperCase(letter));
                }
            }
            byte[] body = ("\"" + text + '"').getBytes(UTF_8);
            var json = new JsonScanner(body, body.length);
            json.readString();
            boolean isOne =
                    NAMES.contains(text.toString().toLowerCase(Locale.ROOT).replaceAll("[_\\- $]", ""));

            assertThat(names.match(json)).as("%s", text).isEqualTo(isOne);
            matches += isOne ? 1 : 0;
        }
        assertThat(matches).isBetween(1_000, 4_000);
    }
}
