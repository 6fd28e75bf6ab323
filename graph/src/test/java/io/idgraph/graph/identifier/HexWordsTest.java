package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.wire.LittleEndian;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class HexWordsTest {
    @Test
    void agreesWithTheJdkOnEveryByteInEveryPlace() {
        for (String around : new String[] {"00000000", "ffffffff", "9a0f3c7e"}) {
            for (int place = 0; place < Long.BYTES; place++) {
                for (int value = 0; value < 256; value++) {
                    byte[] digits = around.getBytes(ISO_8859_1);
                    digits[place] = (byte) value;
                    String text = new String(digits, ISO_8859_1);
                    long expected = text.matches("[0-9a-f]{8}")
                            ? Integer.toUnsignedLong(
                                    LittleEndian.getInt(HexFormat.of().parseHex(text), 0))
                            : -1;

                    assertThat(HexWords.pack(LittleEndian.getLong(digits, 0)))
                            .as(text)
                            .isEqualTo(expected);
                }
            }
        }
    }
}
