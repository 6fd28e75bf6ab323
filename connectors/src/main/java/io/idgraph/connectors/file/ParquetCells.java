package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.graph.identifier.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.HexFormat;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** How the values of a Parquet column become the text that a CSV file would have. */
enum ParquetCells {
    TEXT,
    /** Older writers mark no text as text, and SQL's hash functions give bare bytes. */
    BYTES,
    INTEGER,
    UNSIGNED,
    DECIMAL,
    UUID,
    TIME,
    BOOLEAN,
    FLOATING_POINT,
    NESTED,
    OTHER;

    private static final int BYTES_OF_SHA256 = 32;

    static ParquetCells of(Type field) {
        if (!field.isPrimitive() || field.isRepetition(Type.Repetition.REPEATED)) {
            return NESTED;
        }
        return switch (field.getLogicalTypeAnnotation()) {
            case null -> ofPlain(field.asPrimitiveType().getPrimitiveTypeName());
            case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.EnumLogicalTypeAnnotation _ -> TEXT;
            case LogicalTypeAnnotation.IntLogicalTypeAnnotation type -> type.isSigned() ? INTEGER : UNSIGNED;
            case DecimalLogicalTypeAnnotation _ -> DECIMAL;
            case LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _ -> UUID;
            case TimestampLogicalTypeAnnotation _, LogicalTypeAnnotation.DateLogicalTypeAnnotation _ -> TIME;
            case LogicalTypeAnnotation.Float16LogicalTypeAnnotation _ -> FLOATING_POINT;
            default -> OTHER;
        };
    }

    /** Spark's times are INT96. */
    private static ParquetCells ofPlain(PrimitiveTypeName type) {
        return switch (type) {
            case BINARY, FIXED_LEN_BYTE_ARRAY -> BYTES;
            case INT32, INT64 -> INTEGER;
            case INT96 -> TIME;
            case FLOAT, DOUBLE -> FLOATING_POINT;
            case BOOLEAN -> BOOLEAN;
        };
    }

    /** Why such values cannot be read for this column, or null. */
    @Nullable
    String problemAs(Column column, Times times) {
        // A mark of deletion, for instance.
        if (column.type() == null
                && (this == TIME || this == BOOLEAN || (this == FLOATING_POINT && column.marksDeletion()))) {
            return null;
        }
        return switch (this) {
            case TEXT, BYTES, INTEGER, UNSIGNED, DECIMAL, UUID -> null;
            case TIME -> {
                if (!column.isTime()) {
                    yield "holds times, and no identifiers. Read it with --column '" + column.name() + "=ts'"
                            + orLeaveOut(column);
                }
                yield times.hasPattern() ? "holds times and no text, so it needs no --time-format" : null;
            }
            case FLOATING_POINT ->
                "holds floating-point numbers, which may have lost digits, so that two IDs have become one. Export it as"
                        + " integers or text" + orLeaveOut(column);
            case NESTED ->
                "holds lists or structures. Export a column or a row for each of their values" + orLeaveOut(column);
            case BOOLEAN, OTHER -> "holds neither text, integers nor UUIDs. Export it as text" + orLeaveOut(column);
        };
    }

    static String orLeaveOut(Column column) {
        return ", or leave it out with --ignore '" + column.name() + "'";
    }

    /** For a value that is not null, of a column that has no problem. */
    String text(ColumnReader value, Column column) throws IOException {
        PrimitiveType type = value.getDescriptor().getPrimitiveType();
        boolean isSmall = type.getPrimitiveTypeName() == PrimitiveTypeName.INT32;
        return switch (this) {
            case TEXT -> value.getBinary().toStringUsingUTF8();
            case BYTES -> ofBytes(value.getBinary().getBytes(), column);
            case INTEGER -> Long.toString(isSmall ? value.getInteger() : value.getLong());
            case UNSIGNED ->
                isSmall ? Integer.toUnsignedString(value.getInteger()) : Long.toUnsignedString(value.getLong());
            // BigQuery gives every NUMERIC nine decimals.
            case DECIMAL -> decimal(value, type).stripTrailingZeros().toPlainString();
            case UUID -> {
                ByteBuffer bytes = ByteBuffer.wrap(value.getBinary().getBytes());
                yield new java.util.UUID(bytes.getLong(), bytes.getLong()).toString();
            }
            case TIME -> time(value, type);
            case BOOLEAN -> Boolean.toString(value.getBoolean());
            case FLOATING_POINT -> Double.toString(floatingPoint(value, type));
            case NESTED, OTHER -> throw new IllegalStateException(this + " has no text");
        };
    }

    private static String ofBytes(byte[] bytes, Column column) throws IOException {
        String text = new String(bytes, UTF_8);
        if (column.type() == null || !TextFile.isGarbled(text)) {
            return text;
        }
        if (bytes.length == BYTES_OF_SHA256
                && (column.type().equals(Kind.EMAIL_HASH) || column.type().equals(Kind.PHONE_HASH))) {
            return HexFormat.of().formatHex(bytes);
        }
        throw new IOException("the column \"" + column.name() + "\" holds binary values. Export it as text, spelt as in"
                + " your events" + orLeaveOut(column));
    }

    private static BigDecimal decimal(ColumnReader value, PrimitiveType type) {
        int scale = ((DecimalLogicalTypeAnnotation) type.getLogicalTypeAnnotation()).getScale();
        return switch (type.getPrimitiveTypeName()) {
            case INT32 -> BigDecimal.valueOf(value.getInteger(), scale);
            case INT64 -> BigDecimal.valueOf(value.getLong(), scale);
            default -> new BigDecimal(new BigInteger(value.getBinary().getBytes()), scale);
        };
    }

    /** pandas stores flags so if some are missing. */
    private static double floatingPoint(ColumnReader value, PrimitiveType type) {
        return switch (type.getPrimitiveTypeName()) {
            case DOUBLE -> value.getDouble();
            case FLOAT -> value.getFloat();
            default -> Float.float16ToFloat(value.getBinary().get2BytesLittleEndian());
        };
    }

    private static String time(ColumnReader value, PrimitiveType type) {
        if (type.getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
            NanoTime time = NanoTime.fromBinary(value.getBinary());
            return LocalDate.EPOCH
                    .with(JulianFields.JULIAN_DAY, time.getJulianDay())
                    .atStartOfDay()
                    .plusNanos(time.getTimeOfDayNanos())
                    .toInstant(ZoneOffset.UTC)
                    .toString();
        }
        if (!(type.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation stamp)) {
            return LocalDate.ofEpochDay(value.getInteger()).toString();
        }
        Instant time = Instant.EPOCH.plus(
                value.getLong(),
                switch (stamp.getUnit()) {
                    case MILLIS -> ChronoUnit.MILLIS;
                    case MICROS -> ChronoUnit.MICROS;
                    case NANOS -> ChronoUnit.NANOS;
                });
        return (stamp.isAdjustedToUTC() ? time : LocalDateTime.ofInstant(time, ZoneOffset.UTC)).toString();
    }
}
