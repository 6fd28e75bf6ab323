package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.EventFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LastRowsTest {
    @TempDir
    private Path directory;

    private final FakeDestination tenant = new FakeDestination();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "login,email/ada,ada@x.co                            | true",
                "login,email/ada,ADA@x.co                            | true",
                "login,email/ada,ada@x.co/                           | false",
                "login,email/ada,\"ada@x.co\"                        | false",
                "login,email/ada,ada@x.co;                           | false",
                "cookie,phone/c1,+14155552671/c2,+14155552671        | false",
                "cookie,phone/c1,+49301234567/c2,+49301234567        | true",
                "login,email/ada,ada@x.com                           | false",
                "login,email/eve,ada@x.co                            | false",
                "login,email/,ada@x.co                               | false",
                "email,login,note/ada@x.co,ada,cu                    | false",
                "login,email/bob,bob@x.co/cy,bob@x.co                | true",
                "login,email/bob,bob@x.co/bob,bob@x.co               | false",
                "login,email/ada,ada@x.co/ada,ada@x.co               | false",
                "id,value/1,login:ada/1,email:ada@x.co               | true",
                "id,value/1,login:eve/1,email:ada@x.co               | false",
                "id,value/1,email:bob@x.co/2,login:cy/2,email:bob@x.co | true",
                "value,id/login:a,B1/login:b,B12/cookie:c,B1         | true",
                "value,id/login:a,B1/login:b,B2/cookie:c,B1          | false"
            })
    void aLastRowIsHeldBackOnlyIfItMayBeCutAndWouldJoinSomebodyElse(String table, boolean isHeld) throws IOException {
        tenant.profiles.add(List.of("login:eve", "email:ada@x.co", "email:ADA@x.co"));

        assertThat(holdsLastRowOf(table)).isEqualTo(isHeld);
    }

    @Test
    void orIfTheKeyCannotTell() throws IOException {
        tenant.isReadable = false;

        assertThat(holdsLastRowOf("login,email/ada,ada@x.com")).isTrue();
        assertThat(holdsLastRowOf("login,email/ada,ada@x.com/")).isFalse();
    }

    @Test
    void orIfItMayBeAnotherTenants() throws IOException {
        assertThat(holdsLastRowOf("login,brand/7,shop")).isFalse();

        tenant.beginsAnotherName = true;
        assertThat(holdsLastRowOf("login,brand/7,shop")).isTrue();
    }

    @Test
    void aLaterPartMayHaveTheOtherPerson() throws IOException {
        Files.writeString(directory.resolve("1.csv"), "login,email\neve,ada@x.co\n");

        assertThat(holdsLastRowOf("login,email/ada,ada@x.co")).isTrue();
    }

    private boolean holdsLastRowOf(String table) throws IOException {
        Files.writeString(directory.resolve("0.csv"), table.replace('/', '\n'));
        var layout = table.contains("value") ? new IdentifierTable("id", null, "value", ColumnChoice.KNOWN) : null;
        var options = new TableOptions(null, ColumnChoice.KNOWN, TableOptions.DEFAULT.times(), false, layout);
        try (var parts = new PartRows(new Formats(
                UTF_8,
                options,
                EventFormat.NATIVE,
                null,
                table.contains("brand") ? "brand" : null,
                _ -> Targets.SHOP,
                Set.of(),
                _ -> {}))) {
            parts.include(directory.toString());
            var rows = new LastRows(parts);
            FileCheck.run(List.of(), rows);
            rows.judge(_ -> tenant);
            rows.rewind();
            boolean isHeld = false;
            for (Row row = rows.next(); row != null; row = rows.next()) {
                isHeld |=
                        row instanceof Row.Unusable refused && refused.reason().contains("add a line break");
            }
            return isHeld;
        }
    }
}
