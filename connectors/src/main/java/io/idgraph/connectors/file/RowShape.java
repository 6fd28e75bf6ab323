package io.idgraph.connectors.file;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a CSV row's cells are under the names that the header gives them. If not, it would link strangers. */
final class RowShape {
    private static final Pattern DATA = Pattern.compile("@|(?i)(?<!sha|sha2|sha25)\\d");
    private static final Pattern NAME_WITH_A_DIGIT = Pattern.compile("(?i)[a-z]+\\d[a-z]*([ _][a-z]+){1,4}");
    private static final Pattern NEVER_A_NAME = Pattern.compile("@|^[^\\p{L}]+$");
    private static final Pattern LINE_BREAK = Pattern.compile("\r\n?|\n");
    private static final Set<String> NEVER_A_WORD = Set.of("email", "phone", Column.TIME);

    /** As in email_sha256. */
    private static final int DIGITS_OF_A_NAME_MAX = 3;

    private final List<Column> columns;
    private final List<String> names;
    private final Set<String> anyName;
    /** In prose a comma has a space after it, so such a one counts only if the header has them too. */
    private final Pattern delimiter;

    private final int namedWidth;
    private final int widthMax;

    RowShape(Header header, String head) {
        this.columns = header.columns();
        this.names = folded(header.row().cells());
        this.anyName = names.stream().filter(name -> !name.isEmpty()).collect(Collectors.toSet());
        char separator = header.row().delimiter();
        boolean maySpace = separator == '\t'
                || head.lines()
                        .skip(header.row().line() - 1L)
                        .limit(1)
                        .anyMatch(line -> line.contains(separator + " "));
        this.delimiter = Pattern.compile(Pattern.quote("" + separator) + (maySpace ? "" : "(?! )"));
        int width = columns.size();
        while (columns.get(width - 1).name().isEmpty()) {
            width--;
        }
        this.namedWidth = width;
        this.widthMax = widthMax(header.row().rowsBelow(head));
    }

    /** Files that were joined end to end repeat their header. */
    boolean isBlankOrHeader(List<String> cells) {
        return SpreadsheetCells.areEmpty(cells)
                || (cells.getFirst().equalsIgnoreCase(names.getFirst())
                        && folded(cells).equals(names));
    }

    /** A word such as "mobile" turns up in data too, but hardly in a row that has no identifier with a digit or an @. */
    boolean isOtherHeader(List<String> cells) {
        for (int i = 0; i < Math.min(cells.size(), namedWidth); i++) {
            if (columns.get(i).type() != null && isData(cells.get(i))) {
                return endsInOtherHeader(cells);
            }
        }
        return hasNamesUnderNames(cells);
    }

    private boolean hasNamesUnderNames(List<String> cells) {
        List<Integer> read = IntStream.range(0, Math.min(cells.size(), namedWidth))
                .filter(i -> columns.get(i).type() != null)
                .boxed()
                .toList();

        List<String> typesNamed = read.stream()
                .filter(i -> isName(cells.get(i)))
                .map(i -> String.valueOf(columns.get(i).type()))
                .toList();
        // Somebody may have typed it into a form. If it is a header, its unnamed columns may hold row numbers.
        // Those would pass for IDs, but not for emails or phones.
        boolean isLoneWord = cells.size() == columns.size()
                && read.stream().filter(i -> !cells.get(i).isEmpty()).count() == 1
                && typesNamed.stream().anyMatch(type -> type.equals("email") || type.equals("phone"))
                && read.stream()
                        .allMatch(i -> NEVER_A_WORD.contains(
                                String.valueOf(columns.get(i).type())));
        if (isLoneWord) {
            return false;
        }
        return typesNamed.size() > 1
                || typesNamed.stream().anyMatch(NEVER_A_WORD::contains)
                || (typesNamed.size() == 1
                        && 2 * cells.stream().filter(this::isName).count() > cells.size());
    }

    /** In the first or last column, a line break between stray quotes is part of the cell's padding. So a row with one comes padded too. */
    @Nullable
    String problemWith(List<String> cells, @Nullable List<String> padded) {
        if (cells.size() == 1 && columns.size() > 1) {
            return "the line has no delimiter; is it a note or a total?";
        }
        if (cells.size() < namedWidth) {
            return "the row has " + cells.size() + " cells and the header " + namedWidth
                    + "; is it cut short, or is a line break not in quotes? Empty cells need their delimiters too";
        }
        for (int column = 0; column < cells.size(); column++) {
            if (column >= namedWidth && (!cells.get(column).isEmpty() || column >= widthMax)) {
                return "column " + (column + 1)
                        + ": a value under no column name; quote any cell that contains the delimiter";
            }
            if (padded != null && holdsRows(padded.get(column), column, cells.size())) {
                return "column " + (column + 1) + ": the cell runs over "
                        + LINE_BREAK.split(padded.get(column), -1).length
                        + " lines that look like rows; is there a stray quote?";
            }
        }
        return null;
    }

    /** Some programs end every row but the header with a delimiter. A few such rows are only shifted. */
    private int widthMax(List<List<String>> firstRows) {
        List<List<String>> rows = firstRows.stream()
                .filter(cells -> cells.size() >= namedWidth && !isBlankOrHeader(cells))
                .toList();
        int least = rows.stream().mapToInt(List::size).min().orElse(0);
        boolean areEmpty = rows.stream()
                .filter(cells -> cells.size() == least)
                .allMatch(cells -> cells.subList(namedWidth, least).stream().allMatch(String::isEmpty));
        return areEmpty ? Math.max(least, columns.size()) : columns.size();
    }

    /** Two stray quotes make one cell of a row's end, the rows between, and another's start. */
    private boolean holdsRows(String cell, int column, int width) {
        if (cell.indexOf('\n') < 0 && cell.indexOf('\r') < 0) {
            return false;
        }
        List<Integer> delimiters = Stream.of(LINE_BREAK.split(cell, -1))
                .map(line -> (int) delimiter.matcher(line).results().count())
                .toList();
        return width > 1
                && (delimiters.subList(1, delimiters.size() - 1).contains(width - 1)
                        || (delimiters.getFirst() == width - 1 - column && delimiters.getLast() == column));
    }

    /** After a file without a last line break, the next one's header begins inside the last cell. */
    private boolean endsInOtherHeader(List<String> cells) {
        if (cells.size() <= namedWidth) {
            return false;
        }
        List<String> extra = folded(cells.subList(namedWidth, cells.size()));
        boolean isSameHeader = extra.equals(names.subList(1, names.size()))
                && cells.get(namedWidth - 1).toLowerCase(Locale.ROOT).endsWith(names.getFirst());
        boolean mayBeShiftedWord =
                extra.size() == 1 && columns.get(namedWidth - 1).type() == null;
        return !isSameHeader
                && !mayBeShiftedWord
                && extra.stream().anyMatch(this::isName)
                && extra.stream().noneMatch(NEVER_A_NAME.asPredicate());
    }

    private static boolean isData(String cell) {
        int digits = 0;
        for (int i = 0; i < cell.length(); i++) {
            char c = cell.charAt(i);
            if (c == '@' || (c >= '0' && c <= '9' && (i == 0 || ++digits > DIGITS_OF_A_NAME_MAX))) {
                return true;
            }
        }
        return digits > 0
                && DATA.matcher(cell).find()
                && !NAME_WITH_A_DIGIT.matcher(cell).matches();
    }

    private boolean isName(String cell) {
        return anyName.contains(cell.toLowerCase(Locale.ROOT)) || KnownColumns.typeOf(cell) != null;
    }

    private static List<String> folded(List<String> cells) {
        return cells.stream().map(cell -> cell.toLowerCase(Locale.ROOT)).toList();
    }
}
