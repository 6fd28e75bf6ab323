package io.idgraph.connectors.file;

import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How to read a CSV file.
 *
 * @param delimiter null to take the one that the header uses
 * @param isConfirmed whether the user vouches that each row's emails and phones are its person's own
 */
public record CsvOptions(@Nullable Character delimiter, ColumnChoice columns, Times times, boolean isConfirmed) {
    public static final CsvOptions DEFAULT = new CsvOptions(null, ColumnChoice.KNOWN, new Times(null, ZoneOffset.UTC));

    public CsvOptions(@Nullable Character delimiter, ColumnChoice columns, Times times) {
        this(delimiter, columns, times, false);
    }
}
