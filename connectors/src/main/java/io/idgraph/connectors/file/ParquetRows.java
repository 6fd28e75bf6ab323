package io.idgraph.connectors.file;

import dev.hardwood.InputFile;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file's rows as it would a CSV file's. They are numbered from 1, and only the needed columns are decoded. */
final class ParquetRows implements HeadedRows {
    /** Kept, since the logging framework forgets the level of a logger that nobody holds. */
    private static final Logger LIBRARYS_LOG = Logger.getLogger("dev.hardwood");

    static {
        LIBRARYS_LOG.setLevel(Level.WARNING);
    }

    /** @param place among the file's columns */
    private record Read(int place, String name, ParquetCells cells) {}

    private final String name;
    private final ParquetFileReader file;
    private final Header header;
    private final RowMaker maker;
    private final List<Read> read = new ArrayList<>();
    private @Nullable RowReader rows;
    private boolean decodesAll;
    private long line;

    ParquetRows(InputFile input, String name, TableOptions options, Routing routing) throws IOException {
        this.name = name;
        try {
            file = ParquetFileReader.open(input);
        } catch (IOException | RuntimeException e) {
            throw unreadable(e);
        }
        try {
            List<SchemaNode> fields = file.getFileSchema().getRootNode().children();
            header = new Header(
                    new HeadRow(0, ',', fields.stream().map(SchemaNode::name).toList()), options);
            maker = new RowMaker(header, options, routing);
            for (int i = 0; i < fields.size(); i++) {
                include(i, fields.get(i), options.times());
            }
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    private void include(int place, SchemaNode field, Times times) throws BadFileException {
        Column column = header.columns().get(place);
        ParquetCells cells = ParquetCells.of(field);
        String problem = cells.problemAs(column, times);
        if (problem != null && maker.decidesEvents(place)) {
            throw new BadFileException("the column \"" + column.name() + "\" " + problem);
        }
        if (problem == null && maker.reads(place)) {
            read.add(new Read(place, field.name(), cells));
        }
    }

    @Override
    public Header header() {
        return header;
    }

    @Override
    public double fractionRead() {
        return (double) line / Math.max(1, file.getFileMetaData().numRows());
    }

    @Override
    public @Nullable Row next() throws IOException {
        for (List<String> cells = nextCells(); cells != null; cells = nextCells()) {
            Row row = SpreadsheetCells.areEmpty(cells) ? null : maker.toRow(line, cells);
            if (row != null) {
                return row;
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        try (file) {
            if (rows != null) {
                rows.close();
            }
        }
    }

    private @Nullable List<String> nextCells() throws IOException {
        try {
            if (line == file.getFileMetaData().numRows()) {
                return null;
            }
            if (rows == null) {
                String[] names = read.stream().map(Read::name).toArray(String[]::new);
                decodesAll = !Arrays.stream(names).allMatch(this::canProject);
                rows = file.buildRowReader()
                        .projection(decodesAll ? ColumnProjection.all() : ColumnProjection.columns(names))
                        .build();
            }
            if (!rows.hasNext()) {
                throw new IOException("it has fewer rows than it says");
            }
            rows.next();
            line++;
            String[] cells = new String[header.columns().size()];
            Arrays.fill(cells, "");
            // The reader has the chosen columns in the file's order.
            for (int i = 0; i < read.size(); i++) {
                int index = decodesAll ? read.get(i).place : i;
                if (!rows.isNull(index)) {
                    cells[read.get(i).place] =
                            SpreadsheetCells.text(read.get(i).cells.text(rows, index));
                }
            }
            return Arrays.asList(cells);
        } catch (IOException | RuntimeException e) {
            throw unreadable(e);
        }
    }

    /** A projection takes a name with a dot for a path, and any other for the first field of that name at any depth. */
    private boolean canProject(String column) {
        return !column.contains(".")
                && file.getFileSchema().getColumns().stream()
                                .filter(leaf -> leaf.name().equals(column))
                                .count()
                        == 1;
    }

    /** No {@link BadFileException}, so that the checks end the import before any row is sent. */
    private IOException unreadable(Exception cause) {
        Throwable root = Stream.<Throwable>iterate(cause, Objects::nonNull, Throwable::getCause)
                .toList()
                .getLast();
        return new IOException(
                "cannot read " + name + " as Parquet: " + Objects.requireNonNullElse(root.getMessage(), root), cause);
    }
}
