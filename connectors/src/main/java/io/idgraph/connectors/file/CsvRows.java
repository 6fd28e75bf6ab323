package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Turns each row of a CSV file into one link among its cells. */
public final class CsvRows implements Rows {
    private final TextFile file;
    private final CsvHeader header;
    private final Times times;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    public CsvRows(TextFile file, CsvOptions options) throws IOException {
        this.file = file;
        this.header = CsvHeader.find(file.head(), options);
        this.times = options.times();
        for (int i = 0; i < header.line(); i++) {
            file.reader().readLine();
        }
        this.parser = CsvHeader.format(header.delimiter()).parse(file.reader());
        this.records = parser.iterator();
    }

    public CsvHeader header() {
        return header;
    }

    @Override
    public @Nullable Row next() throws IOException {
        while (true) {
            long line = header.line() + parser.getCurrentLineNumber() + 1;
            file.rowStarts(line);
            List<String> cells = nextCells(line);
            if (cells == null) {
                return null;
            }
            // Files that were joined end to end repeat their header.
            if (!cells.stream().allMatch(String::isEmpty) && !cells.equals(header.names())) {
                return toRow(line, cells);
            }
        }
    }

    private @Nullable List<String> nextCells(long line) throws IOException {
        try {
            return records.hasNext() ? records.next().stream().map(Cells::text).toList() : null;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException) {
                throw new BadFileException(line, "a quoted cell does not end; write a quote inside one as \"\"");
            }
            throw e.getCause();
        }
    }

    private Row toRow(long line, List<String> cells) {
        if (cells.size() == 1 && header.types().size() > 1) {
            return new Row.Unusable(line, "the line has no delimiter; is it a note or a total?");
        }
        List<String> identifiers = new ArrayList<>(cells.size());
        long ts = 0;
        for (int column = 0; column < cells.size(); column++) {
            String cell = cells.get(column);
            String type = column < header.types().size() ? header.types().get(column) : CsvHeader.UNNAMED;
            if (type.equals(CsvHeader.IGNORED) || Cells.isMissing(cell)) {
                continue;
            }
            String problem = problemWith(cell, type);
            if (problem != null) {
                return new Row.Unusable(line, "column " + (column + 1) + ": " + problem);
            }
            if (type.equals(CsvHeader.TIME)) {
                OptionalLong millis = times.millis(cell);
                if (millis.isEmpty()) {
                    return new Row.Unusable(
                            line,
                            "cannot read the time \"" + cell + "\"; use epoch milliseconds or ISO 8601,"
                                    + " or describe it as in --time-format 'dd/MM/yyyy HH:mm'");
                }
                ts = millis.getAsLong();
            } else {
                identifiers.add(type + ":" + cell);
            }
        }
        return identifiers.isEmpty()
                ? new Row.Unusable(line, "the row has no identifier")
                : new Row.Link(line, new Event("link", null, ts, identifiers));
    }

    private @Nullable String problemWith(String cell, String type) {
        if (type.equals(CsvHeader.UNNAMED)) {
            return "a value under no column name; quote any cell that contains the delimiter";
        } else if (TextFile.isGarbled(cell)) {
            return TextFile.WRONG_ENCODING;
        } else if (Cells.isRounded(cell)) {
            return "a spreadsheet has rounded this number to " + cell + "; save the column as text";
        } else if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
            return "the cell runs over several lines; is there a stray quote?";
        }
        return null;
    }
}
