package io.idgraph.connectors.file;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The row that names a table's columns, and what is made of each. */
public final class Header implements Fields {
    private static final Pattern TYPE = Pattern.compile("[a-z][a-z0-9_]{0,31}");

    private final HeadRow row;
    private final List<Column> columns;
    private final @Nullable IdentifierTable identifierTable;

    Header(HeadRow row, TableOptions options) throws BadFileException {
        this.row = row;
        identifierTable = options.identifierTable();
        columns =
                identifierTable == null ? options.columns().apply(row.cells()) : identifierTable.columnsOf(row.cells());
        List<String> problems = identifierTable == null ? problems(options.columns()) : problems(identifierTable);
        if (columns.stream().filter(Column::isTime).count() > 1) {
            problems.add("there may be at most one ts column");
        }
        if (!problems.isEmpty()) {
            String all = String.join("; ", problems);
            throw row.line() == 0 ? new BadFileException(all) : new BadFileException(row.line(), all);
        }
    }

    static boolean isType(String type) {
        return TYPE.matcher(type).matches();
    }

    static String describe(Stream<Column> columns) {
        return columns.filter(column -> column.type() != null)
                .map(Header::describe)
                .collect(joining(", "));
    }

    private static String describe(Column column) {
        String type = IdentifierTable.GROUP.equals(column.type())
                ? "the group"
                : IdentifierTable.VALUE.equals(column.type()) ? "the value" : column.type();
        return column.name().equals(type) ? column.name() : '"' + column.name() + "\" as " + type;
    }

    private List<String> problems(IdentifierTable table) {
        List<String> problems = new ArrayList<>();
        table.ownColumns().forEach(name -> {
            long count = row.cells().stream().filter(name::equalsIgnoreCase).count();
            if (count != 1) {
                problems.add((count == 0 ? "no column is" : "several columns are") + " named \"" + name + "\" among "
                        + quoted(row.cells()));
            }
        });
        return problems;
    }

    /** What is read and what is skipped, for the user to check. */
    public List<String> describe(@Nullable String tenantColumn) {
        List<String> lines = new ArrayList<>();
        lines.add("Reading" + (row.line() == 0 ? "" : ", by the header on line " + row.line()) + ": "
                + describe(columns.stream()));
        List<String> skipped = columns.stream()
                .filter(column -> column.type() == null && !column.name().isEmpty() && !column.namesTenant())
                .map(Column::name)
                .filter(name -> !name.equalsIgnoreCase(tenantColumn))
                .filter(name ->
                        identifierTable == null || identifierTable.ownColumns().noneMatch(name::equalsIgnoreCase))
                .toList();
        if (!skipped.isEmpty()) {
            lines.add("Skipping " + quoted(skipped)
                    + (identifierTable == null
                            ? ". To read one, add --column 'NAME=TYPE'."
                            : ". To read one as each row's time, add --column 'NAME=ts'."));
        }
        return lines;
    }

    @Override
    public @Nullable String nameOf(String type) {
        return questioned(type)
                .min(Comparator.comparing(column -> !KnownColumns.mayHoldModels(column)))
                .map(Column::name)
                .orElse(null);
    }

    @Override
    public boolean mayHoldModels(String type) {
        return questioned(type).anyMatch(KnownColumns::mayHoldModels);
    }

    @Override
    public boolean mayNameBrands() {
        return columns.stream().anyMatch(Column::mayNameBrand);
    }

    @Override
    public boolean areColumns() {
        return true;
    }

    private Stream<Column> questioned(String type) {
        return columns.stream().filter(column -> type.equals(column.type()) && !column.isVerbatim());
    }

    HeadRow row() {
        return row;
    }

    List<Column> columns() {
        return columns;
    }

    static String quoted(List<String> names) {
        return names.stream().map(name -> '"' + name + '"').collect(joining(", "));
    }

    private List<String> problems(ColumnChoice choice) {
        List<String> problems = new ArrayList<>();
        List<String> missing = choice.missingFrom(row.cells());
        if (!missing.isEmpty()) {
            problems.add("no column is named " + quoted(missing));
        }
        List<String> inFolders = choice.unreadableInFolders(row.cells());
        if (!inFolders.isEmpty()) {
            problems.add("a folder's name can say which tenant or brand its rows have, but nothing else. Export "
                    + quoted(inFolders) + " as a column of the files");
        }
        List<String> untyped = columns.stream()
                .filter(column ->
                        column.type() != null && !TYPE.matcher(column.type()).matches())
                .map(Column::name)
                .toList();
        if (!untyped.isEmpty()) {
            problems.add("give " + quoted(untyped) + " a type that matches " + TYPE + ", with --column 'NAME=TYPE'");
        }
        List<String> rivals = choice.rivalLogins(columns, 2);
        if (!rivals.isEmpty()) {
            problems.add(
                    ("each of %s could be the login. Name the person's own, as in --column '%s=login', which skips the"
                                    + " others, or rename them if they have one name")
                            .formatted(
                                    quoted(rivals),
                                    rivals.stream()
                                            .filter(KnownColumns::isCustomers)
                                            .findFirst()
                                            .orElse(rivals.getFirst())));
        }
        List<String> repeated = choice.repeatedNames(columns);
        if (!repeated.isEmpty()) {
            problems.add("several columns are named " + quoted(repeated)
                    + "; rename those that are somebody else's, or read them all with --column 'NAME=TYPE'");
        }
        problems.addAll(choice.questions(columns.stream()
                .filter(column -> !rivals.contains(column.name()))
                .toList()));
        if (problems.isEmpty() && columns.stream().allMatch(column -> column.type() == null || column.isTime())) {
            problems.add(
                    "no column of identifiers is known or named among " + quoted(row.cells())
                            + ". Name one, as in --column 'NAME=login', add a header such as login,email, or remove any title above it");
        }
        return problems;
    }
}
