package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.lang.management.ManagementFactory;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NormaliserTest {
    private final Normaliser normaliser = new Normaliser("US");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ' LOGIN : Ada '                             | login:Ada
            'login\u00a0:\u2003Ada\u0085'               | login:Ada
            CRM_2:a:B                                   | crm_2:a:B
            other:x                                     | other:x
            Email:Ada@Example.COM                       | email:ada@example.com
            email:E\u0301VA@example.com                 | email:\u00e9va@example.com
            login:E\u0301                               | login:\u00c9
            device:6BA7B810-9DAD-11D1-80B4-00C04FD430C8 | device:6ba7b810-9dad-11d1-80b4-00c04fd430c8
            'x:\u00a0ABCDEF0123456789ABCDEF0123456789'  | x:abcdef0123456789abcdef0123456789
            x:ABCDEF0123456789ABCDEF012345678           | x:ABCDEF0123456789ABCDEF012345678
            x:GBCDEF0123456789ABCDEF0123456789          | x:GBCDEF0123456789ABCDEF0123456789
            login:007                                   | login:007
            login:nullable                              | login:nullable
            email:null@example.com                      | email:null@example.com
            phone:+1234567                              | phone:+1234567
            phone:(415) 555-2671                        | phone:+14155552671
            phone:1.415.555.2671                        | phone:+14155552671
            phone:tel:+44-20-7946-0958                  | phone:+442079460958
            phone:011 44 20 7946 0958                   | phone:+442079460958
            """)
    void givesOneSpelling(String text, String expected) {
        assertThat(normaliser.parse(text)).isEqualTo(Identifier.of(expected)).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ada                                 | INVALID_TYPE
            :ada                                | INVALID_TYPE
            2nd:ada                             | INVALID_TYPE
            user-id:ada                         | INVALID_TYPE
            abcdefghijklmnopqrstuvwxyz0123456:a | INVALID_TYPE
            'login: \u3000'                     | EMPTY
            email:ada@localhost                 | INVALID_EMAIL
            email:ada.lovelace                  | INVALID_EMAIL
            email:@example.com                  | INVALID_EMAIL
            phone:555-2671                      | INVALID_PHONE
            phone:+123456                       | INVALID_PHONE
            phone:415 555 2671 x12              | INVALID_PHONE
            phone:4.15555E+09                   | INVALID_PHONE
            """)
    void namesTheFlaw(String text, Flaw expected) {
        assertThat(flawOf(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "login:NULL",
                "login:'undefined'",
                "cookie:\"Anonymous\"",
                "cookie:\"\"",
                "login:[object Object]",
                "login:0",
                "device:00000000-0000-0000-0000-000000000000",
                "device:9774D56D682E549C",
                "phone:+0000000000",
                "phone:(000) 000-0000",
                "email:None@None",
                "sha:D41D8CD98F00B204E9800998ECF8427E"
            })
    void refusesPlaceholders(String text) {
        assertThat(flawOf(text)).isEqualTo(Flaw.PLACEHOLDER);
    }

    @Test
    void measuresTheValueInBytesAfterComposing() {
        assertThat(normaliser.parse("x:" + "e\u0301".repeat(256))).hasToString("x:" + "\u00e9".repeat(256));
        assertThat(flawOf("x:" + "\u00e9".repeat(256) + "a")).isEqualTo(Flaw.TOO_LONG);
        assertThat(flawOf("x:" + "a".repeat(513))).isEqualTo(Flaw.TOO_LONG);
    }

    @Test
    void convertsOnlyInternationalNumbersWithoutARegion() {
        Normaliser anywhere = new Normaliser(null);
        assertThat(anywhere.parse("phone:+1 (415) 555-2671")).hasToString("phone:+14155552671");
        byte[] national = "phone:4155552671".getBytes(ISO_8859_1);
        assertThat(anywhere.normalise(national, 0, national.length)).isEqualTo(Flaw.INVALID_PHONE);
    }

    @Test
    void theShortcutForNorthAmericanNumbersAgreesWithTheLibrary() {
        Random random = new Random(1);
        for (int i = 0; i < 20_000; i++) {
            StringBuilder spelling = new StringBuilder();
            random.ints(9 + random.nextInt(3), 0, 10).forEach(spelling::append);
            random.ints(random.nextInt(6), 0, 5)
                    .forEach(mark -> spelling.insert(random.nextInt(spelling.length() + 1), " ()-.".charAt(mark)));
            String region = i % 2 == 0 ? "US" : "CA";
            assertThat(Phones.toE164(spelling.toString(), region))
                    .as("%s", spelling)
                    .isEqualTo(Phones.byLibrary(spelling.toString(), region));
        }
    }

    @Test
    void neverRepairsBrokenUnicode() {
        assertThat(flawOf("x:a\ud800")).isEqualTo(Flaw.INVALID_UNICODE);
        for (String bytes : new String[] {"x:\u00e9", "x:\u00c0\u00af", "x:\u00ed\u00a0\u0080"}) {
            assertThat(normaliser.normalise(bytes.getBytes(ISO_8859_1), 0, bytes.length()))
                    .isEqualTo(Flaw.INVALID_UNICODE);
        }
    }

    @Test
    void leavesItsOwnOutputUnchanged() {
        String[] types = {"email:", "login:", "phone:", " X :"};
        String[] pieces = {"A", "@b.c", "415", "5552671", "+1", " ", "\u00a0", "\u0130", "\u03a3", "\u0301", "\u212a"};
        Random random = new Random(1);
        int valid = 0;
        for (int i = 0; i < 20_000; i++) {
            StringBuilder text = new StringBuilder(types[random.nextInt(types.length)]);
            random.ints(random.nextInt(6), 0, pieces.length).forEach(piece -> text.append(pieces[piece]));
            if (catchThrowableOfType(InvalidIdentifierException.class, () -> normaliser.parse(text.toString()))
                    == null) {
                Identifier once = normaliser.parse(text.toString());
                assertThat(normaliser.parse(once.toString())).isEqualTo(once);
                valid++;
            }
        }
        assertThat(valid).isGreaterThan(5_000);
    }

    @Test
    void marksOutOfOrderCostNoMoreThanAFewTimesThoseInOrder() {
        String above = "\u0344".repeat(1_020);
        String below = "\u0316".repeat(1_020);

        assertThat(costRatio("cookie:a" + above + below, "cookie:a" + below + above))
                .isLessThan(5);
    }

    @Test
    void capitalSigmasCostNoMoreThanSomeTimesOtherCapitals() {
        String email = "email:%1$s%2$s%1$s%2$s%1$s@x.com";
        String digits = "1".repeat(500);

        assertThat(costRatio(email.formatted("\u03a3", digits), email.formatted("\u0416", digits)))
                .isLessThan(50);
    }

    @Test
    void takesAsManyMarksAsComposeIntoTheLongestValue() {
        assertThat(normaliser.parse("x:" + "\u03b1\u0313\u0300\u0345".repeat(170)))
                .hasToString("x:" + "\u1f82".repeat(170));
    }

    /** The least CPU time of many tries hides the machine's other work. They take turns, since the compiler speeds up later ones. */
    private double costRatio(String text, String usual) {
        long leastOfUsual = Long.MAX_VALUE;
        long least = Long.MAX_VALUE;
        for (int i = 0; i < 300; i++) {
            leastOfUsual = Math.min(leastOfUsual, nanosToRefuse(usual));
            least = Math.min(least, nanosToRefuse(text));
        }
        return (double) least / leastOfUsual;
    }

    private long nanosToRefuse(String text) {
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        Flaw flaw = flawOf(text);
        long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        assertThat(flaw).isEqualTo(Flaw.TOO_LONG);
        return nanos;
    }

    private Flaw flawOf(String text) {
        return catchThrowableOfType(InvalidIdentifierException.class, () -> normaliser.parse(text))
                .flaw();
    }
}
