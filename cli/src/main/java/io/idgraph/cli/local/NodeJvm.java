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
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Chooses the options of every node's JVM, whether the launcher starts it or a local cluster does. */
public final class NodeJvm {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final Path HUGE_PAGES = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");
    private static final Pattern MEMORY = Pattern.compile(" --memory[ =](\\d{1,9})([mMgG])(?= )");
    private static final Pattern LOOPS = Pattern.compile(" --loops[ =](\\d{1,3})(?= )");
    private static final Pattern STATED_CORES = Pattern.compile(" -XX:ActiveProcessorCount=(\\d{1,4})(?= )");
    private static final Pattern HOST_BEYOND_LOOPBACK = Pattern.compile(" --host[ =](?!127\\.|localhost |::1 )");

    /** One for each of the two compilers. */
    private static final int COMPILER_THREADS_MIN = 2;

    private static final int BUSY_CORES_MAX = 16;

    private NodeJvm() {}

    /** Prints the options for a node with these arguments. The launcher asks, and then becomes that JVM. */
    public static void main(String[] nodeArguments) throws IOException {
        options(List.of(nodeArguments), usersOptions()).forEach(System.out::println);
    }

    /** A detached node gets its own session, where the system offers that, so the terminal's signals miss it. */
    static Process start(List<String> jvmOptions, List<String> nodeArguments, Path log, boolean detached)
            throws IOException {
        List<String> command = new ArrayList<>();
        if (detached && Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        List<String> overrides = new ArrayList<>(usersOptions());
        overrides.addAll(jvmOptions);
        command.addAll(options(nodeArguments, overrides));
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

    private static List<String> options(List<String> nodeArguments, List<String> overrides) throws IOException {
        List<String> options = new ArrayList<>(standardOptions());
        int busyCores = busyCores(nodeArguments, overrides);
        options.add("-XX:CICompilerCount=" + Math.max(busyCores / 2, COMPILER_THREADS_MIN));
        options.addAll(NodeHeap.options(memoryMebibytes(nodeArguments), busyCores, overrides));
        if (Files.isReadable(HUGE_PAGES) && !Files.readString(HUGE_PAGES).contains("[never]")) {
            options.add("-XX:+UseTransparentHugePages");
        }
        options.addAll(overrides);
        options.addAll(AotCache.optionsBeside(options));
        return options;
    }

    private static long memoryMebibytes(List<String> nodeArguments) {
        return find(MEMORY, nodeArguments)
                .map(size -> Long.parseLong(size.group(1)) << (size.group(2).equalsIgnoreCase("g") ? 10 : 0))
                .filter(mebibytes -> mebibytes > 0)
                .orElseGet(NodeJvm::machineMemoryMebibytes);
    }

    /** A node on loopback shares its machine with its peers, so it is taken to have two cores for each loop. */
    private static int busyCores(List<String> nodeArguments, List<String> overrides) {
        int usual = find(HOST_BEYOND_LOOPBACK, nodeArguments).isPresent()
                ? Runtime.getRuntime().availableProcessors()
                : 2;
        int cores = find(STATED_CORES, overrides)
                .map(stated -> Integer.parseInt(stated.group(1)))
                .or(() -> find(LOOPS, nodeArguments).map(loops -> 2 * Integer.parseInt(loops.group(1))))
                .orElse(usual);
        return Math.min(cores, BUSY_CORES_MAX);
    }

    /** The last one counts. The node itself reports one that is malformed. */
    private static Optional<MatchResult> find(Pattern option, List<String> nodeArguments) {
        return option.matcher(" " + String.join(" ", nodeArguments) + " ")
                .results()
                .reduce((_, later) -> later);
    }

    private static List<String> standardOptions() throws IOException {
        try (InputStream file = Objects.requireNonNull(NodeJvm.class.getResourceAsStream("/node.jvm-options"))) {
            return words(new String(file.readAllBytes(), UTF_8).replaceAll("(?m)^#.*", ""));
        }
    }

    private static List<String> usersOptions() {
        return words(System.getenv().getOrDefault("IDGRAPH_JAVA_OPTIONS", ""));
    }

    private static List<String> words(String text) {
        return text.isBlank() ? List.of() : List.of(text.strip().split("\\s+"));
    }
}
