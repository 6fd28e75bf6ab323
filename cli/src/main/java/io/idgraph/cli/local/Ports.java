package io.idgraph.cli.local;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A local cluster's ports: node i has HTTP on base + i and its peers on base + 500 + i. */
record Ports(int base) {
    static final int NODES_MAX = 500;

    /** Free ports are looked for below the range that Linux gives to outgoing connections. */
    private static final int SEARCH_FROM = 10_000;

    private static final int SEARCH_TO = 18_000;
    private static final int SEARCH_TRIES = 100;

    Ports {
        if (base < 1 || base + 2 * NODES_MAX > 65_536) {
            throw new IllegalArgumentException("the port must be from 1 to " + (65_536 - 2 * NODES_MAX));
        }
    }

    static Ports findFree(int nodes) throws IOException {
        for (int i = 0; i < SEARCH_TRIES; i++) {
            Ports ports = new Ports(ThreadLocalRandom.current().nextInt(SEARCH_FROM, SEARCH_TO));
            if (IntStream.range(0, nodes).allMatch(ports::areFree)) {
                return ports;
            }
        }
        throw new IOException("found no free ports for " + nodes + " nodes");
    }

    int http(int node) {
        return base + node;
    }

    int peer(int node) {
        return base + NODES_MAX + node;
    }

    boolean areFree(int node) {
        return isFree(http(node)) && isFree(peer(node));
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(ClusterDirectory.HOST, port));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
