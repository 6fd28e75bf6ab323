package io.idgraph.connectors.file;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a table that has one identifier in each row, beside the old profile that it belongs to. The names in its
 * column of types are to it what the names of columns are to any other table, so the same options apply to them.
 */
public final class IdentifierTable implements Fields {
    /** The type under which a row, as the checks see it, names its group. */
    static final String GROUP = "idgraph_group_id";

    /** Stands for the type of the column of values. */
    static final String VALUE = "idgraph_value";

    /** More is a sign of the wrong column. */
    private static final int TYPES_MAX = 200;

    private final String groupColumn;
    private final @Nullable String typeColumn;
    private final String valueColumn;
    private final ColumnChoice choice;
    private final Map<String, @Nullable Column> byName = new HashMap<>();
    private final Set<String> columnNames = new HashSet<>();

    /** @param typeColumn null if each value is written as {@code type:value} */
    public IdentifierTable(String groupColumn, @Nullable String typeColumn, String valueColumn, ColumnChoice choice) {
        this.groupColumn = groupColumn.strip();
        this.typeColumn = typeColumn == null ? null : typeColumn.strip();
        this.valueColumn = valueColumn.strip();
        this.choice = choice;
        if (ownColumns().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
                < ownColumns().count()) {
            throw new IllegalArgumentException(
                    "--group-by, --type-column and --value-column must name different columns");
        }
    }

    /** Null if the user has accepted its values. */
    public @Nullable String questionedGroupColumn() {
        return choice.ofTypeNamed(groupColumn).isVerbatim() ? null : groupColumn;
    }

    static String shown(String type) {
        return type.equals(GROUP) ? "group" : type;
    }

    Stream<String> ownColumns() {
        return Stream.of(groupColumn, typeColumn, valueColumn).filter(Objects::nonNull);
    }

    /** Besides its own columns, only a time is read. */
    List<Column> columnsOf(List<String> names) {
        columnNames.addAll(names);
        List<Column> columns = new ArrayList<>();
        for (Column column : choice.apply(names)) {
            String name = column.name();
            if (ownColumns().anyMatch(name::equalsIgnoreCase)) {
                String type =
                        name.equalsIgnoreCase(groupColumn) ? GROUP : name.equalsIgnoreCase(valueColumn) ? VALUE : null;
                columns.add(new Column(name, type, column.isVerbatim()));
            } else {
                columns.add(new Column(
                        name,
                        column.isTime() ? Column.TIME : null,
                        false,
                        column.namesTenant(),
                        column.mayNameBrand(),
                        column.marksDeletion()));
            }
        }
        return columns;
    }

    int typeColumnIn(List<String> names) {
        return names.stream()
                .filter(name -> name.equalsIgnoreCase(typeColumn))
                .mapToInt(names::indexOf)
                .findFirst()
                .orElse(-1);
    }

    boolean ignores(String typeName) {
        Column column = columnOf(typeName);
        return column != null && column.type() == null;
    }

    /** What is made of the values that have this in the column of types. Null if it is no type's name. */
    @Nullable
    Column columnOf(String typeName) {
        Column known = byName.get(typeName);
        if (known != null || byName.containsKey(typeName)) {
            return known;
        }
        if (byName.size() == TYPES_MAX) {
            throw new IllegalArgumentException("the rows name over " + TYPES_MAX + " types; is "
                    + (typeColumn == null ? "--type-column missing?" : "--type-column right?"));
        }
        Column column = choice.ofTypeNamed(typeName);
        boolean isType = column.type() == null || (Header.isType(column.type()) && !column.isTime());
        byName.put(typeName, isType ? column : null);
        return isType ? column : null;
    }

    String problemWithType(String typeName) {
        if (typeName.isEmpty()) {
            return typeColumn == null
                    ? "the value is not written as type:value; is --type-column missing?"
                    : "the row has no type";
        }
        return "\"%1$s\" is no name for a type; give it one with --column '%1$s=TYPE', or add --ignore '%1$s'"
                .formatted(typeName);
    }

    /** Once all rows have been read: what has been made of their types, for the user to check. */
    public String describeTypes() throws IOException {
        List<Column> types = types().toList();
        List<String> missing = choice.missingFrom(
                Stream.concat(columnNames.stream(), byName.keySet().stream()).toList());
        if (!missing.isEmpty()) {
            throw new IOException("no column or type is named " + Header.quoted(missing));
        }
        Map<String, Column> byFolded = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        types.forEach(type -> byFolded.put(type.name(), type));
        List<Column> logins = byFolded.values().stream()
                .filter(type -> "login".equals(type.type()))
                .toList();
        if (logins.size() > 1 && !choice.rivalLogins(logins, 1).isEmpty()) {
            throw new IOException(
                    ("each of the types %s could be the login, and two systems may give one number to two people. Give"
                                    + " each a type, as in --column '%s=login' --column '%s=crm_id'")
                            .formatted(
                                    Header.quoted(
                                            logins.stream().map(Column::name).toList()),
                                    logins.getFirst().name(),
                                    logins.getLast().name()));
        }
        return "Types: " + Header.describe(types.stream());
    }

    @Override
    public @Nullable String nameOf(String type) {
        return type.equals(GROUP)
                ? groupColumn
                : questioned(type).map(Column::name).findFirst().orElse(null);
    }

    @Override
    public boolean mayHoldModels(String type) {
        return questioned(type).anyMatch(KnownColumns::mayHoldModels);
    }

    @Override
    public boolean isGuessed(String type) {
        return questioned(type).anyMatch(choice::isGuessed);
    }

    @Override
    public boolean mayNameBrands() {
        return choice.apply(List.copyOf(columnNames)).stream().anyMatch(Column::mayNameBrand);
    }

    @Override
    public boolean areColumns() {
        return true;
    }

    @Override
    public String subject(String type) {
        return (type.equals(GROUP) ? "The column \"" : "The type \"") + nameOf(type) + '"';
    }

    private Stream<Column> questioned(String type) {
        return types().filter(column -> type.equals(column.type()) && !column.isVerbatim());
    }

    private Stream<Column> types() {
        return new TreeMap<>(byName).values().stream().filter(Objects::nonNull);
    }
}
