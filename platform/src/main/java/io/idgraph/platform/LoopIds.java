package io.idgraph.platform;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A node runs one or more loops, and protocol code takes each for a member of its own. The first has the node's ID, and
 * the others that ID with a mark that no user can put in one: {@code a}, {@code a~1}, {@code a~2}.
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

    /** Each node once, in the order of its first mention. */
    public static List<String> nodesOf(Collection<String> loops) {
        return loops.stream().map(LoopIds::nodeOf).distinct().toList();
    }

    /** The first that is given of each node's loops. */
    public static List<String> oneOfEachNode(Stream<String> loops) {
        Map<String, String> byNode = new LinkedHashMap<>();
        loops.forEachOrdered(loop -> byNode.putIfAbsent(nodeOf(loop), loop));
        return List.copyOf(byNode.values());
    }

    /** Those of the loops that belong to one of the nodes. */
    public static List<String> within(Collection<String> nodes, Stream<String> loops) {
        return loops.filter(loop -> nodes.contains(nodeOf(loop))).distinct().toList();
    }

    public static int indexOf(String loop) {
        int mark = loop.indexOf(MARK);
        return mark < 0 ? 0 : Integer.parseInt(loop, mark + 1, loop.length(), 10);
    }

    public static boolean isFirst(String loop) {
        return loop.indexOf(MARK) < 0;
    }

    /** Such loops fail together, and have one clock. */
    public static boolean shareNode(String one, String other) {
        int length = nodeLength(one);
        return length == nodeLength(other) && one.regionMatches(0, other, 0, length);
    }

    private static int nodeLength(String loop) {
        int mark = loop.indexOf(MARK);
        return mark < 0 ? loop.length() : mark;
    }

    /** Whether a majority of the loops run on these nodes. */
    public static boolean areMostOn(List<String> loops, List<String> nodes) {
        return 2 * loops.stream().filter(loop -> nodes.contains(nodeOf(loop))).count() > loops.size();
    }
}
