package io.idgraph.testkit.nodes;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;

/** The processes of a cluster that was started to be broken. Node {@code i} has the ID {@code node-i}. */
public interface Nodes {
    int size();

    URI url(int node);

    /** Where the node really listens for its peers. */
    InetSocketAddress peerAddress(int node);

    Path dataDirectory(int node);

    Optional<ProcessHandle> process(int node);

    /** Sends SIGKILL, and waits until the process is gone. */
    void kill(int node) throws IOException;

    /** Makes a stopped node's machine forget what it noted of the disk, as a reboot would. */
    void reboot(int node) throws IOException;

    /** Starts a stopped node with whatever disk it has, and does not wait. */
    void start(int node) throws IOException;

    /** Adds nodes, and waits until they serve. */
    void growTo(int size) throws IOException;
}
