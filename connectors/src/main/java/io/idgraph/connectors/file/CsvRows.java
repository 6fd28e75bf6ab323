package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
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
    private final boolean isConfirmed;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final int linesAbove;
    private final RowShape shape;
    private final CutEnd cutEnd;
    private final Routing routing;
    private final List<Integer> nameColumns;
    private final List<Integer> tenantColumns = new ArrayList<>();

    CsvRows(TextFile file, CsvOptions options, Target target) throws IOException {
        this(file, options, Routing.allTo(target));
    }

    public CsvRows(TextFile file, CsvOptions options, Routing routing) throws IOException {
        this.file = file;
        this.routing = routing;
        this.header = new CsvHeader(HeadRow.findHeader(file.head(), options), options.columns());
        for (int i = 0; i < header.columns().size(); i++) {
            if (header.columns().get(i).name().equalsIgnoreCase(routing.place())) {
                tenantColumns.add(i);
            }
        }
        this.nameColumns = KnownColumns.firstAndLastName(
                header.columns().stream().map(Column::name).toList());
        this.shape = new RowShape(header, file.head());
        this.cutEnd = new CutEnd(file, header);
        this.times = options.times();
        this.isConfirmed = options.isConfirmed();
        this.linesAbove = header.row().line() - 1;
        for (int i = 0; i < linesAbove; i++) {
            file.reader().readLine();
        }
        this.parser = header.row().format().parse(file.reader());
        this.records = parser.iterator();
        nextCells(header.row().line());
    }

    public CsvHeader header() {
        return header;
    }

    @Override
    public @Nullable Row next() throws IOException {
        while (true) {
            long line = linesAbove + parser.getCurrentLineNumber() + 1;
            file.rowStarts(line);
            List<String> padded = nextCells(line);
            if (padded == null) {
                return null;
            }
            List<String> cells = padded.stream().map(SpreadsheetCells::text).toList();
            if (shape.isBlankOrHeader(cells)) {
                continue;
            }
            if (shape.isOtherHeader(cells)) {
                throw new BadFileException(
                        line, "this header differs from the first; import the rest as a file of its own");
            }
            String problem = shape.problemWith(cells, padded);
            if (problem == null && cutEnd.isAt(linesAbove + parser.getCurrentLineNumber(), cells)) {
                problem = CutEnd.PROBLEM;
            }
            return problem == null ? toRow(line, cells) : new Row.Unusable(line, problem);
        }
    }

    private @Nullable List<String> nextCells(long line) throws IOException {
        try {
            return records.hasNext() ? records.next().toList() : null;
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof CSVException) {
                throw new BadFileException(line, "a quoted cell does not end; write a quote inside one as \"\"");
            }
            throw e.getCause();
        }
    }

    private Row toRow(long line, List<String> cells) {
        List<String> tenants = tenantColumns.stream().map(cells::get).toList();
        return routing.route(line, tenants, (route, brands) -> toRow(line, cells, route, brands));
    }

    private Row toRow(long line, List<String> cells, Routing.Route route, Map<String, String> brands) {
        String tenant = route.tenant();
        List<String> identifiers = new ArrayList<>();
        long ts = 0;
        for (int i = 0; i < shape.namedWidth(); i++) {
            Column column = header.columns().get(i);
            String type = column.type();
            String cell = cells.get(i);
            if (column.namesTenant() && !cell.isEmpty() && !cell.equalsIgnoreCase(tenant)) {
                return Row.Unusable.ofOtherTenant(line, column.name(), cell, tenant);
            }
            if (column.mayNameBrand() && !cell.isEmpty()) {
                brands.put(column.name(), cell);
            }
            if (type == null || SpreadsheetCells.isMissing(cell)) {
                continue;
            }
            String problem = problemWith(cell, column);
            if (problem != null) {
                return new Row.Unusable(line, "column " + (i + 1) + ": " + problem);
            }
            if (column.isTime()) {
                OptionalLong millis = times.millis(cell);
                if (millis.isEmpty()) {
                    return new Row.Unusable(
                            line,
                            "cannot read the time \"" + cell + "\"; use epoch milliseconds or ISO 8601,"
                                    + " or describe it as in --time-format 'dd/MM/yyyy HH:mm'."
                                    + " A zone is an offset or a name such as Europe/Berlin");
                }
                ts = millis.getAsLong();
            } else {
                List<String> values =
                        column.isVerbatim() ? List.of(cell) : route.repairs().apply(type, cell);
                values.forEach(value -> identifiers.add(type + ":" + value));
            }
        }
        if (header.columns().size() > 1 && SpreadsheetCells.isTotal(cells.getFirst()) && areTotals(identifiers)) {
            return new Row.Unusable(line, "this is a row of totals");
        }
        if (identifiers.isEmpty()) {
            return new Row.Unusable(line, "the row has no identifier");
        }
        var link = new Event("link", null, ts, identifiers);
        return new Row.Link(line, route.named(), isConfirmed ? link.asConfirmed() : link, brands, fullNameIn(cells));
    }

    private String fullNameIn(List<String> cells) {
        if (nameColumns.isEmpty()) {
            return "";
        }
        List<String> parts = nameColumns.stream().map(cells::get).toList();
        return parts.stream().anyMatch(SpreadsheetCells::isMissing) ? "" : String.join(" ", parts);
    }

    /** A person named Total has something besides counts. */
    private static boolean areTotals(List<String> identifiers) {
        return identifiers.size() == 1
                || (identifiers.size() > 1
                        && identifiers.stream()
                                .map(identifier -> identifier.substring(identifier.indexOf(':') + 1))
                                .allMatch(value -> SpreadsheetCells.isTotal(value) || SpreadsheetCells.isCount(value)));
    }

    private static @Nullable String problemWith(String cell, Column column) {
        if (TextFile.isGarbled(cell)) {
            return TextFile.WRONG_ENCODING;
        } else if (SpreadsheetCells.isRounded(cell)) {
            return "a spreadsheet has rounded this number to " + cell + "; save the column as text";
        } else if (cell.indexOf('\n') >= 0 || cell.indexOf('\r') >= 0) {
            return "the cell runs over several lines; is there a stray quote?";
        } else if (!column.isVerbatim() && !column.isTime() && SpreadsheetCells.isDate(cell)) {
            return "a spreadsheet seems to have made the date " + cell + " of this value; save the column as text,"
                    + " or keep such values with --accept '" + column.name() + "'";
        } else if (!column.isVerbatim()
                && !column.isTime()
                && !"phone".equals(column.type())
                && SpreadsheetCells.isGrouped(cell)) {
            return cell + " is formatted as a number with thousands separators; save the column as text,"
                    + " or keep such values with --accept '" + column.name() + "'";
        }
        return null;
    }
}
