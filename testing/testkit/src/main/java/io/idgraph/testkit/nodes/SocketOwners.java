package io.idgraph.testkit.nodes;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** Finds which node opened a loopback connection. All come from one address, so only Linux's tables can tell. */
final class SocketOwners {
    private static final int LOCAL_ADDRESS = 1;
    private static final int REMOTE_ADDRESS = 2;
    private static final int INODE = 9;

    private SocketOwners() {}

    static OptionalInt find(Nodes nodes, int fromPort, int toPort) throws IOException {
        Set<String> sockets = socketsBetween(":%04X".formatted(fromPort), ":%04X".formatted(toPort));
        for (int node = 0; node < nodes.size(); node++) {
            var process = nodes.process(node);
            if (process.isPresent() && holdsAny(process.get().pid(), sockets)) {
                return OptionalInt.of(node);
            }
        }
        return OptionalInt.empty();
    }

    private static Set<String> socketsBetween(String from, String to) throws IOException {
        var sockets = new HashSet<String>();
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            for (String line : Files.exists(table) ? Files.readAllLines(table) : List.<String>of()) {
                if (!line.contains(from)) {
                    continue;
                }
                String[] fields = line.strip().split("\\s+", -1);
                if (fields[LOCAL_ADDRESS].endsWith(from) && fields[REMOTE_ADDRESS].endsWith(to)) {
                    sockets.add("socket:[" + fields[INODE] + "]");
                }
            }
        }
        return sockets;
    }

    private static boolean holdsAny(long pid, Set<String> sockets) throws IOException {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "fd"))) {
            for (Path descriptor : descriptors) {
                if (sockets.contains(target(descriptor))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static String target(Path descriptor) throws IOException {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (NoSuchFileException closedMeanwhile) {
            return "";
        }
    }
}
