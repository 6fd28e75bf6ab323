package io.idgraph.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs seeds against a planted bug, in a JVM of their own. */
record BugHunt(long seeds, int threads) {
    private static final Pattern FAILURE = Pattern.compile("^seed (\\d+): .*", Pattern.MULTILINE);

    /** The line of a seed that fails with the bug and passes without it, or null if there is none. */
    @Nullable
    String find(PlantedBug bug) throws IOException {
        Path classes = Files.createTempDirectory("idgraph-planted-");
        try {
            bug.compileInto(classes);
            Simulation.Kind kind = bug.needsDrill() ? Simulation::drill : Simulation::run;
            for (Matcher failure = FAILURE.matcher(sweepWith(classes, bug.needsDrill())); failure.find(); ) {
                if (kind.run(Long.parseLong(failure.group(1)), null).failure() == null) {
                    return failure.group();
                }
            }
            return null;
        } finally {
            try (Stream<Path> files = Files.walk(classes)) {
                files.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            }
        }
    }

    private String sweepWith(Path classes, boolean drills) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", classes + File.pathSeparator + PlantedBug.classPath(), Main.class.getName()));
        command.addAll(List.of("seeds", String.valueOf(seeds), "--stop-after=1", "--threads=" + threads));
        command.add("--drills=" + drills);
        Process sweep = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            return new String(sweep.getInputStream().readAllBytes(), UTF_8);
        } finally {
            sweep.destroy();
        }
    }
}
