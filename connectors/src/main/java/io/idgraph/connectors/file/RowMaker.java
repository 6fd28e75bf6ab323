package io.idgraph.connectors.file;

import io.idgraph.client.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns the cells of a table's row into one link among them. */
final class RowMaker {
    private final List<Column> columns;
    private final Times times;
    private final boolean isConfirmed;
    private final Routing routing;
    private final List<Integer> nameColumns;
    private final List<Integer> tenantColumns = new ArrayList<>();
    private final @Nullable IdentifierTable identifierTable;
    private final int typeColumn;
    private final List<Marks> deletionMarks = new ArrayList<>();

    private record Marks(int column, Predicate<String> test) {}

    RowMaker(Header header, TableOptions options, Routing routing) {
        this.routing = routing;
        columns = header.columns();
        times = options.times();
        isConfirmed = options.isConfirmed();
        identifierTable = options.identifierTable();
        List<String> names = columns.stream().map(Column::name).toList();
        for (int i = 0; i < names.size(); i++) {
            if (names.get(i).equalsIgnoreCase(routing.place())) {
                tenantColumns.add(i);
            }
            if (columns.get(i).marksDeletion()) {
                deletionMarks.add(new Marks(i, Objects.requireNonNull(DeletionMarks.in(names.get(i)))));
            }
        }
        nameColumns = KnownColumns.firstAndLastName(names);
        typeColumn = identifierTable == null ? -1 : identifierTable.typeColumnIn(names);
    }

    /** Whether any row's cell in this column is looked at. */
    boolean reads(int column) {
        return decidesEvents(column)
                || columns.get(column).mayNameBrand()
                || columns.get(column).marksDeletion()
                || nameColumns.contains(column);
    }

    /** The same, but not only by the checks. */
    boolean decidesEvents(int column) {
        return columns.get(column).type() != null
                || columns.get(column).namesTenant()
                || tenantColumns.contains(column)
                || column == typeColumn;
    }

    @Nullable
    Row toRow(long line, List<String> cells) throws BadFileException {
        return toRow(line, cells, null);
    }

    /**
     * Null for a row that is to be skipped. Cells may be missing only under the last columns, if those have no name.
     *
     * @param openCell the last cell as it stands, if the file ends in it
     */
    @Nullable
    Row toRow(long line, List<String> cells, @Nullable String openCell) throws BadFileException {
        String givenType = typeColumn < 0 ? null : cells.get(typeColumn);
        if (identifierTable != null && givenType != null && identifierTable.ignores(givenType)) {
            return null;
        }
        for (Marks marks : deletionMarks) {
            String cell = cells.get(marks.column);
            if (marks.test.test(cell)) {
                throw BadFileException.spoilingAll(
                        line, DeletionMarks.problem(columns.get(marks.column).name(), cell));
            }
        }
        List<String> tenants = new ArrayList<>(tenantColumns.size());
        for (int column : tenantColumns) {
            tenants.add(cells.get(column));
        }
        return routing.route(line, tenants, (route, brands) -> {
            Row row = toRow(line, cells, route, brands);
            if (openCell != null && row instanceof Row.Link link) {
                return new Row.Link(
                        line,
                        link.tenant(),
                        link.event(),
                        brands,
                        link.fullName(),
                        endOf(link, cells, openCell, route));
            }
            return identifierTable != null && row instanceof Row.Unusable refused
                    ? new Row.Unusable(
                            line, refused.code(), refused.reason(), memberIn(line, cells, route, identifierTable))
                    : row;
        });
    }

    /** What a cut inside the last cell may have changed. */
    private Row.OpenEnd endOf(Row.Link row, List<String> cells, String openCell, Routing.Route route) {
        int last = cells.size() - 1;
        if (last >= columns.size() || SpreadsheetCells.isMissing(cells.get(last))) {
            return Row.OpenEnd.NONE;
        }
        if (tenantColumns.contains(last)) {
            return Row.OpenEnd.TENANT;
        }
        boolean isIdentifier =
                columns.get(last).type() != null && !columns.get(last).isTime();
        return isIdentifier && route.repairs().mayBeCut(row.identifiers().getLast(), openCell)
                ? Row.OpenEnd.LAST_IDENTIFIER
                : Row.OpenEnd.NONE;
    }

    /** A value that cannot be sent still shows that its group is not whole, and a login that it has one more. */
    private Row.@Nullable Link memberIn(long line, List<String> cells, Routing.Route route, IdentifierTable table) {
        List<String> group = new ArrayList<>();
        List<String> identifiers = new ArrayList<>();
        for (int i = 0; i < Math.min(cells.size(), columns.size()); i++) {
            Column column = columns.get(i);
            String cell = cells.get(i);
            if (SpreadsheetCells.isMissing(cell)) {
                continue;
            }
            if (IdentifierTable.GROUP.equals(column.type()) && problemWith(cell, column) == null) {
                add(column, cell, route.repairs(), group);
            } else if (IdentifierTable.VALUE.equals(column.type())) {
                Column type = table.columnOf(typeNameOf(cell, cells));
                if (type == null || type.type() == null) {
                    continue;
                }
                // Two values that were damaged alike may have been two people's.
                String place = problemWith(valueOf(cell), type) == null ? "" : " on line " + line;
                add(type, valueOf(cell) + place, route.repairs(), identifiers);
            }
        }
        if (group.isEmpty()) {
            return null;
        }
        identifiers.addAll(group);
        return new Row.Link(line, route.named(), new Event("link", null, 0L, identifiers, null));
    }

    private String typeNameOf(String cell, List<String> cells) {
        return typeColumn < 0 ? cell.substring(0, Math.max(0, cell.indexOf(':'))) : cells.get(typeColumn);
    }

    private String valueOf(String cell) {
        return typeColumn < 0 ? cell.substring(cell.indexOf(':') + 1) : cell;
    }

    private Row toRow(long line, List<String> cells, Routing.Route route, Map<String, String> brands) {
        List<String> identifiers = new ArrayList<>();
        long ts = 0;
        for (int i = 0; i < Math.min(cells.size(), columns.size()); i++) {
            Column column = columns.get(i);
            String cell = cells.get(i);
            if (column.namesTenant() && !cell.isEmpty() && !cell.equalsIgnoreCase(route.tenant())) {
                return Row.Unusable.ofOtherTenant(line, column.name(), cell, route.tenant());
            }
            if (column.mayNameBrand() && !cell.isEmpty()) {
                brands.put(column.name(), cell);
            }
            if (column.type() == null || SpreadsheetCells.isMissing(cell)) {
                continue;
            }
            if (identifierTable != null && IdentifierTable.VALUE.equals(column.type())) {
                String name = typeNameOf(cell, cells);
                if (identifierTable.ignores(name)) {
                    continue;
                }
                column = identifierTable.columnOf(name);
                cell = valueOf(cell);
                if (column == null) {
                    return new Row.Unusable(line, identifierTable.problemWithType(name));
                }
            }
            String problem = problemWith(cell, column);
            if (problem != null) {
                return new Row.Unusable(line, "column " + (i + 1) + ": " + problem);
            }
            if (column.isTime()) {
                OptionalLong millis = times.millis(cell);
                if (millis.isEmpty()) {
                    return unreadableTime(line, cell);
                }
                ts = millis.getAsLong();
            } else {
                add(column, cell, route.repairs(), identifiers);
            }
        }
        if (columns.size() > 1 && SpreadsheetCells.isTotal(cells.getFirst()) && areTotals(identifiers)) {
            return new Row.Unusable(line, "this is a row of totals");
        }
        if (identifiers.isEmpty()) {
            return new Row.Unusable(line, "the row has no identifier");
        }
        var link = new Event("link", null, ts, identifiers, isConfirmed ? Boolean.TRUE : null);
        return new Row.Link(line, route.named(), link, brands, fullNameIn(cells), Row.OpenEnd.NONE);
    }

    private static void add(Column column, String cell, Repairs repairs, List<String> identifiers) {
        String type = Objects.requireNonNull(column.type());
        List<String> values = column.isVerbatim() ? List.of(cell) : repairs.apply(type, cell);
        for (int i = 0; i < values.size(); i++) {
            identifiers.add(type + ":" + values.get(i));
        }
    }

    private static Row unreadableTime(long line, String cell) {
        return new Row.Unusable(
                line,
                "cannot read the time \"" + cell + "\"; use epoch milliseconds or ISO 8601,"
                        + " or describe it as in --time-format 'dd/MM/yyyy HH:mm'."
                        + " A zone is an offset or a name such as Europe/Berlin");
    }

    private String fullNameIn(List<String> cells) {
        if (nameColumns.isEmpty()) {
            return "";
        }
        String first = cells.get(nameColumns.getFirst());
        String last = cells.get(nameColumns.getLast());
        return SpreadsheetCells.isMissing(first) || SpreadsheetCells.isMissing(last) ? "" : first + " " + last;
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
