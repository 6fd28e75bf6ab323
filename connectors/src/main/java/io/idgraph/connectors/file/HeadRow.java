package io.idgraph.connectors.file;

import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One of a CSV file's first rows, split at the delimiter that gives it the most cells. A Parquet file's names are on line 0. */
record HeadRow(int line, char delimiter, List<String> cells) {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int LINES_MAX = 20;

    /** An email, a time of day on a date, a UUID or a long number. */
    private static final Pattern DATA = Pattern.compile("[^@\\s]+@[^@\\s]+\\.[^@\\s]+|\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:.*"
            + "|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\+?\\d{10,}");

    /** The first row, unless it and all others above a row with a known name are plainly titles. */
    static HeadRow findHeader(String head, TableOptions options) throws BadFileException {
        List<String> lines = head.lines().toList();
        List<HeadRow> above = new ArrayList<>();
        for (int i = 0; i < Math.min(lines.size(), LINES_MAX); i++) {
            HeadRow row = read(i + 1, String.join("\n", lines.subList(i, lines.size())), options);
            long known = row.cells.stream().filter(options::recognises).count();
            if (known > 0) {
                return (above.isEmpty() || row.followsTitles(above, known) ? row : above.getFirst()).checked();
            }
            if (row.filled() > 0) {
                above.add(row);
            }
        }
        if (above.isEmpty()) {
            throw new BadFileException(1, "found no header; the first row must name the columns, as in login,email,ts");
        }
        return above.getFirst().checked();
    }

    /** The rows below this one, as far as the file's head can be read. */
    List<List<String>> rowsBelow(String head) {
        String fromHere = head.lines().skip(line - 1L).collect(Collectors.joining("\n"));
        List<List<String>> rows = new ArrayList<>();
        try {
            var records = new CsvRecords(new StringReader(fromHere), delimiter, 0);
            records.next();
            for (List<String> row = records.next(); row != null; row = records.next()) {
                rows.add(SpreadsheetCells.texts(row));
            }
        } catch (IOException endsInAQuote) {
            return rows;
        }
        // The head may end in the middle of a row.
        return head.length() < TextFile.HEAD_CHARS || rows.isEmpty() ? rows : rows.subList(0, rows.size() - 1);
    }

    /** A word such as "email" turns up in data too, so one known name proves nothing below a row as full as this. */
    private boolean followsTitles(List<HeadRow> above, long known) {
        long fullest = above.stream().mapToLong(HeadRow::filled).max().orElseThrow();
        boolean followsGap = above.getLast().line < line - 1;
        return ((fullest == 1 || followsGap) && filled() > fullest)
                || (known > 1 && (2 * fullest <= filled() || (followsGap && known == filled())));
    }

    private HeadRow checked() throws BadFileException {
        if (cells.stream().anyMatch(TextFile::isGarbled)
                && cells.stream().noneMatch(name -> KnownColumns.typeOf(name) != null)) {
            throw new BadFileException(
                    line, TextFile.WRONG_ENCODING + ". A workbook must first be saved as CSV, and an archive unpacked");
        }
        if (cells.stream().anyMatch(DATA.asMatchPredicate())) {
            throw new BadFileException(line, "this row holds data; add a header above it, such as login,email,ts");
        }
        return this;
    }

    private long filled() {
        return cells.stream().filter(cell -> !cell.isEmpty()).count();
    }

    private static HeadRow read(int line, String fromThere, TableOptions options) {
        return (options.delimiter() == null ? DELIMITERS.stream() : Stream.of(options.delimiter()))
                .map(delimiter -> new HeadRow(line, delimiter, firstRow(fromThere, delimiter)))
                .max(Comparator.comparingInt(row -> row.cells.size()))
                .orElseThrow();
    }

    private static List<String> firstRow(String text, char delimiter) {
        try {
            List<String> row = new CsvRecords(new StringReader(text), delimiter, 0).next();
            return row == null ? List.of() : SpreadsheetCells.texts(row);
        } catch (IOException notThisDelimiter) {
            return List.of();
        }
    }
}
