package io.idgraph.connectors.file;

import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How to read a CSV file.
 *
 * @param delimiter null to take the one that the header uses
 */
public record CsvOptions(@Nullable Character delimiter, ColumnChoice columns, Times times) {
    public static final CsvOptions DEFAULT = new CsvOptions(null, ColumnChoice.KNOWN, new Times(null, ZoneOffset.UTC));
}
