package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvRowsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "login,email\n007,zoë@example.com\n",
                "login,email\r\n007,zoë@example.com",
                "login,email\r007,zoë@example.com\r",
                "\uFEFFLogin;EMAIL\n007;zoë@example.com\n;\n\n",
                "\"login\"\t\"email\"\n\"007\"\t\"zoë@example.com\"\n",
                " login | email \n 007 | zoë@example.com \n",
                "login,email,,\n\n=\"007\",zoë@example.com,,\nlogin,email,,\n",
                "sep=;\nlogin;email\n007;zoë@example.com\n",
                "Customers,\nMarch, 2026\n,\nlogin,email\n007,zoë@example.com\n",
                "login,email,phone,device\n007,zoë@example.com,#N/A\n"
            })
    void readsFilesAsSpreadsheetsSaveThem(String file) throws IOException {
        assertThat(read(file)).singleElement().asString().endsWith(" 0 [login:007, email:zoë@example.com]");
    }

    @Test
    void readsOtherEncodingsByTheirMarkOrByNameAndNeverGuesses() throws IOException {
        String file = "login\nzoë\n";
        assertThat(read(("\uFEFF" + file).getBytes(UTF_16LE), UTF_8, CsvOptions.DEFAULT))
                .containsExactly("2 0 [login:zoë]");
        assertThat(read(file.getBytes(ISO_8859_1), ISO_8859_1, CsvOptions.DEFAULT))
                .containsExactly("2 0 [login:zoë]");
        assertThat(read(file.getBytes(ISO_8859_1), UTF_8, CsvOptions.DEFAULT))
                .containsExactly("2 column 1: " + TextFile.WRONG_ENCODING);
    }

    @Test
    void refusesDamagedRowsByTheLineOnWhichTheyStart() throws IOException {
        List<String> rows = read("""
                login,phone,ts

                "a
                b",,
                c,4.15556E+09,
                d,,01/02/2026
                Doe, Jane,,x
                ,,0
                e,(415) 555-0123,
                Total: 6 rows
                """);

        assertThat(rows)
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("3 column 1: the cell runs over several lines"),
                        row -> assertThat(row).startsWith("5 column 2: a spreadsheet has rounded"),
                        row -> assertThat(row)
                                .startsWith("6 cannot read the time")
                                .contains("--time-format"),
                        row -> assertThat(row).startsWith("7 column 4: a value under no column name"),
                        row -> assertThat(row).isEqualTo("8 the row has no identifier"),
                        row -> assertThat(row).isEqualTo("9 0 [login:e, phone:(415) 555-0123]"),
                        row -> assertThat(row).startsWith("10 the line has no delimiter"));
    }

    @Test
    void renamesAndIgnoresColumns() throws IOException {
        CsvOptions options = new CsvOptions(
                null,
                Map.of("e-mail", "email", "Seen at", "ts"),
                Set.of("notes"),
                new Times("dd.MM.yyyy HH:mm", ZoneId.of("Europe/Berlin")));
        String file = "E-Mail;Notes;Seen at;email\na@x.org;\"two\nlines\";01.01.2026 01:00;b@x.org\n";

        assertThat(read(file.getBytes(UTF_8), UTF_8, options))
                .containsExactly("2 1767225600000 [email:a@x.org, email:b@x.org]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1767225600000",
                "2026-01-01",
                "2026-01-01 00:00",
                "2026-01-01T00:00:00.000Z",
                "2026-01-01T05:30:00+05:30",
                "2026-01-01 02:00:00+02",
                "2026-01-01 00:00:00 UTC"
            })
    void readsUnambiguousTimes(String time) throws IOException {
        assertThat(read("login,ts\na," + time)).containsExactly("2 1767225600000 [login:a]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1767225600", "46023", "20260101", "2026-02-30", "1/1/26", "1.76723E+12"})
    void refusesTimesThatWouldBeMisread(String time) throws IOException {
        assertThat(read("login,ts\na," + time))
                .singleElement()
                .asString()
                .contains(time)
                .doesNotContain("login:a");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "''                      | line 1: found no header",
                "login,First Name        | --ignore \"First Name\"",
                "u1,ada@example.com      | is not an identifier type",
                "ts                      | needs an identifier type",
                "login,ts,TS             | at most one ts",
                "login,email/a,b/c,\"d/e | line 3: a quoted cell does not end"
            })
    void stopsWithTheCauseWhenItCannotGoOn(String file, String message) {
        assertThatThrownBy(() -> read(file.replace('/', '\n')))
                .isInstanceOf(BadFileException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aMissingQuoteCannotSwallowAHugeFile() {
        String file = "login\n\"open\n" + "row\n".repeat(TextFile.ROW_CHARS_MAX);

        assertThatThrownBy(() -> read(file)).hasMessageStartingWith("line 2: the row is over a million");
    }

    private static List<String> read(String file) throws IOException {
        return read(file.getBytes(UTF_8), UTF_8, CsvOptions.DEFAULT);
    }

    private static List<String> read(byte[] file, Charset encoding, CsvOptions options) throws IOException {
        Rows rows = new CsvRows(new TextFile(new ByteArrayInputStream(file), encoding), options);
        List<String> described = new ArrayList<>();
        for (Row row = rows.next(); row != null; row = rows.next()) {
            described.add(row.line() + " "
                    + (row instanceof Row.Link link
                            ? link.event().ts() + " " + link.event().identifiers()
                            : ((Row.Unusable) row).reason()));
        }
        return described;
    }
}
