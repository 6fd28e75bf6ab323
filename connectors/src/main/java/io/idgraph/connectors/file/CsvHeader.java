package io.idgraph.connectors.file;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The row that names a CSV file's columns, and what is made of each. */
public final class CsvHeader implements Fields {
    private static final Pattern TYPE = Pattern.compile("[a-z][a-z0-9_]{0,31}");

    private final HeadRow row;
    private final List<Column> columns;

    CsvHeader(HeadRow row, ColumnChoice choice) throws BadFileException {
        this.row = row;
        this.columns = choice.apply(row.cells());
        List<String> problems = problems(choice);
        if (!problems.isEmpty()) {
            throw new BadFileException(row.line(), String.join("; ", problems));
        }
    }

    /** What is read and what is skipped, for the user to check. */
    public List<String> describe(@Nullable String tenantColumn) {
        List<String> lines = new ArrayList<>();
        lines.add("Reading, by the header on line " + row.line() + ": "
                + columns.stream()
                        .filter(column -> column.type() != null)
                        .map(column -> column.name().equals(column.type())
                                ? column.name()
                                : '"' + column.name() + "\" as " + column.type())
                        .collect(joining(", ")));
        List<String> skipped = columns.stream()
                .filter(column -> column.type() == null && !column.name().isEmpty() && !column.namesTenant())
                .map(Column::name)
                .filter(name -> !name.equalsIgnoreCase(tenantColumn))
                .toList();
        if (!skipped.isEmpty()) {
            lines.add("Skipping " + quoted(skipped) + ". To read one, add --column 'NAME=TYPE'.");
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
        List<String> rivals = choice.rivalLogins(columns);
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
        if (columns.stream().filter(Column::isTime).count() > 1) {
            problems.add("there may be at most one ts column");
        }
        if (problems.isEmpty() && columns.stream().allMatch(column -> column.type() == null || column.isTime())) {
            problems.add(
                    "no column of identifiers is known or named among " + quoted(row.cells())
                            + ". Name one, as in --column 'NAME=login', add a header such as login,email, or remove any title above it");
        }
        return problems;
    }
}
