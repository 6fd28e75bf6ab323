package io.idgraph.connectors.file;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/** A Parquet file's columns, one row group at a time. The footer's total of rows is not used, since some writers leave it 0. */
final class ParquetFile implements Closeable {
    /** Python writes NaN into its JSON. */
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    /** Values are taken from the readers, so it is never called. */
    private static final PrimitiveConverter NO_CONVERTER = new PrimitiveConverter() {};

    private final ParquetFileReader reader;
    private final List<Type> fields;

    ParquetFile(InputFile input) throws IOException {
        reader = ParquetFileReader.open(
                input,
                ParquetReadOptions.builder(new PlainParquetConfiguration())
                        .withCodecFactory(new ParquetCodecs())
                        .usePageChecksumVerification()
                        .build());
        fields = reader.getFileMetaData().getSchema().getFields();
    }

    List<Type> fields() {
        return fields;
    }

    /** The names of indexes that pandas stored as a range in the metadata, because their numbers are evenly spaced. */
    List<String> rangeIndexes() throws IOException {
        String pandas = reader.getFileMetaData().getKeyValueMetaData().getOrDefault("pandas", "{}");
        List<String> names = new ArrayList<>();
        for (JsonNode index : JSON.readTree(pandas).path("index_columns")) {
            if (index.path("name").isTextual()) {
                names.add(index.path("name").textValue());
            }
        }
        return names;
    }

    int groups() {
        return reader.getRowGroups().size();
    }

    long rowsIn(int group) {
        return reader.getRowGroups().get(group).getRowCount();
    }

    long rows() {
        return reader.getRowGroups().stream()
                .mapToLong(BlockMetaData::getRowCount)
                .sum();
    }

    /** A reader at the first value of each column of these fields, for a group that has rows. */
    List<ColumnReader> read(int group, List<Type> wanted) throws IOException {
        var projection = new MessageType("wanted", wanted);
        reader.setRequestedSchema(projection);
        PageReadStore pages = reader.readRowGroup(group);
        List<ColumnReader> columns = new ArrayList<>();
        for (ColumnDescriptor column : projection.getColumns()) {
            if (column.getMaxRepetitionLevel() == 0
                    && pages.getPageReader(column).getTotalValueCount() != rowsIn(group)) {
                throw new IOException("a column has more or fewer values than its row group has rows");
            }
            columns.add(new ColumnReaderImpl(column, pages.getPageReader(column), NO_CONVERTER, null));
        }
        return columns;
    }

    /** Whether a field has anything but nulls and empty lists. */
    boolean hasValues(Type field) throws IOException {
        for (int group = 0; group < groups(); group++) {
            for (ColumnReader column : rowsIn(group) == 0 ? List.<ColumnReader>of() : read(group, List.of(field))) {
                // A list of nulls has several entries in one row.
                for (long row = 0; row < rowsIn(group); ) {
                    if (!isNull(column)) {
                        return true;
                    }
                    column.consume();
                    row += column.getCurrentRepetitionLevel() == 0 ? 1 : 0;
                }
            }
        }
        return false;
    }

    static boolean isNull(ColumnReader column) {
        return column.getCurrentDefinitionLevel() < column.getDescriptor().getMaxDefinitionLevel();
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
