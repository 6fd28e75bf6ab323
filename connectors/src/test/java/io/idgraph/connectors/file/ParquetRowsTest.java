package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.EventFormat;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that pyarrow and DuckDB wrote, by the script beside them. */
class ParquetRowsTest {
    private static final Path FILES = Path.of("src/test/resources/parquet");
    private static final List<String> PEOPLE = List.of(
            "1 1769851800250 [login:7, email:ada@example.com]",
            "2 0 [login:9007199254740993]",
            "3 1769851800250 [email:cy@example.com]");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "arrow-none",
                "arrow-gzip",
                "arrow-snappy",
                "arrow-zstd",
                "arrow-lz4",
                "arrow-pages-v2",
                "arrow-int96",
                "arrow-namesakes",
                "duckdb",
                "duckdb-v2"
            })
    void readsEachWritersAndCodecsFile(String name) throws IOException {
        assertThat(rows(FILES.resolve(name + ".parquet").toString(), Map.of())).isEqualTo(PEOPLE);
    }

    @ParameterizedTest
    @CsvSource({
        "u64, 18446744073709551615",
        "u32, 4294967295",
        "small, -5",
        "wide, 12345678901234567890123456789",
        "fixed.point, 1200",
        "uuid, 6f1e1c1a-3c1b-4b8e-9d53-0a4f6f5f7a10",
        "bytes, abc"
    })
    void givesEveryDigitOfAnId(String column, String value) throws IOException {
        assertThat(types(Map.of(column, "login", "nothing", "cookie"))).containsExactly("1 0 [login:" + value + "]");
    }

    @ParameterizedTest
    @CsvSource({"day, 1769814000000", "local, 1769848200000"})
    void aTimeWithoutAZoneIsInTheGivenOne(String column, long ts) throws IOException {
        assertThat(types(Map.of(column, "ts", "small", "login"))).containsExactly("1 " + ts + " [login:-5]");
    }

    @ParameterizedTest
    @CsvSource({"real, floating-point", "flag, neither text", "day, times", "struct, lists or structures"})
    void refusesOtherColumnsOfIdsByName(String column, String what) {
        assertThatThrownBy(() -> types(Map.of(column, "login"))).hasMessageContainingAll('"' + column + '"', what);
    }

    @Test
    void readsAFolderAsSparkWritesIt() throws IOException {
        Path day = Files.createDirectory(directory.resolve("day=2026-01-31"));
        Files.copy(FILES.resolve("arrow-int96.parquet"), day.resolve("part-00000-c000.snappy.parquet"));
        Files.copy(FILES.resolve("arrow-gzip.parquet"), day.resolve("part-00001.parquet.gz"));
        Files.writeString(day.resolve(".part-00000-c000.snappy.parquet.crc"), "crc");
        Files.createFile(directory.resolve("_SUCCESS"));

        assertThat(rows(directory.toString(), Map.of())).hasSize(6).startsWith(PEOPLE.toArray(String[]::new));

        Files.createDirectory(directory.resolve("_delta_log"));
        assertThatThrownBy(() -> rows(directory.toString(), Map.of())).hasMessageContaining("deleted rows");
    }

    @Test
    void readsAPipe() throws IOException {
        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(Files.readAllBytes(FILES.resolve("duckdb.parquet"))));
        try {
            assertThat(rows("-", Map.of())).isEqualTo(PEOPLE);
        } finally {
            System.setIn(original);
        }
    }

    /** A {@link BadFileException} would let the rows before it be sent. */
    @Test
    void damageEndsTheImport() throws IOException {
        byte[] whole = Files.readAllBytes(FILES.resolve("arrow-pages-v2.parquet"));
        byte[] flipped = new String(whole, ISO_8859_1).replace("ada@", "ida@").getBytes(ISO_8859_1);
        for (byte[] bytes : List.of(Arrays.copyOf(whole, whole.length / 2), flipped)) {
            Path file = Files.write(directory.resolve("damaged"), bytes);

            assertThatThrownBy(() -> rows(file.toString(), Map.of()))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("as Parquet");
        }
    }

    private static List<String> types(Map<String, String> columns) throws IOException {
        return rows(FILES.resolve("types.parquet").toString(), columns);
    }

    private static List<String> rows(String path, Map<String, String> types) throws IOException {
        var columns = new ColumnChoice(types, Set.of(), Set.of(), Set.of());
        var options = new TableOptions(null, columns, new Times(null, ZoneId.of("Europe/Berlin")));
        List<String> found = new ArrayList<>();
        try (var rows = new PartRows(
                new Formats(UTF_8, options, EventFormat.NATIVE, null, null, _ -> Targets.SHOP, Set.of(), _ -> {}))) {
            rows.include(path);
            for (Row row = rows.next(); row != null; row = rows.next()) {
                found.add(
                        row instanceof Row.Link link
                                ? row.line() + " " + link.event().ts() + " " + row.identifiers()
                                : row.toString());
            }
        }
        return found;
    }
}
