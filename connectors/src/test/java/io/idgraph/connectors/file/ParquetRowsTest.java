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
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that pyarrow, DuckDB, Spark and pandas wrote, by the scripts beside them. */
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
                "arrow-brotli",
                "fastparquet-lz4",
                "pandas-attrs",
                "arrow-empty-columns",
                "arrow-empty-group",
                "arrow-no-total",
                "arrow-pages-v2",
                "arrow-int96",
                "arrow-namesakes",
                "duckdb",
                "duckdb-v2"
            })
    void readsEachWritersAndCodecsFile(String name) throws IOException {
        assertThat(rowsOf(name, Map.of())).isEqualTo(PEOPLE);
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
    void readsSparksLz4() throws IOException {
        List<Integer> ids = List.of(147305297, 893629122, 199726903);
        assertThat(rowsOf("spark-lz4-small", Map.of())).isEqualTo(logins(9, row -> "" + ids.get(row / 3)));
    }

    @Test
    void readsSparksLz4InSeveralChunks() throws IOException {
        assertThat(rowsOf("spark-lz4-large", Map.of()))
                .isEqualTo(logins(6000, row -> "%200d".formatted(row / 4).replace(' ', 'u')));
    }

    @Test
    void aColumnIsEmptyOnlyIfAllItsRowGroupsAre() {
        assertThatThrownBy(() -> rowsOf("late-float", Map.of())).hasMessageContaining("floating-point");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bytes", "fixed"})
    void bareBytesAreReadOnlyAsADigest(String column) throws IOException {
        assertThat(rowsOf("digests", Map.of(column, "email_sha256")))
                .containsExactly("1 0 [email_sha256:b5fc85e55755f9e0d030a10ab4429b6b2944855f9a0d60077fe832becbc41d72]");
        assertThatThrownBy(() -> rowsOf("digests", Map.of(column, "login")))
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContainingAll('"' + column + '"', "binary");
    }

    @Test
    void stopsAtIdsThatPandasLeftOutOfTheRows() {
        assertThatThrownBy(() -> rowsOf("range-index", Map.of())).hasMessageContainingAll("user_id", "reset_index()");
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
        return rowsOf("types", columns);
    }

    private static List<String> logins(int rows, IntFunction<String> login) {
        return IntStream.range(0, rows)
                .mapToObj(row -> (row + 1) + " 0 [login:" + login.apply(row) + "]")
                .toList();
    }

    private static List<String> rowsOf(String name, Map<String, String> columns) throws IOException {
        return rows(FILES.resolve(name + ".parquet").toString(), columns);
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
