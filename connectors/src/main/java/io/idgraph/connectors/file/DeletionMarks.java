package io.idgraph.connectors.file;

import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The columns in which change tables and warehouse connectors mark a row as deleted. Such a mark may take back other rows
 * too, in an order that the file need not keep, so it stops the import.
 */
final class DeletionMarks {
    /** A time of deletion that is not set is often the first or the last that the database has. */
    private static final Predicate<String> IS_UNSET = matcher(
            "false|falsch|faux|falso|f|no|n|0(\\.0+)?|null|none|nan|nat|n/a|-|__HIVE_DEFAULT_PARTITION__|(000[01]|1900|1970|9999)-.*");

    /** By the column's name, without its punctuation. */
    private static final Map<Predicate<String>, Predicate<String>> MARKS = Map.of(
            matcher("(fivetran|sdc|abcdc|hoodie|peerdb|hevo|dbt|dlt)?(is|marked|soft)?(deleted|removed|erased)"
                    + "(at|on|date|time|flag)?|(dbt|dlt)validto|datedeleted|deletiondate|deleteflag"),
            IS_UNSET.negate(),
            matcher("fivetranactive"),
            matcher("false|f|0"),
            matcher("(cdc|hoodie)?op(eration)?(type)?|changetype|metadataaction"),
            matcher("-?d|-u|deleted?|removed?|update_(preimage|before)"));

    /** SQL Server numbers its changes: a deletion, and a row before its update. */
    private static final Predicate<String> IS_NUMBERED_REMOVAL = matcher("[13]");

    private DeletionMarks() {}

    /** Tells the cells of this column that mark their row. Null for a column that has no marks. */
    static @Nullable Predicate<String> in(String column) {
        if (column.equalsIgnoreCase("__$operation")) {
            return IS_NUMBERED_REMOVAL;
        }
        String name = KnownColumns.fold(column);
        return MARKS.entrySet().stream()
                .filter(mark -> mark.getKey().test(name))
                .map(mark -> mark.getValue().and(Predicate.not(SpreadsheetCells::isMissing)))
                .findAny()
                .orElse(null);
    }

    static String problem(String column, String mark) {
        return ("nothing was imported, because \"%1$s\" is %2$s, which marks a row as deleted. Export only the rows that"
                        + " still stand, or add --ignore '%1$s' if it means something else")
                .formatted(column, mark);
    }

    private static Predicate<String> matcher(String pattern) {
        return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).asMatchPredicate();
    }
}
