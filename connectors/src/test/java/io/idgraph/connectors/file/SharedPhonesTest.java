package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Normaliser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SharedPhonesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "login,email,phone/,i@x.org,#/a,,#/b,,#                    | [2]",
                "login,email,phone/a,,(415) 555-2671/b,,#/NULL,i@x.org,#   | [4]",
                "login,cookie,phone/a,,#/,c1,#/b,,#/,c2,+14155552672       | [3]",
                "login,email,phone,mobile/a,,,#/b,,,#/,i@x.org,#,#         | [4]",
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
    @ExpectedToFail("journal/bug-import-phone-in-two-forms.md")
    void matchesTwoSpellingsWithoutTheRegion() throws IOException {
        assertFirstRowLosesItsPhone("login,email,phone/,i@x.org,#/a,,#/b,,(415) 555-2671");
    }

    @Test
    @ExpectedToFail("journal/bug-import-phone-in-two-forms.md")
    void matchesANumberWithItsHash() throws IOException, NoSuchAlgorithmException {
        byte[] hash = MessageDigest.getInstance("SHA-256").digest("+14155552671".getBytes(UTF_8));
        assertFirstRowLosesItsPhone("login,email,phone,phone_sha256/,i@x.org,#,/a,,#,/b,,,"
                + HexFormat.of().formatHex(hash));
    }

    private static void assertFirstRowLosesItsPhone(String file) throws IOException {
        var phones = new SharedPhones(rowsOf(file).header(), () -> new Normaliser(null));
        phones.findIn(rowsOf(file));

        assertThat(phones.leftOutOf(rowsOf(file)).next())
                .isInstanceOfSatisfying(
                        Row.Link.class, row -> assertThat(row.unread()).containsExactly("phone:+14155552671"));
    }

    private static CsvRows rowsOf(String file) throws IOException {
        byte[] text = file.replace('/', '\n').replace("#", "+14155552671").getBytes(UTF_8);
        return new CsvRows(new TextFile(new ByteArrayInputStream(text), UTF_8), CsvOptions.DEFAULT);
    }
}
