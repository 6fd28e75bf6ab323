package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Levels;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/**
 * This build with one more level, at which the entries of a shard's log have a new format version. A replica that meets
 * one of those without having switched stops its node, as this build does.
 */
final class NextRelease {
    private static final int LEVEL = Levels.OF_THIS_RELEASE.newest() + 1;
    static final String NEW_FORMAT_APPLIED = "An entry of the new format is applied on shard ";
    private static final Path PROJECT = Path.of("../..");
    private static final String SHARD = "cluster/src/main/java/io/idgraph/cluster/shard/";

    private NextRelease() {}

    static Release build(Path directory) throws IOException {
        Files.createDirectories(directory);
        String classPath = System.getProperty("java.class.path");
        List<String> javac = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", directory.toString()));
        javac.add(edit(
                directory,
                "control/src/main/java/io/idgraph/control/api/Levels.java",
                Map.of("OF_THIS_RELEASE = .*;", "OF_THIS_RELEASE = new Levels(%d, %d);".formatted(LEVEL - 1, LEVEL)),
                ""));
        javac.add(edit(
                directory,
                SHARD + "Proposer.java",
                Map.of("Command.FORMAT_VERSION", "shard.entryFormat()"),
                "Shard shard;"));
        javac.add(edit(
                directory,
                SHARD + "EntryRunner.java",
                Map.of("in.requireVersion[^;]*Command.FORMAT_VERSION.", "shard.readFormat(in)"),
                ""));
        javac.add(edit(
                directory,
                SHARD + "Shard.java",
                Map.of("proposer = new Proposer[^;]*;", "$0 proposer.shard = this;"),
                """
                boolean metNewFormat;

                int entryFormat() {
                    return Command.FORMAT_VERSION + (level() == %d ? 1 : 0);
                }

                int readFormat(ByteReader in) {
                    int version = in.requireVersion("an entry", entryFormat());
                    if (version > Command.FORMAT_VERSION && !metNewFormat) {
                        metNewFormat = true;
                        System.out.println("%s" + id + ".");
                    }
                    return version;
                }
                """.formatted(LEVEL, NEW_FORMAT_APPLIED)));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, javac.toArray(String[]::new)))
                .isZero();
        return Release.of(LEVEL, directory + File.pathSeparator + classPath, directory);
    }

    private static String edit(Path directory, String file, Map<String, String> replacements, String members)
            throws IOException {
        String source = Files.readString(PROJECT.resolve(file));
        for (var replacement : replacements.entrySet()) {
            assertThat(source).containsPattern(replacement.getKey());
            source = source.replaceAll(replacement.getKey(), replacement.getValue());
        }
        String edited = source.substring(0, source.lastIndexOf('}')) + members + "}";
        return Files.writeString(directory.resolve(Path.of(file).getFileName()), edited)
                .toString();
    }
}
