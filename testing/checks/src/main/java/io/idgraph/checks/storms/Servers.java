package io.idgraph.checks.storms;

import io.idgraph.testkit.bench.ServerProcesses;
import io.idgraph.testkit.nodes.Nodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The processes under a storm. Those of somebody else's cluster can be neither watched nor restarted. */
final class Servers {
    private final @Nullable Nodes nodes;
    private long peakBytes;

    Servers(@Nullable Nodes nodes) {
        this.nodes = nodes;
    }

    boolean areOwn() {
        return nodes != null;
    }

    /** The most that any has had in memory, before a restart too. Throws if one has died. */
    long peakResidentBytes() throws IOException {
        List<Long> pids = new ArrayList<>();
        for (int node = 0; nodes != null && node < nodes.size(); node++) {
            pids.add(nodes.process(node)
                    .orElseThrow(() -> new IOException("a node has died"))
                    .pid());
        }
        peakBytes = Math.max(peakBytes, new ServerProcesses(pids).peakResidentBytes());
        return peakBytes;
    }

    /** Kills all, and returns once they serve again. */
    void restart() throws IOException {
        if (nodes != null) {
            peakResidentBytes();
            for (int node = 0; node < nodes.size(); node++) {
                nodes.kill(node);
            }
            nodes.growTo(nodes.size());
        }
    }

    /** How many replicas of the shard have written a checkpoint since then. */
    long checkpointsSince(long shard, FileTime time) throws IOException {
        long count = 0;
        for (int node = 0; nodes != null && node < nodes.size(); node++) {
            Path file = nodes.dataDirectory(node).resolve("checkpoint-" + shard);
            count += Files.exists(file) && Files.getLastModifiedTime(file).compareTo(time) > 0 ? 1 : 0;
        }
        return count;
    }
}
