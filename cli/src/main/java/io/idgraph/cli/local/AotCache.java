package io.idgraph.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The JDK's cache of a node's classes and method profiles. ZGC has longer pointers, and so a cache of its own. */
public final class AotCache {
    private static final String RECORD = "-XX:AOTMode=record";
    private static final int EXIT_SECONDS_MAX = 120;

    /** One for each cache, as the options that choose them. */
    public static final List<String> COLLECTORS = List.of(NodeHeap.ZGC, NodeHeap.SERIAL);

    private AotCache() {}

    /** The options of the node whose run the cache is made from. */
    public static List<String> recordingTo(Path recording, String collector) {
        return List.of(
                collector, RECORD, "-XX:AOTConfiguration=" + recording, TrainedClasses.loggingTo(classesOf(recording)));
    }

    /** Stops the recorded node, and replaces the cache in one step, since running nodes have the old one mapped. */
    public static Path create(ProcessHandle recorded, Path recording, String collector) throws IOException {
        Path cache = file(List.of(collector)).orElseThrow(AotCache::lacksLauncher);
        recorded.destroy();
        recorded.onExit().orTimeout(EXIT_SECONDS_MAX, TimeUnit.SECONDS).join();
        Path draft = cache.resolveSibling(cache.getFileName() + ".new");
        Path log = recording.resolveSibling("aot.log");
        var options =
                List.of(collector, "-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + draft);
        if (NodeJvm.start(options, List.of(), log, false).onExit().join().exitValue() != 0) {
            throw new IOException("the JDK could not make " + cache + "; see " + log);
        }
        TrainedClasses.list(classesOf(recording), classesOf(cache));
        return Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Makes the cache with which the launcher starts short commands, from a run of this one. */
    public static Path createForCommands(List<String> command, Path log) throws IOException {
        Path cache = fileEndingIn("-commands.aot").orElseThrow(AotCache::lacksLauncher);
        Path draft = cache.resolveSibling(cache.getFileName() + ".new");
        List<String> java = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:AOTCacheOutput=" + draft,
                "io.idgraph.cli.Main");
        var run = new ProcessBuilder(
                        Stream.concat(java.stream(), command.stream()).toList())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        if (run.start().onExit().join().exitValue() != 0) {
            throw new IOException("the JDK could not make " + cache + "; see " + log);
        }
        return Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
    }

    /** What makes a JVM with these options use the cache, if there is one and they say nothing of it themselves. */
    static List<String> optionsBeside(List<String> others) {
        boolean decided = others.stream().anyMatch(option -> option.startsWith("-XX:AOT"));
        return file(others)
                .filter(cache -> !decided && Files.exists(cache))
                .map(cache -> List.of(
                        "-XX:AOTCache=" + cache,
                        TrainedClasses.using(classesOf(cache)),
                        // A method that has its profile already need not wait for 2,048 calls.
                        "-XX:Tier2InvokeNotifyFreqLog=8",
                        "-XX:+UnlockExperimentalVMOptions",
                        "-XX:+AOTCompileEagerly"))
                .orElse(List.of());
    }

    private static Path classesOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".classes");
    }

    private static Optional<Path> file(List<String> options) {
        return fileEndingIn(options.contains(NodeHeap.ZGC) ? "-zgc.aot" : ".aot");
    }

    private static Optional<Path> fileEndingIn(String ending) {
        return Optional.ofNullable(System.getProperty("idgraph.aotCache")).map(stem -> Path.of(stem + ending));
    }

    private static IOException lacksLauncher() {
        return new IOException("only the idgraph launcher knows where the cache goes");
    }
}
