package io.idgraph.connectors.file;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What spreadsheets do to values. Those that many rows end up sharing would merge strangers. */
final class SpreadsheetCells {
    private static final Set<String> NO_VALUE = Set.of(
            "",
            "\\N",
            "#N/A",
            "#REF!",
            "#VALUE!",
            "#NAME?",
            "#DIV/0!",
            "#NUM!",
            "#NULL!",
            "#ERROR!",
            "#SPILL!",
            "#CALC!",
            "#GETTING_DATA");

    /** As in Err:502. Any word before the colon would take in IDs such as user:502. */
    private static final Pattern NUMBERED_ERROR = Pattern.compile(
            "(Err|Erro|Errore?|Erreur|Fehler|Fout|Fe[ij]?l|Virhe|Błąd|Chyba|Hiba|Hata|Ошибка)\\h?:\\h?5\\d\\d");

    /** Other languages' and programs' errors. Any word after the # would take in IDs such as #QXKTRW. */
    private static final Pattern NAMED_ERROR =
            Pattern.compile("#(\\p{Lu}/\\p{Lu}+|[\\p{L}¡¿/_]{3,}+[!?]|YOK|HIÁNYZIK|NENÍ_K_DISPOZICI|NEDOSTUPNÝ"
                    + "|Errore?|Erro|Erreur|Fehler|Fout|Deleted|Gelöscht|Supprimé|Elimina[dt]o|Excluído|Verwijderd)");

    private static final Pattern ROUNDED = Pattern.compile("[+-]?\\d([.,]\\d+)?[Ee]\\+\\d{1,3}|\\d[.,]\\d+[Ee]\\d\\d");

    private static final String MONTH = "(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";
    private static final Pattern DATE = Pattern.compile(
            "\\d\\d?-" + MONTH + "(?:-\\d\\d)?|" + MONTH + "-\\d\\d|[0-3]?\\d/[0-3]?\\d/(?:19|20)\\d\\d");

    private static final Pattern GROUPED =
            Pattern.compile("[1-9]\\d{0,2}([ .,'\\u2019\\u00A0\\u202F])\\d{3}(\\1\\d{3})*([.,]00?)?");
    private static final Pattern TOTAL = Pattern.compile("(?i)(grand |sub)?(totals?|sum|summe|gesamt|totaal|totale):?");

    private static final int TOTAL_CHARS_MAX = "grand totaal:".length();

    private SpreadsheetCells() {}

    static List<String> texts(List<String> cells) {
        List<String> texts = new ArrayList<>(cells.size());
        for (int i = 0; i < cells.size(); i++) {
            texts.add(text(cells.get(i)));
        }
        return texts;
    }

    static boolean areEmpty(List<String> cells) {
        for (int i = 0; i < cells.size(); i++) {
            if (!cells.get(i).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Without padding, or the {@code ="007"} that keeps a spreadsheet from dropping leading zeros. */
    static String text(String cell) {
        int from = 0;
        int to = cell.length();
        while (from < to && isPadding(cell.charAt(from))) {
            from++;
        }
        while (from < to && isPadding(cell.charAt(to - 1))) {
            to--;
        }
        String text = cell.substring(from, to);
        return text.length() >= 3 && text.startsWith("=\"") && text.endsWith("\"")
                ? text.substring(2, text.length() - 1)
                : text;
    }

    /** Empty, a formula's error, or a database's null. */
    static boolean isMissing(String text) {
        if (text.isEmpty() || text.charAt(0) == '#' || text.charAt(0) == '\\') {
            return NO_VALUE.contains(text) || NAMED_ERROR.matcher(text).matches();
        }
        return text.charAt(0) > '9'
                && text.indexOf(':') > 0
                && NUMBERED_ERROR.matcher(text).matches();
    }

    /** A file that was joined to another brings its byte-order mark along. */
    private static boolean isPadding(char c) {
        return (c <= ' ' || c > '~') && (Character.isWhitespace(c) || Character.isSpaceChar(c) || c == '\uFEFF');
    }

    /** A number with separators for thousands, as in 10,045. */
    static boolean isGrouped(String text) {
        return text.length() > 4
                && isDigit(text, 0)
                && (isSeparator(text, 1) || isSeparator(text, 2) || isSeparator(text, 3))
                && GROUPED.matcher(text).matches();
    }

    static boolean isDigit(String text, int place) {
        return text.charAt(place) >= '0' && text.charAt(place) <= '9';
    }

    private static boolean isSeparator(String text, int place) {
        return !Character.isLetterOrDigit(text.charAt(place));
    }

    static boolean isTotal(String text) {
        return !text.isEmpty()
                && "GgSsTt".indexOf(text.charAt(0)) >= 0
                && text.length() <= TOTAL_CHARS_MAX
                && TOTAL.matcher(text).matches();
    }

    static boolean isCount(String text) {
        return text.matches("\\d{1,9}");
    }

    /** A long number that has lost digits, as in 4.15556E+09. */
    static boolean isRounded(String text) {
        boolean mayBe = text.length() > 3
                && text.charAt(0) <= '9'
                && (text.charAt(1) == '.' || text.charAt(1) == ',' || text.indexOf('+', 1) > 1);
        return mayBe && ROUNDED.matcher(text).matches();
    }

    /** An ID such as 3-1 or MAR1 that was taken for a date, and is now the same as 03-01 and MARCH1. */
    static boolean isDate(String text) {
        return text.length() <= 10
                && (text.indexOf('-') > 0 || text.indexOf('/') > 0)
                && DATE.matcher(text).matches();
    }
}
