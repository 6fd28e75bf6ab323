package io.idgraph.connectors.file;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds long numeric IDs that have been through a floating-point number. A spreadsheet keeps 15 digits and JavaScript up
 * to 17, and both print zeros for the rest, so neighbours become one. Saved as 6.40012E+12 and read again, an ID keeps six.
 * A true ID may end in zeros too, but most do not.
 */
public final class ZeroedIds implements FileCheck {
    private static final int DIGITS_KEPT = 15;
    private static final int DIGITS_SHOWN = 6;
    private static final Pattern LONG_NUMBER = Pattern.compile("-?0*+([1-9]\\d{11,511})");

    /** Chance gives so many, in most of a column's IDs, to about one small file in a thousand. */
    private static final int ZEROS_MIN = 5;

    /** Even of IDs that are multiples of a power of two, under one in a hundred ends in so many. */
    private static final int ZEROS_OF_RARE_ID = 3;

    private static final int IDS_MAX = 10_000;
    private static final int ROWS_MAX = 100_000;

    /** IDs that a double holds whole are counted apart, so that they hide no others. */
    private record Sort(String type, boolean isTooLong) {}

    private static final class OfType {
        final Set<String> ids = new HashSet<>();
        final Map<String, String> emails = new HashMap<>();
        final SortedSet<String> shared = new TreeSet<>();
        boolean hasWhole;
        int zeroed;
        int zeros;
        int rare;
        String example = "";

        /** The second test finds a file of which only a part has been rounded. */
        boolean hasTooManyZeros() {
            return (zeros >= ZEROS_MIN && 2 * zeroed > ids.size()) || (rare >= 3 && 10 * rare > ids.size());
        }

        /** Snowflake IDs may all be exact doubles too, but few of them have two emails. */
        boolean joinsPeople() {
            return !hasWhole && 10 * shared.size() > emails.size();
        }
    }

    private final List<Column> columns;
    private final Map<Sort, OfType> byType = new LinkedHashMap<>();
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
            Matcher number = LONG_NUMBER.matcher(identifier).region(colon + 1, identifier.length());
            if (colon > 0 && number.matches()) {
                String id = number.group(1);
                var sort = new Sort(identifier.substring(0, colon), id.length() > DIGITS_KEPT);
                note(byType.computeIfAbsent(sort, _ -> new OfType()), id, row);
            }
        }
    }

    /** An ID counts again with each further email, since that is how two people who became one look. */
    private static void note(OfType seen, String id, Row row) {
        String email = row.identifiers().stream()
                .filter(KnownColumns::isEmail)
                .findFirst()
                .orElse("");
        int zeros = zerosForLostDigits(id);
        if (seen.ids.size() == IDS_MAX || !seen.ids.add(id + ' ' + email)) {
            return;
        }
        if (!email.isEmpty() && seen.emails.putIfAbsent(id, email) != null) {
            seen.shared.add(id);
        }
        if (zeros == 0) {
            seen.hasWhole |= !isExactDouble(id);
            return;
        }
        if (seen.zeroed++ == 0) {
            seen.example = id + " on line " + row.line();
        }
        seen.zeros += zeros;
        seen.rare += zeros >= ZEROS_OF_RARE_ID ? 1 : 0;
    }

    /** As Python prints a long ID that it has rounded. */
    private static boolean isExactDouble(String id) {
        var number = new BigInteger(id);
        return number.bitLength() > 56 && number.bitLength() - number.getLowestSetBit() <= Double.PRECISION;
    }

    private static int zerosForLostDigits(String id) {
        int digits = id.length();
        while (id.charAt(digits - 1) == '0') {
            digits--;
        }
        return Math.max(0, id.length() - (digits <= DIGITS_SHOWN ? DIGITS_SHOWN : Math.max(digits, DIGITS_KEPT)));
    }

    @Override
    public List<String> objections() {
        return byType.entrySet().stream()
                .filter(entry -> isQuestioned(entry.getKey().type()))
                .filter(entry ->
                        entry.getValue().hasTooManyZeros() || entry.getValue().joinsPeople())
                .map(entry -> objection(entry.getKey().type(), entry.getValue()))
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
        String sign = seen.hasTooManyZeros()
                ? "%d of %d long ones end in zeros, such as %s".formatted(seen.zeroed, seen.ids.size(), seen.example)
                : "none has more digits than a floating-point number, and %s has several emails"
                        .formatted(seen.shared.getFirst());
        return "A spreadsheet or a script seems to have rounded the IDs %s: %s. Export them again as text, or add --round-ids if they are whole."
                .formatted(names.isEmpty() ? "of type " + type : "in " + CsvHeader.quoted(names), sign);
    }
}
