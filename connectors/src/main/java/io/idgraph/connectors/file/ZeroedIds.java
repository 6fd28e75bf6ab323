package io.idgraph.connectors.file;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds long numeric IDs that have been through a floating-point number. A spreadsheet keeps 15 digits and JavaScript up
 * to 17, and both print zeros for the rest, so neighbours become one. A true ID may end in zeros too, but most do not.
 */
public final class ZeroedIds implements FileCheck {
    private static final int DIGITS_KEPT = 15;
    private static final Pattern LONG_NUMBER = Pattern.compile("[1-9]\\d{15,}");

    /** Chance gives so many, in most of a column's IDs, to about one small file in a thousand. */
    private static final int ZEROS_MIN = 5;

    private static final int IDS_MAX = 10_000;
    private static final int ROWS_MAX = 100_000;

    private static final class OfType {
        final Set<String> ids = new HashSet<>();
        int zeroed;
        int zeros;
        String example = "";
    }

    private final List<Column> columns;
    private final Map<String, OfType> byType = new LinkedHashMap<>();
    private int rows;

    private ZeroedIds(List<Column> columns) {
        this.columns = columns;
    }

    public static ZeroedIds inCsv(CsvHeader header) {
        return new ZeroedIds(header.columns());
    }

    public static ZeroedIds inJson() {
        return new ZeroedIds(List.of());
    }

    @Override
    public boolean wantsRows() {
        return rows < ROWS_MAX;
    }

    @Override
    public void look(Row row) {
        rows++;
        for (String identifier : row.identifiers()) {
            int colon = identifier.indexOf(':');
            String value = identifier.substring(colon + 1);
            if (colon > 0 && LONG_NUMBER.matcher(value).matches()) {
                note(byType.computeIfAbsent(identifier.substring(0, colon), _ -> new OfType()), value, row.line());
            }
        }
    }

    private static void note(OfType seen, String id, long line) {
        if (seen.ids.size() == IDS_MAX || !seen.ids.add(id) || !id.endsWith("0")) {
            return;
        }
        if (seen.zeroed++ == 0) {
            seen.example = id + " on line " + line;
        }
        for (int at = id.length() - 1; at >= DIGITS_KEPT && id.charAt(at) == '0'; at--) {
            seen.zeros++;
        }
    }

    @Override
    public List<String> objections() {
        return byType.entrySet().stream()
                .filter(entry -> isQuestioned(entry.getKey()))
                .filter(entry -> entry.getValue().zeros >= ZEROS_MIN
                        && 2 * entry.getValue().zeroed > entry.getValue().ids.size())
                .map(entry -> objection(entry.getKey(), entry.getValue()))
                .toList();
    }

    private boolean isQuestioned(String type) {
        return columns.isEmpty()
                || columns.stream().anyMatch(column -> type.equals(column.type()) && !column.isVerbatim());
    }

    private String objection(String type, OfType seen) {
        List<String> names = columns.stream()
                .filter(column -> type.equals(column.type()))
                .map(Column::name)
                .toList();
        return ("A spreadsheet or a script seems to have rounded the IDs %s: %d of %d long ones end in zeros, such as %s."
                        + " Export them again as text, or add --round-ids if they are whole.")
                .formatted(
                        names.isEmpty() ? "of type " + type : "in " + CsvHeader.quoted(names),
                        seen.zeroed,
                        seen.ids.size(),
                        seen.example);
    }
}
