package io.idgraph.simulator;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A deliberate mistake, kept as an edit of one source file so that the product needs no switch for it. In its file the
 * first line says what goes wrong, the second names the source, and lines starting "-" and "+" are the edit.
 */
record PlantedBug(String name, String description, Path source, String original, String replacement) {
    private static final String SUFFIX = ".bug";

    static List<PlantedBug> readAll(Path checkout) throws IOException {
        List<PlantedBug> bugs = new ArrayList<>();
        try (Stream<Path> files = Files.list(checkout.resolve("testing/simulator/planted-bugs"))) {
            for (Path file : files.sorted().toList()) {
                List<String> lines = Files.readAllLines(file);
                bugs.add(new PlantedBug(
                        file.getFileName().toString().replace(SUFFIX, ""),
                        lines.get(0),
                        checkout.resolve(lines.get(1)),
                        marked(lines, "-"),
                        marked(lines, "+")));
            }
        }
        return bugs;
    }

    /** Whether it takes a {@link Drill} to show it. */
    boolean needsDrill() {
        return name.startsWith("drill-");
    }

    /** Leaves the faulty classes in the directory, to go ahead of the real ones on a class path. */
    void compileInto(Path directory) throws IOException {
        Path edited = Files.writeString(directory.resolve(source.getFileName()), editedSource());
        String[] arguments = {"-proc:none", "-cp", classPath(), "-d", directory.toString(), edited.toString()};
        if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
            throw new IOException("the planted bug " + name + " does not compile");
        }
    }

    static String classPath() {
        return System.getProperty("java.class.path");
    }

    /** White space is ignored, so that formatting does not make a bug stale. */
    private String editedSource() throws IOException {
        String text = Files.readString(source);
        String pattern = original.chars()
                .filter(character -> !Character.isWhitespace(character))
                .mapToObj(character -> Pattern.quote(Character.toString(character)))
                .collect(joining("\\s*"));
        List<MatchResult> places =
                Pattern.compile(pattern).matcher(text).results().toList();
        if (places.size() != 1) {
            throw new IOException("the planted bug " + name + " fits " + places.size() + " places in " + source);
        }
        return text.substring(0, places.getFirst().start())
                + replacement
                + text.substring(places.getFirst().end());
    }

    private static String marked(List<String> lines, String mark) {
        return lines.stream()
                .filter(line -> line.startsWith(mark))
                .map(line -> line.substring(1))
                .collect(joining("\n"));
    }
}
