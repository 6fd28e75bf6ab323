package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Normaliser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedPhonesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "login,email,phone/,i@x.org,#/a,,#/b,,#                    | [2]",
                "login,email,phone/a,,(415) 555-2671/b,,#/NULL,i@x.org,#   | [4]",
                "login,cookie,phone/a,,#/,c1,#/b,,#/,c2,+14155552672       | [3]",
                "login,email,phone,mobile/a,,,#/b,,,#/,i@x.org,#,#         | [4]",
                "login,email,phone,mobile/a,,,#/b,,#,/,i@x.org,#,          | [4]",
                "login,email,phone/2226,,#/2227,,#/,i@x.org,#              | [4]",
                "login,email,phone/a,,#/b,,#/a,,#/,i@x.org,#               | [5]",
                "login,email,phone/a,,#/a,a@x.org,#/,i@x.org,#             | []",
                "login,email,phone/a,,#/NULL,,#/,i@x.org,#                 | []",
                "login,email,phone/a,,#/b,,+12125552671/,i@x.org,#         | []",
                "login,email,phone/a,,#/b,,#/,,#/,NULL,#                   | []",
                "login,email,phone,mobile,cookie/a,,,#,/b,,,#,/,i@x.org,#,,c1 | [4]",
                "login,email,phone,mobile,cookie/a,a@x.org,#,,/b,b@x.org,#,,/,,,#,c1 | [4]"
            })
    void leavesAPhoneOfTwoLoginsOutOfTheRowsThatHaveNone(String file, String lines) throws IOException {
        var phones = new SharedPhones(rowsOf(file).header(), () -> new Normaliser("US"));
        assertThat(phones.hasColumnsToCheck()).isTrue();
        phones.findIn(rowsOf(file));
        List<Long> changed = new ArrayList<>();
        Rows whole = rowsOf(file);

        Rows rows = phones.leftOutOf(rowsOf(file));

        for (Row row = rows.next(); row != null; row = rows.next()) {
            if (!row.equals(whole.next())) {
                assertThat(((Row.Link) row).unread()).containsExactly("phone:+14155552671");
                assertThat(((Row.Link) row).event().identifiers()).doesNotContain("phone:+14155552671");
                assertThat(((Row.Link) row).office()).isNull();
                changed.add(row.line());
            }
        }
        assertThat(changed).hasToString(lines);
    }

    @Test
    void matchesTwoSpellingsWithoutTheRegion() throws IOException {
        assertFirstRowLosesItsPhone("login,email,phone/,i@x.org,#/a,,#/b,,(415) 555-2671");
    }

    @Test
    void matchesANumberWithItsHash() throws IOException, NoSuchAlgorithmException {
        byte[] hash = MessageDigest.getInstance("SHA-256").digest("+14155552671".getBytes(UTF_8));
        assertFirstRowLosesItsPhone("login,email,phone,phone_sha256/,i@x.org,#,/a,,#,/b,,,"
                + HexFormat.of().formatHex(hash));
    }

    /** A form that starts with # stands for the hash of the rest in hex, and with % in base64. */
    @ParameterizedTest
    @CsvSource({
        "+442079460958, 020 7946 0958",
        "+442079460958, 011 44 20 7946 0958",
        "020 7946 0958, 2079460958",
        "020 7946 0958, 0044 20 7946 0958",
        "020 7946 0958, 442079460958",
        "1 415 555 2671, (415) 555-2671",
        "+390669812345, 06 6981 2345",
        "+79161234567, 8 916 123-45-67",
        "+36201234567, 06 20 123 4567",
        "+5491123456789, 011 15-2345-6789",
        "+37061234568, 8 612 34568",
        "+441534456780, 456780",
        "+573211234568, 009 57 321 1234568",
        "+14155552671, #14155552671",
        "+14155552671, #4155552671",
        "+14155552671, %+14155552671",
        "+442079460958, #02079460958",
        "020 7946 0958, #+442079460958",
        "06 6981 2345, #+390669812345",
        "#+14155552671, %+14155552671"
    })
    void matchesAnyTwoFormsWhicheverTheGuestHas(String one, String other) throws Exception {
        assertThat(isLeftOut(one, one, other)).isTrue();
        assertThat(isLeftOut(other, one, other)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "+12079460958, +442079460958",
        "+14155552671, (212) 555-2671",
        "(212) 555-2671, (213) 555-2671",
        "(451) 234-5678, (471) 234-5678",
        "03 12 34 56 78, 07 12 34 56 78",
        "+12079460958, #+442079460958",
        "(415) 555-2671, #+12125552671",
        "call me, #call you"
    })
    void butNoNumbersThatOnlyEndAlike(String one, String other) throws Exception {
        assertThat(isLeftOut(one, one, other)).isFalse();
        assertThat(isLeftOut(other, one, other)).isFalse();
    }

    @Test
    void aGuestMayHaveAThirdForm() throws Exception {
        assertThat(isLeftOut("(415) 555-2671", "+14155552671", "+14155552671")).isTrue();
        assertThat(isLeftOut("+14155552671", "(415) 555-2671", "415.555.2671")).isTrue();
        assertThat(isLeftOut("+442079460958", "+12079460958", "+12079460958")).isFalse();
    }

    private static boolean isLeftOut(String ofGuest, String ofOneLogin, String ofAnother) throws Exception {
        String file = "login,email,phone,phone_sha256/,i@x.org,%s/a,,%s/b,,%s"
                .formatted(cellsOf(ofGuest), cellsOf(ofOneLogin), cellsOf(ofAnother));
        return !unreadOfFirstRow(file).isEmpty();
    }

    private static String cellsOf(String form) throws NoSuchAlgorithmException {
        byte[] hash =
                MessageDigest.getInstance("SHA-256").digest(form.substring(1).getBytes(UTF_8));
        return switch (form.charAt(0)) {
            case '#' -> "," + HexFormat.of().formatHex(hash);
            case '%' -> "," + Base64.getUrlEncoder().encodeToString(hash);
            default -> form + ",";
        };
    }

    private static void assertFirstRowLosesItsPhone(String file) throws IOException {
        assertThat(unreadOfFirstRow(file)).containsExactly("phone:+14155552671");
    }

    private static List<String> unreadOfFirstRow(String file) throws IOException {
        var phones = new SharedPhones(rowsOf(file).header(), () -> new Normaliser(null));
        phones.findIn(rowsOf(file));
        return ((Row.Link) requireNonNull(phones.leftOutOf(rowsOf(file)).next())).unread();
    }

    private static CsvRows rowsOf(String file) throws IOException {
        byte[] text = file.replace('/', '\n').replace("#", "+14155552671").getBytes(UTF_8);
        return new CsvRows(new TextFile(new ByteArrayInputStream(text), UTF_8), CsvOptions.DEFAULT);
    }
}
