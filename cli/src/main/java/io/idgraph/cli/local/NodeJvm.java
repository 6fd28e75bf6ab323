package io.idgraph.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/** Starts {@code idgraph node} in a JVM of its own, with this JVM's classes. */
final class NodeJvm {
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** These nodes share a machine, and wait too little for one another to need a large young generation. */
    private static final List<String> SMALL_HEAP = List.of("-Xms96m", "-Xmn64m");

    /** The JVM refuses to start with two. */
    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");

    private NodeJvm() {}

    /** A detached node gets its own session, where the system offers that, so the terminal's signals miss it. */
    static Process start(List<String> jvmOptions, List<String> nodeArguments, Path log, boolean detached)
            throws IOException {
        List<String> command = new ArrayList<>();
        if (detached && Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(standardOptions());
        command.addAll(SMALL_HEAP);
        command.addAll(words(System.getenv().getOrDefault("IDGRAPH_JAVA_OPTIONS", "")));
        command.addAll(jvmOptions);
        if (command.stream().filter(COLLECTOR.asMatchPredicate()).count() > 1) {
            command.remove("-XX:+UseSerialGC");
        }
        command.addAll(AotCache.optionsBeside(command));
        command.addAll(List.of("io.idgraph.cli.Main", "node"));
        command.addAll(nodeArguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .redirectErrorStream(true);
        // ProcessHandle shows no arguments once a command line passes 4 KiB, as it would with the class path in it.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    static long machineMemoryMebibytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    private static List<String> standardOptions() throws IOException {
        try (InputStream file = Objects.requireNonNull(NodeJvm.class.getResourceAsStream("/node.jvm-options"))) {
            return words(new String(file.readAllBytes(), UTF_8).replaceAll("(?m)^#.*", ""));
        }
    }

    private static List<String> words(String text) {
        return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
    }
}
