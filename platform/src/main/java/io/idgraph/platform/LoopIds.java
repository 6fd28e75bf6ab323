package io.idgraph.platform;

/**
 * A node on a large machine runs several loops, and protocol code takes each for a node of its own. The first has the
 * node's ID, and the others that ID with a mark that no user can put in one: {@code a}, {@code a~1}, {@code a~2}.
 */
public final class LoopIds {
    public static final int LOOPS_MAX = 64;

    private static final char MARK = '~';

    private LoopIds() {}

    public static String of(String node, int index) {
        return index == 0 ? node : node + MARK + index;
    }

    public static String nodeOf(String loop) {
        int mark = loop.indexOf(MARK);
        return mark < 0 ? loop : loop.substring(0, mark);
    }

    public static int indexOf(String loop) {
        int mark = loop.indexOf(MARK);
        return mark < 0 ? 0 : Integer.parseInt(loop, mark + 1, loop.length(), 10);
    }

    /** Such loops fail together, and have one clock. */
    public static boolean shareNode(String one, String other) {
        return nodeOf(one).equals(nodeOf(other));
    }
}
