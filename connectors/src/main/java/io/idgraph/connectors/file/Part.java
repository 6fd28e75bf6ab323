package io.idgraph.connectors.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * One of the files to import.
 *
 * @param name its path inside the imported folder, or empty if it is imported alone
 * @param partition the columns that a warehouse has moved into the names of folders, as in {@code brand=acme/}
 */
public record Part(String path, String name, Map<String, String> partition) {
    /** Markers, hidden files, also those of Windows and Excel, and unfinished attempts. */
    private static final Pattern NOT_DATA =
            Pattern.compile("\\..*|_[^=]*|.*_\\$folder\\$|~\\$.*|desktop\\.ini|Thumbs\\.db");

    private static final Pattern MANIFEST = Pattern.compile(".*(manifest(\\.json|\\.csv)?|\\.metadata|\\.crc)");
    private static final Pattern NUMBER = Pattern.compile("\\d{1,18}");

    /** The files in a folder and below it, by name, with part 9 before part 10. Anything else is its own only part. */
    public static List<Part> allOf(String path) throws IOException {
        if (path.isEmpty()) {
            // An unset shell variable must not import the working directory.
            throw new IOException("the path is empty");
        }
        Path root = Path.of(path);
        if (path.equals("-") || !Files.isDirectory(root)) {
            return List.of(new Part(path, "", partitionOf(root)));
        }
        Map<String, Part> parts = new TreeMap<>();
        for (Path file : filesIn(root)) {
            String name = root.relativize(file).toString();
            String padded = NUMBER.matcher(name)
                    .replaceAll(number -> "0".repeat(18 - number.group().length()) + "$0");
            parts.put(padded + '\0' + name, new Part(file.toString(), name, partitionOf(file)));
        }
        return List.copyOf(parts.values());
    }

    /** Only such a table's log says which of its files and rows still count, and that may lie any number of folders up. */
    void requireOutsideLoggedTables() throws IOException {
        if (!Files.isRegularFile(Path.of(path))) {
            return;
        }
        Path below = Path.of(path).toRealPath();
        for (Path folder = below.getParent(); folder != null; below = folder, folder = folder.getParent()) {
            if (Files.isDirectory(folder.resolve("_delta_log"))
                    || Files.isDirectory(folder.resolve(".hoodie"))
                    || (below.endsWith("data") && isIcebergs(folder.resolve("metadata")))) {
                throw new IOException(
                        folder
                                + " is a Delta Lake, Hudi or Iceberg table, whose files also have deleted rows; export it first");
            }
        }
    }

    private static boolean isIcebergs(Path metadata) throws IOException {
        if (!Files.isDirectory(metadata)) {
            return false;
        }
        try (var versions = Files.newDirectoryStream(metadata, "*.metadata.json*")) {
            return versions.iterator().hasNext();
        }
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        List<Path> files = new ArrayList<>();
        try (var entries = Files.newDirectoryStream(folder, entry -> !isNamed(entry, NOT_DATA))) {
            for (Path entry : entries) {
                if (!Files.isDirectory(entry)) {
                    files.add(entry);
                } else if (Files.isSymbolicLink(entry)) {
                    throw new IOException(entry + " is a link to a folder; import that by itself");
                } else {
                    files.addAll(filesIn(entry));
                }
            }
        }
        files.removeIf(file -> isNamed(file, MANIFEST));
        return files;
    }

    private static boolean isNamed(Path entry, Pattern pattern) {
        return pattern.matcher(entry.getFileName().toString()).matches();
    }

    private static Map<String, String> partitionOf(Path file) throws IOException {
        Map<String, String> columns = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Path path = file.normalize();
        for (int i = 0; i < path.getNameCount() - 1; i++) {
            String[] pair = path.getName(i).toString().split("=", 2);
            if (pair.length == 2 && !pair[1].equals(columns.computeIfAbsent(pair[0], _ -> pair[1]))) {
                throw new IOException("the folders of " + file + " give \"" + pair[0] + "\" two values");
            }
        }
        return columns;
    }
}
