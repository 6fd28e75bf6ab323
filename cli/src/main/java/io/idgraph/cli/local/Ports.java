package io.idgraph.cli.local;

import io.idgraph.platform.system.FreePorts;
import java.io.IOException;
import java.util.stream.IntStream;

/** A local cluster's ports: node i has HTTP on base + i and its peers on base + 500 + i. */
record Ports(int base) {
    static final int NODES_MAX = 500;

    Ports {
        if (base < 1 || base + 2 * NODES_MAX > 65_536) {
            throw new IllegalArgumentException("the port must be from 1 to " + (65_536 - 2 * NODES_MAX));
        }
    }

    static Ports findFree(int nodes) throws IOException {
        return new Ports(FreePorts.claimRow(IntStream.range(0, nodes)
                .flatMap(node -> IntStream.of(node, NODES_MAX + node))
                .toArray()));
    }

    int http(int node) {
        return base + node;
    }

    int peer(int node) {
        return base + NODES_MAX + node;
    }

    boolean areFree(int node) {
        return FreePorts.isFree(http(node)) && FreePorts.isFree(peer(node));
    }
}
