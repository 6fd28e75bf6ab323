package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.EventFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table that may have deleted rows stops the checks, and so is never sent. */
class DeletedRowsTest {
    private static final Path FILES = Path.of("src/test/resources/parquet");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({
        "__operation, CREATED, REMOVED",
        "_fivetran_deleted, false, true",
        "_fivetran_active, TRUE, FALSE",
        "_sdc_deleted_at, NULL, 2026-03-01 09:00:00",
        "deleted_at, 0000-00-00 00:00:00, 1767225600",
        "IsDeleted, 0, 1",
        "_change_type, update_postimage, update_preimage",
        "METADATA$ACTION, INSERT, DELETE",
        "Op, U, D",
        "__$operation, 4, 3"
    })
    void aMarkedRowStopsTheImport(String column, String standing, String deleted) throws IOException {
        String table = "login," + column + "\nann,\nbob," + standing + "\n";
        Path file = Files.writeString(directory.resolve("people.csv"), table);
        check(file, Set.of());

        Files.writeString(file, table + "cy," + deleted + "\n");
        assertThatThrownBy(() -> check(file, Set.of())).hasMessageContainingAll("line 4", "--ignore '" + column);
        check(file, Set.of(column));
    }

    @ParameterizedTest
    @CsvSource({
        "_fivetran_deleted, deleted_at, deleted",
        "deleted_at, deleted, _fivetran_deleted",
        "deleted, _fivetran_deleted, deleted_at"
    })
    void inParquetAMarkMayBeOfAnyType(String column, String other, String third) {
        assertThatThrownBy(() -> check(FILES.resolve("marks.parquet"), Set.of(other, third)))
                .hasMessageContainingAll("line 3", "--ignore '" + column + "'");
    }

    @Test
    void aMarkedFolderStopsTheImport() throws IOException {
        Files.writeString(
                Files.createDirectory(directory.resolve("deleted=false")).resolve("0.csv"), "login\nann\n");
        check(directory, Set.of());

        Files.writeString(
                Files.createDirectory(directory.resolve("deleted=true")).resolve("0.csv"), "login\nbob\n");
        assertThatThrownBy(() -> check(directory, Set.of())).hasMessageContaining("--ignore 'deleted'");
        check(directory, Set.of("deleted"));
    }

    @ParameterizedTest
    @CsvSource({"_delta_log/0.json", ".hoodie/hoodie.properties", "metadata/00002-9a7e.metadata.json"})
    void noPartOfATableWithALogIsRead(String log) throws IOException {
        Path region = Files.createDirectories(directory.resolve("table/data/region=eu"));
        Path file = Files.copy(FILES.resolve("duckdb.parquet"), region.resolve("0.parquet"));
        Path link = Files.createSymbolicLink(directory.resolve("latest"), region);
        Path entry = directory.resolve("table").resolve(log);
        check(region, Set.of());

        Files.createDirectory(entry.getParent());
        Files.writeString(entry, "{}");
        for (Path path : List.of(region.getParent(), region, file, link)) {
            assertThatThrownBy(() -> check(path, Set.of())).hasMessageContaining("deleted rows");
        }
    }

    private static void check(Path path, Set<String> ignored) throws IOException {
        var options = TableOptions.DEFAULT.with(new ColumnChoice(Map.of(), Set.of(), ignored, Set.of()));
        try (var rows = new PartRows(
                new Formats(UTF_8, options, EventFormat.NATIVE, null, null, _ -> Targets.SHOP, ignored, _ -> {}))) {
            rows.include(path.toString());
            FileCheck.run(List.of(), rows);
        }
    }
}
