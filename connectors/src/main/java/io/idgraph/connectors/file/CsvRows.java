package io.idgraph.connectors.file;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a CSV file, each of which must be in the shape of its header. */
public final class CsvRows implements HeadedRows {
    private final TextFile file;
    private final Header header;
    private final CsvRecords records;
    private final RowShape shape;
    private final CutEnd cutEnd;
    private final RowMaker maker;

    CsvRows(TextFile file, TableOptions options, Target target) throws IOException {
        this(file, options, Routing.allTo(target));
    }

    CsvRows(TextFile file, TableOptions options, Routing routing) throws IOException {
        this.file = file;
        header = new Header(HeadRow.findHeader(file.head(), options), options);
        shape = new RowShape(header, file.head());
        cutEnd = new CutEnd(header);
        maker = new RowMaker(header, options, routing);
        int linesAbove = header.row().line() - 1;
        for (int i = 0; i < linesAbove; i++) {
            file.reader().readLine();
        }
        records = new CsvRecords(file.reader(), header.row().delimiter(), linesAbove);
        records.next();
    }

    @Override
    public Header header() {
        return header;
    }

    @Override
    public @Nullable Row next() throws IOException {
        Row row = null;
        while (row == null) {
            long line = records.line() + 1;
            file.rowStarts(line);
            List<String> padded = records.next();
            if (padded == null) {
                return null;
            }
            row = toRow(line, padded);
        }
        return row;
    }

    private @Nullable Row toRow(long line, List<String> padded) throws BadFileException {
        List<String> cells = SpreadsheetCells.texts(padded);
        if (shape.isBlankOrHeader(cells)) {
            return null;
        }
        if (shape.isOtherHeader(cells)) {
            throw new BadFileException(
                    line, "this header differs from the first; import the rest as a file of its own");
        }
        String problem = shape.problemWith(cells, records.spansLines() ? padded : null);
        if (problem != null) {
            return new Row.Unusable(line, problem);
        }
        boolean isShort = cutEnd.isAt(records.endsWithin(), cells);
        Row row = maker.toRow(line, cells, records.endsWithin() ? padded.getLast() : null);
        return isShort && row instanceof Row.Link link && link.openEnd() != Row.OpenEnd.NONE
                ? LastRows.heldBack(link, CutEnd.PROBLEM)
                : row;
    }
}
