package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PackedIdentifierTest {
    private static final String[] ALPHABETS = {"01af", "-.09@_az", "+019", "aZ \u00e9\uffee"};

    @ParameterizedTest
    @CsvSource({
        "cookie:6ba7b810-9dad-11d1-80b4-00c04fd430c8, 296ba7b8109dad11d180b400c04fd430c8",
        "login:9f2, 02039f20",
        "phone:+1234567, 130812345670",
        "email:a@b.c, 0c05596f08c0",
        "crm:A, 180363726d0141"
    })
    void keepsItsStoredForm(String text, String hex) {
        assertThat(HexFormat.of().formatHex(Identifier.of(text).packed())).isEqualTo(hex);
    }

    @Test
    void sortsStrongestFirst() {
        List<Identifier> sorted =
                List.of("login:z", "email:a@b.c", "phone:+1", "a:z", "ab:a", "z:a", "device:z", "cookie:a").stream()
                        .map(Identifier::of)
                        .toList();
        assertThat(sorted.reversed().stream().sorted()).containsExactlyElementsOf(sorted);
    }

    @Test
    void behavesAsItsTextInEveryEncoding() {
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            String first = randomValue(random);
            String second = randomValue(random);
            byte[] a = Identifier.of("crm:" + first).packed();
            byte[] b = Identifier.of("crm:" + second).packed();
            assertThat(PackedIdentifier.text(a, 0)).isEqualTo("crm:" + first);
            assertThat(PackedIdentifier.length(a, 0)).isEqualTo(a.length);
            assertThat(PackedIdentifier.equal(a, 0, b, 0)).isEqualTo(first.equals(second));
            assertThat(Integer.signum(PackedIdentifier.compare(a, 0, b, 0)))
                    .isEqualTo(Integer.signum(Arrays.compareUnsigned(first.getBytes(UTF_8), second.getBytes(UTF_8))));
        }
    }

    private static String randomValue(Random random) {
        if (random.nextInt(5) == 0) {
            return new UUID(random.nextLong(), random.nextLong()).toString();
        }
        String alphabet = ALPHABETS[random.nextInt(ALPHABETS.length)];
        StringBuilder value = new StringBuilder();
        random.ints(1 + random.nextInt(random.nextInt(10) == 0 ? 170 : 5), 0, alphabet.length())
                .forEach(index -> value.append(alphabet.charAt(index)));
        return value.toString();
    }
}
