package io.idgraph.connectors.file;

import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * How to read a CSV or Parquet file.
 *
 * @param delimiter null to take the one that the header uses
 * @param isConfirmed whether the user vouches that each row's emails and phones are its person's own
 * @param identifierTable null unless each row has one identifier of an old profile
 */
public record TableOptions(
        @Nullable Character delimiter,
        ColumnChoice columns,
        Times times,
        boolean isConfirmed,
        @Nullable IdentifierTable identifierTable) {
    public static final TableOptions DEFAULT =
            new TableOptions(null, ColumnChoice.KNOWN, new Times(null, ZoneOffset.UTC));

    public TableOptions(@Nullable Character delimiter, ColumnChoice columns, Times times) {
        this(delimiter, columns, times, false, null);
    }

    TableOptions with(ColumnChoice other) {
        return new TableOptions(delimiter, other, times, isConfirmed, identifierTable);
    }

    /** Whether a row with this cell may be the header. */
    boolean recognises(String name) {
        return identifierTable == null
                ? columns.recognises(name)
                : identifierTable.ownColumns().anyMatch(name::equalsIgnoreCase);
    }
}
