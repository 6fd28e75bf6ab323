package io.idgraph.system;

import io.idgraph.control.api.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A release's newest level, and the JVM options that make a node run it. */
record Release(int level, List<String> jvmOptions) {
    static final Release THIS = new Release(Levels.OF_THIS_RELEASE.newest(), List.of());

    /** The class path goes in a file, since a local cluster cannot find a process whose command line is long. */
    static Release of(int level, String classPath, Path directory) throws IOException {
        Path options = Files.createDirectories(directory).resolve("options");
        return new Release(level, List.of("@" + Files.writeString(options, "-cp \"" + classPath + "\"")));
    }
}
