package io.idgraph.connectors.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/**
 * The row that names a CSV file's columns.
 *
 * @param types each column's identifier type, or one of {@link #TIME}, {@link #IGNORED} and {@link #UNNAMED}
 */
public record CsvHeader(int line, char delimiter, List<String> names, List<String> types) {
    static final String TIME = "ts";
    static final String IGNORED = "(ignored)";
    static final String UNNAMED = "";

    private static final Pattern TYPE = Pattern.compile("[a-z][a-z0-9_]{0,31}");
    private static final Set<String> WELL_KNOWN = Set.of("login", "email", "phone", "device", "cookie", TIME);
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int HEAD_LINES_MAX = 20;

    /** Takes the first row, unless that looks like a title and a later one names a well-known column. */
    static CsvHeader find(String head, CsvOptions options) throws BadFileException {
        List<String> lines = head.lines().limit(HEAD_LINES_MAX).toList();
        List<CsvHeader> candidates = new ArrayList<>();
        for (int i = 0; i < lines.size(); i++) {
            read(i + 1, lines.get(i), options).ifPresent(candidates::add);
        }
        if (candidates.isEmpty()) {
            throw new BadFileException(1, "found no header; the first row must name the columns, as in login,email,ts");
        }
        CsvHeader first = candidates.getFirst();
        CsvHeader header = first.namedCount() > 1 && first.types.stream().allMatch(CsvHeader::isValid)
                ? first
                : candidates.stream()
                        .filter(row -> row.types.stream().anyMatch(WELL_KNOWN::contains))
                        .findFirst()
                        .orElse(first);
        header.check(options);
        return header;
    }

    static CSVFormat format(char delimiter) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(true)
                .get();
    }

    /** The types that are read, for the user to check. */
    public List<String> usedTypes() {
        return types.stream()
                .filter(type -> !type.equals(IGNORED) && !type.equals(UNNAMED))
                .toList();
    }

    /** The types that are not built in, which is what a column of names or countries would be. */
    public List<String> customTypes() {
        return usedTypes().stream()
                .filter(type -> !WELL_KNOWN.contains(type))
                .distinct()
                .toList();
    }

    /** The name of the first column of this type, as the file spells it. */
    String nameOf(String type) {
        return names.get(types.indexOf(type));
    }

    String typeOfColumn(String name) throws BadFileException {
        return types.get(columnNamed(name));
    }

    private int columnNamed(String name) throws BadFileException {
        return IntStream.range(0, names.size())
                .filter(column -> names.get(column).equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new BadFileException(line, "no column is named \"" + name + "\""));
    }

    private static Optional<CsvHeader> read(int line, String text, CsvOptions options) {
        return (options.delimiter() == null ? DELIMITERS.stream() : Stream.of(options.delimiter()))
                .map(delimiter -> {
                    List<String> names = split(text, delimiter);
                    List<String> types =
                            names.stream().map(name -> typeOf(name, options)).toList();
                    return new CsvHeader(line, delimiter, names, types);
                })
                .max(Comparator.comparingInt(header -> header.names.size()))
                .filter(header -> header.namedCount() > 0);
    }

    private static List<String> split(String text, char delimiter) {
        try (CSVParser parser = CSVParser.parse(text, format(delimiter))) {
            return parser.stream()
                    .limit(1)
                    .flatMap(row -> row.stream().map(Cells::text))
                    .toList();
        } catch (IOException | UncheckedIOException notThisDelimiter) {
            return List.of();
        }
    }

    private static String typeOf(String name, CsvOptions options) {
        if (options.ignored().stream().anyMatch(name::equalsIgnoreCase)) {
            return IGNORED;
        }
        return options.renames().entrySet().stream()
                .filter(rename -> rename.getKey().equalsIgnoreCase(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(name)
                .toLowerCase(Locale.ROOT);
    }

    private static boolean isValid(String type) {
        return type.equals(IGNORED)
                || type.equals(UNNAMED)
                || TYPE.matcher(type).matches();
    }

    private long namedCount() {
        return names.stream().filter(name -> !name.isEmpty()).count();
    }

    private void check(CsvOptions options) throws BadFileException {
        for (int i = 0; i < names.size(); i++) {
            if (!isValid(types.get(i))) {
                throw new BadFileException(line, complaintAbout(names.get(i)));
            }
        }
        for (String name : Stream.concat(options.renames().keySet().stream(), options.ignored().stream())
                .toList()) {
            columnNamed(name);
        }
        int timeColumns = Collections.frequency(types, TIME);
        if (timeColumns > 1 || usedTypes().size() == timeColumns) {
            throw new BadFileException(line, "the header needs an identifier type, and at most one ts column");
        }
    }

    private static String complaintAbout(String name) {
        if (TextFile.isGarbled(name)) {
            return TextFile.WRONG_ENCODING + ". A workbook must first be saved as CSV, and an archive unpacked";
        }
        return "the column name \"%1$s\" is not an identifier type. Give it one with --column \"%1$s=TYPE\","
                        .formatted(name)
                + " or leave it out with --ignore \"%s\"".formatted(name);
    }
}
