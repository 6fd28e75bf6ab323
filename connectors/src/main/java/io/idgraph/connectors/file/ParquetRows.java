package io.idgraph.connectors.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file's rows as it would a CSV file's. They are numbered from 1, and only the needed columns are decoded. */
final class ParquetRows implements HeadedRows {
    /** @param place among the file's columns */
    private record Read(int place, Type field, ParquetCells cells) {}

    private final String name;
    private final ParquetFile file;
    private final Header header;
    private final RowMaker maker;
    private final List<Read> read = new ArrayList<>();
    private final long rows;
    private List<ColumnReader> values = List.of();
    private int nextGroup;
    private long endOfGroup;
    private long line;

    ParquetRows(InputFile input, String name, TableOptions options, Routing routing) throws IOException {
        this.name = name;
        try {
            file = new ParquetFile(input);
            rows = file.rows();
            List<String> stored = file.fields().stream().map(Type::getName).toList();
            List<String> names = Stream.concat(
                            stored.stream(), file.rangeIndexes().stream().filter(index -> !stored.contains(index)))
                    .toList();
            header = new Header(new HeadRow(0, ',', names), options);
            maker = new RowMaker(header, options, routing);
            for (int i = 0; i < names.size(); i++) {
                if (maker.reads(i)) {
                    include(i, options.times());
                }
            }
        } catch (BadFileException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw unreadable(e);
        }
    }

    private void include(int place, Times times) throws IOException {
        Column column = header.columns().get(place);
        String problem;
        if (place >= file.fields().size()) {
            // Other programs keep the range while they sort or split the rows, so it may no longer be theirs.
            problem = "is an index of which pandas stored only the range. Write the file after reset_index()"
                    + ParquetCells.orLeaveOut(column);
        } else if (Collections.frequency(
                        header.row().cells(), header.row().cells().get(place))
                > 1) {
            problem = "shares its name with another. Rename one" + ParquetCells.orLeaveOut(column);
        } else {
            Type field = file.fields().get(place);
            ParquetCells cells = ParquetCells.of(field);
            problem = cells.problemAs(column, times);
            if (problem == null) {
                read.add(new Read(place, field, cells));
            } else if (!maker.decidesEvents(place) || !file.hasValues(field)) {
                // Writers give any type to a column of nulls.
                return;
            }
        }
        if (problem != null && maker.decidesEvents(place)) {
            throw new BadFileException("the column \"" + column.name() + "\" " + problem);
        }
    }

    @Override
    public Header header() {
        return header;
    }

    @Override
    public double fractionRead() {
        return (double) line / Math.max(1, rows);
    }

    @Override
    public @Nullable Row next() throws IOException {
        while (line < rows) {
            List<String> cells = nextCells();
            Row row = SpreadsheetCells.areEmpty(cells) ? null : maker.toRow(line, cells);
            if (row != null) {
                return row;
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private List<String> nextCells() throws IOException {
        try {
            if (line == endOfGroup) {
                startNextGroup();
            }
            line++;
            String[] cells = new String[header.columns().size()];
            Arrays.fill(cells, "");
            for (int i = 0; i < read.size(); i++) {
                int place = read.get(i).place;
                ColumnReader value = values.get(i);
                if (!ParquetFile.isNull(value)) {
                    cells[place] = SpreadsheetCells.text(
                            read.get(i).cells.text(value, header.columns().get(place)));
                }
                value.consume();
            }
            return Arrays.asList(cells);
        } catch (IOException | RuntimeException e) {
            throw unreadable(e);
        }
    }

    private void startNextGroup() throws IOException {
        while (file.rowsIn(nextGroup) == 0) {
            nextGroup++;
        }
        // Frees the last group's pages first.
        values = List.of();
        values = file.read(nextGroup, read.stream().map(Read::field).toList());
        endOfGroup += file.rowsIn(nextGroup++);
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
