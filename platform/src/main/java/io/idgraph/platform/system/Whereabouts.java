package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A directory's path, and which directories lay above it on its own file system. A process with other mounts may see
 * nothing at that path, so it is known to be gone only if one of those very directories lacks it.
 */
final class Whereabouts {
    /** No path has it, so release 0.3.0 takes such a text for none that it could judge. */
    private static final String SEPARATOR = "\0";

    private Whereabouts() {}

    static byte[] of(Path directory) throws IOException {
        List<String> parts = new ArrayList<>(List.of(directory.toString()));
        Object device = deviceOf(directory);
        for (Path above = directory.getParent();
                above != null && deviceOf(above).equals(device);
                above = above.getParent()) {
            parts.add(identityOf(above));
        }
        return String.join(SEPARATOR, parts).getBytes(UTF_8);
    }

    static boolean isKnownToBeGone(byte[] whereabouts) throws IOException {
        List<String> parts = List.of(new String(whereabouts, UTF_8).split(SEPARATOR, -1));
        Path directory = Path.of(parts.getFirst());
        Path nearest = directory;
        while (nearest != null && Files.notExists(nearest)) {
            nearest = nearest.getParent();
        }
        return nearest != null && !nearest.equals(directory) && parts.contains(identityOf(nearest));
    }

    private static String identityOf(Path directory) throws IOException {
        return deviceOf(directory) + " " + Files.getAttribute(directory, "unix:ino") + " " + directory;
    }

    private static Object deviceOf(Path directory) throws IOException {
        return Files.getAttribute(directory, "unix:dev");
    }
}
