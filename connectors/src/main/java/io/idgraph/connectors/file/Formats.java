package io.idgraph.connectors.file;

import io.idgraph.client.EventFormat;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads each part as what its first bytes show it to be: Parquet, JSON Lines or CSV.
 *
 * @param whyNotJson names an option that was given, and that is only for tables
 * @param place the column or field that names each row's tenant, or null if all rows have one
 * @param targets as for {@link Routing}
 */
public record Formats(
        Charset encoding,
        TableOptions table,
        EventFormat events,
        @Nullable String whyNotJson,
        @Nullable String place,
        Function<String, @Nullable Target> targets,
        Set<String> ignored,
        Consumer<String> remarks)
        implements PartRows.Format {
    private static final String SKIPPED_ENTRIES =
            "Skipping the log's policies, parts and expiries, which only a cluster writes. The tenant's own policy applies.";

    @Override
    public @Nullable Rows rowsOf(ImportSource source, Part part) throws IOException {
        for (Map.Entry<String, String> folder : part.partition().entrySet()) {
            Predicate<String> isMark = DeletionMarks.in(folder.getKey());
            if (isMark != null
                    && isMark.test(folder.getValue())
                    && ignored.stream().noneMatch(folder.getKey()::equalsIgnoreCase)) {
                throw new BadFileException(DeletionMarks.problem(folder.getKey(), folder.getValue()));
            }
        }
        var routing = new Routing(place, targets, part.partition(), ignored);
        TableOptions options =
                table.with(table.columns().inFolders(part.partition().keySet()));
        if (source.isParquet()) {
            return new ParquetRows(source.asParquet(), part.path(), options, routing);
        }
        var text = new TextFile(source.open(), encoding);
        if (!part.name().isEmpty() && text.isBlank()) {
            return null;
        }
        if (!text.looksLikeJson()) {
            return new CsvRows(text, options, routing);
        }
        if (whyNotJson != null) {
            throw new IOException(whyNotJson);
        }
        return new JsonLines(text, events, routing, ignored, () -> remarks.accept(SKIPPED_ENTRIES));
    }
}
