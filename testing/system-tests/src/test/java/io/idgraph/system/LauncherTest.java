package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The script, laid out as in a release, but with few classes: the JVM prints its settings and ends. */
class LauncherTest {
    @TempDir
    private Path release;

    private final Map<String, String> environment = new HashMap<>();

    @ParameterizedTest
    @CsvSource({
        "node --memory 1g, JAVA_TOOL_OPTIONS, UseSerialGC",
        "status, JDK_JAVA_OPTIONS, UseParallelGC",
        "bench, _JAVA_OPTIONS, UseZGC"
    })
    void aCollectorForEveryJvmIsLeftOutAndTheOtherOptionsStay(String command, String variable, String collector)
            throws IOException {
        environment.put(variable, "-XX:MaxJavaStackTraceDepth=77 -XX:+UseG1GC -XX:+UseGCOverheadLimit");

        assertThat(flagsOf(command, ""))
                .containsPattern(" " + collector + " += true")
                .containsPattern(" MaxJavaStackTraceDepth += 77 ");
    }

    @ParameterizedTest
    @CsvSource({
        "--memory 1g, 128, 64",
        "--memory=2048M, 256, 128",
        "--memory 4g, 512, 256",
        "--memory=8g --memory 1g, 128, 64"
    })
    void aNodesHeapIsSizedByItsMemoryAndNotByItsMachines(String option, long initialMebibytes, long youngMebibytes)
            throws IOException {
        String flags = flagsOf("node " + option, "");

        assertThat(mebibytes(flags, "InitialHeapSize")).isEqualTo(initialMebibytes);
        assertThat(mebibytes(flags, "MaxNewSize")).isEqualTo(youngMebibytes);
    }

    @ParameterizedTest
    @CsvSource({"node, UseG1GC", "node, UseZGC", "node, UseSerialGC", "up, UseG1GC", "bench, UseParallelGC"})
    void aChosenCollectorReplacesTheUsualOne(String command, String collector) throws IOException {
        assertThat(flagsOf(command, "-XX:+" + collector)).containsPattern(" " + collector + " += true");
    }

    @ParameterizedTest
    @CsvSource({
        "6g, '', UseSerialGC, 1024",
        "8g, '', UseSerialGC, 2060",
        "8g, -XX:+UseZGC, UseZGC, 1286",
        "12g, '', UseZGC, 2048",
        "64g, '', UseZGC, 2048",
        "32g --loops 4, '', UseParallelGC, 6144",
        "16g --loops=6, '', UseParallelGC, 2924",
        "16g --loops=6, -XX:+UseZGC, UseZGC, 2924",
        "8g, -Xmx3g, UseSerialGC, 3072",
        "8g, -Xmx3g -XX:+UseZGC, UseZGC, 3072"
    })
    void aNodeGetsAFixedHeapIfThatCostsTheTablesNoRoom(String memory, String javaOptions, String collector, long heap)
            throws IOException {
        String flags = flagsOf("node --memory " + memory, javaOptions);

        assertThat(flags).containsPattern(" " + collector + " += true");
        assertThat(mebibytes(flags, "MaxHeapSize")).isEqualTo(heap);
    }

    private String flagsOf(String arguments, String javaOptions) throws IOException {
        Path lib = Files.createDirectory(release.resolve("lib"));
        String jar = lib.resolve("idgraph-cli.jar").toString();
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(
                        System.out,
                        System.err,
                        "--create",
                        "--file",
                        jar,
                        "-C",
                        "../../cli/target/classes",
                        ".",
                        "-C",
                        "../../server/target/classes",
                        "io");
        Path script =
                Files.copy(Path.of("../../idgraph"), release.resolve("idgraph"), StandardCopyOption.COPY_ATTRIBUTES);
        List<String> command = new ArrayList<>(List.of(script.toString()));
        command.addAll(List.of(arguments.split(" ", -1)));
        var launcher = new ProcessBuilder(command).redirectErrorStream(true);
        launcher.environment().putAll(environment);
        launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
        launcher.environment().put("IDGRAPH_JAVA_OPTIONS", javaOptions + " -XX:+PrintFlagsFinal -version");
        return new String(launcher.start().getInputStream().readAllBytes(), UTF_8);
    }

    private static long mebibytes(String flags, String name) {
        Matcher flag = Pattern.compile(" " + name + " += (\\d+)").matcher(flags);
        assertThat(flag.find()).as(flags).isTrue();
        return Long.parseLong(flag.group(1)) >> 20;
    }
}
