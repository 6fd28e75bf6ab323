package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** {@link Normaliser#packUsual} must take only what the full rules let a link use, and pack it as they do. */
class UsualIdentifiersTest {
    private static final List<String> TYPES = List.of("login:", "cookie:", "device:", "email:", "phone:", "crm:");

    private final Normaliser quick = Normaliser.of(new Normalisation("GB", true));
    private final Normaliser full = Normaliser.of(new Normalisation("GB", true));

    @Test
    void uuidsAndDigestsAreTakenAndTheirNearMissesPackAlike() {
        var random = new Random(1);
        for (int i = 0; i < 100_000; i++) {
            byte[] digest = new byte[List.of(16, 20, 32).get(i % 3)];
            random.nextBytes(digest);
            String value = i % 4 == 0
                    ? new UUID(random.nextLong(), random.nextLong()).toString()
                    : HexFormat.of().formatHex(digest);
            int type = random.nextInt(TYPES.size());
            var text = new StringBuilder(TYPES.get(type) + value);

            assertThat(isTaken(text.toString())).as(text.toString()).isEqualTo(type < 3);

            text.setCharAt(random.nextInt(text.length()), (char) random.nextInt(256));
            isTaken(text.toString());
            isTaken(text.substring(0, random.nextInt(text.length())));
        }
    }

    @Test
    void noPlaceholderIsTaken() throws NoSuchAlgorithmException {
        for (String word : Placeholders.VALUES) {
            assertThat(isTaken("login:" + word)).isFalse();
            for (String algorithm : List.of("MD5", "SHA-1", "SHA-256")) {
                byte[] digest = MessageDigest.getInstance(algorithm).digest(word.getBytes(ISO_8859_1));
                assertThat(isTaken("login:" + HexFormat.of().formatHex(digest))).isFalse();
            }
        }
        for (String blank : List.of("0".repeat(32), "f".repeat(64), new UUID(0, 0) + "", new UUID(-1, -1) + "")) {
            assertThat(isTaken("device:" + blank)).isFalse();
        }
    }

    private boolean isTaken(String identifier) {
        byte[] text = (identifier + '"' + " ".repeat(80)).getBytes(ISO_8859_1);
        int end = quick.packUsual(text, 0, text.length);
        if (end >= 0) {
            assertThat(full.normalise(text, 0, end)).as(identifier).isNull();
            assertThat(full.strictLinkFlaw()).as(identifier).isNull();
            assertThat(Identifier.at(quick.packed(), 0).packed())
                    .isEqualTo(Identifier.at(full.packed(), 0).packed());
        }
        return end == identifier.length();
    }
}
