package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.SchemaNode;
import org.jspecify.annotations.Nullable;

/** How the values of a Parquet column become the text that a CSV file would have. */
enum ParquetCells {
    TEXT,
    INTEGER,
    UNSIGNED,
    DECIMAL,
    UUID,
    TIME,
    FLOATING_POINT,
    NESTED,
    OTHER;

    static ParquetCells of(SchemaNode field) {
        if (!(field instanceof SchemaNode.PrimitiveNode column) || field.repetitionType() == RepetitionType.REPEATED) {
            return NESTED;
        }
        return switch (column.logicalType()) {
            case null -> ofPlain(column.type());
            case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.NullType _ -> TEXT;
            case LogicalType.IntType type -> type.isSigned() ? INTEGER : UNSIGNED;
            case LogicalType.DecimalType _ -> DECIMAL;
            case LogicalType.UuidType _ -> UUID;
            case LogicalType.TimestampType _, LogicalType.DateType _ -> TIME;
            case LogicalType.Float16Type _ -> FLOATING_POINT;
            default -> OTHER;
        };
    }

    /** Older writers mark no text as text, and Spark's times are INT96. */
    private static ParquetCells ofPlain(PhysicalType type) {
        return switch (type) {
            case BYTE_ARRAY -> TEXT;
            case INT32, INT64 -> INTEGER;
            case INT96 -> TIME;
            case FLOAT, DOUBLE -> FLOATING_POINT;
            case BOOLEAN, FIXED_LEN_BYTE_ARRAY -> OTHER;
        };
    }

    /** Why such values cannot be read for this column, or null. */
    @Nullable
    String problemAs(Column column, Times times) {
        String leaveOut = ", or leave it out with --ignore '" + column.name() + "'";
        return switch (this) {
            case TEXT, INTEGER, UNSIGNED, DECIMAL, UUID -> null;
            case TIME -> {
                if (!column.isTime()) {
                    yield "holds times, and no identifiers. Read it with --column '" + column.name() + "=ts'"
                            + leaveOut;
                }
                yield times.hasPattern() ? "holds times and no text, so it needs no --time-format" : null;
            }
            case FLOATING_POINT ->
                "holds floating-point numbers, which may have lost digits, so that two IDs have become one. Export it as"
                        + " integers or text" + leaveOut;
            case NESTED -> "holds lists or structures. Export a column or a row for each of their values" + leaveOut;
            case OTHER -> "holds neither text, integers nor UUIDs. Export it as text" + leaveOut;
        };
    }

    /** For a value that is not null, of a column that has no problem. */
    String text(RowReader row, int column) {
        return switch (this) {
            case TEXT -> new String(row.getBinary(column), UTF_8);
            case UNSIGNED ->
                row.getRawValue(column) instanceof Integer small
                        ? Integer.toUnsignedString(small)
                        : Long.toUnsignedString(row.getLong(column));
            // BigQuery gives every NUMERIC nine decimals.
            case DECIMAL -> row.getDecimal(column).stripTrailingZeros().toPlainString();
            default -> row.getValue(column).toString();
        };
    }
}
