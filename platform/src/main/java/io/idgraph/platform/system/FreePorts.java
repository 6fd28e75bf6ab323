package io.idgraph.platform.system;

import static java.net.InetAddress.getLoopbackAddress;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds loopback ports for throwaway nodes. A port that is merely free could be chosen by another process before its
 * node starts, or while it restarts. So a claim holds the UDP port of the same number until this process ends.
 */
public final class FreePorts {
    /** Below the range that Linux gives to outgoing connections. */
    private static final int FROM = 10_000;

    private static final int TO = 16_000;
    private static final int TRIES = 1_000;
    private static final Queue<DatagramSocket> CLAIMS = new ConcurrentLinkedQueue<>();

    private FreePorts() {}

    public static int claim() throws IOException {
        return claimRow(0);
    }

    /** Returns a port such that each of these offsets from it is free and now claimed. */
    public static int claimRow(int... offsets) throws IOException {
        for (int i = 0; i < TRIES; i++) {
            int base = ThreadLocalRandom.current().nextInt(FROM, TO);
            int claimed = 0;
            while (claimed < offsets.length && tryClaim(base + offsets[claimed])) {
                claimed++;
            }
            if (claimed == offsets.length) {
                return base;
            }
        }
        throw new IOException("found no " + offsets.length + " free ports");
    }

    public static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, getLoopbackAddress())) {
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    /** The claim comes first, since the test of a port that is another's would briefly take it. */
    private static boolean tryClaim(int port) {
        try {
            CLAIMS.add(new DatagramSocket(port, getLoopbackAddress()));
        } catch (IOException claimed) {
            return false;
        }
        return isFree(port);
    }
}
