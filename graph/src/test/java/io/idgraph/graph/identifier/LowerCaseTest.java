package io.idgraph.graph.identifier;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Stored emails were spelt by the JDK, so nothing may differ from it. */
class LowerCaseTest {
    /** Some of each kind that the rules for words or for case tell apart. */
    private static final int[] POINTS =
            ("\u03a3\u03a3\u03a3\u03a3\u03a3aAA11..,'\"-_@ \n\r\t\f\0$%&#\u00ad\u2027\u0301\u0345"
                            + "\u200d\u200b\u02b0\u4e00\u30a2\u3042\u30fc\u3099\u0964\u05d0\u066b\u2160\u24b6\u00a2\u00b2\u0130"
                            + "\u20dd\u0903\u2028\uffff\ud801\udc00\ud83d\ude00\ud835\udfce\ud840\udc00\udb40\udc01\ud834\udd67")
                    .codePoints()
                    .toArray();

    @Test
    void agreesWithTheJdkOnMixturesOfEveryKindOfCharacter() {
        var random = new Random(1);
        for (int i = 0; i < 300_000; i++) {
            int[] points = random.ints(1 + random.nextInt(12), 0, POINTS.length)
                    .map(index -> POINTS[index])
                    .toArray();
            check(new String(points, 0, points.length));
        }
    }

    @Test
    void agreesWithTheJdkOnEachCharacterBesideASigma() {
        for (int point = 0; point < 0x20000; point++) {
            if (Character.getType(point) != Character.SURROGATE) {
                String each = Character.toString(point);
                check(each + "\u03a3 A\u03a3" + each + " A" + each + "\u03a3 A\u03a3" + each + "A");
            }
        }
    }

    private static void check(String text) {
        assertThat(LowerCase.of(text)).isEqualTo(text.toLowerCase(Locale.ROOT));
    }
}
