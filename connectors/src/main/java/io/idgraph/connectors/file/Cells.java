package io.idgraph.connectors.file;

import java.util.Set;
import java.util.regex.Pattern;

/** What spreadsheets do to values. Those that many rows end up sharing would merge strangers. */
final class Cells {
    private static final Set<String> NO_VALUE =
            Set.of("", "\\N", "#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NULL!", "#ERROR!");
    private static final Pattern ROUNDED = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d{1,3}");

    private Cells() {}

    /** Without padding, or the {@code ="007"} that keeps a spreadsheet from dropping leading zeros. */
    static String text(String cell) {
        String text = cell.replace('\u00A0', ' ').isBlank() ? "" : cell.strip();
        return text.length() >= 3 && text.startsWith("=\"") && text.endsWith("\"")
                ? text.substring(2, text.length() - 1)
                : text;
    }

    /** Empty, a formula's error, or a database's null. */
    static boolean isMissing(String text) {
        return NO_VALUE.contains(text);
    }

    /** A long number that has lost digits, as in 4.15556E+09. */
    static boolean isRounded(String text) {
        return text.indexOf('+') > 1 && ROUNDED.matcher(text).matches();
    }
}
