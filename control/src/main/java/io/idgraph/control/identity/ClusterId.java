package io.idgraph.control.identity;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * What tells one cluster from another that has the same node IDs and credentials: a random mark for each founder.
 * Founders are formatted apart and may first start days apart, so a node can lack some marks. Two IDs name the same
 * cluster unless they differ in their founders or in a mark that both have.
 */
public record ClusterId(SortedMap<String, Long> marks) {
    static final long NO_MARK = 0;

    /** That of an empty disk, which has yet to join. */
    static final ClusterId NONE = new ClusterId(new TreeMap<>());

    // No node can have these names.
    private static final String BEFORE_UPGRADE = "";
    private static final String RESTORED = " ";

    static ClusterId foundedBy(Collection<String> founders, String self, long mark) {
        SortedMap<String, Long> marks = new TreeMap<>();
        founders.forEach(founder -> marks.put(founder, founder.equals(self) ? mark : NO_MARK));
        return new ClusterId(marks);
    }

    /** For a cluster older than these IDs. Its one mark comes from data that all its nodes have. */
    static ClusterId upgraded(long mark) {
        return foundedBy(List.of(BEFORE_UPGRADE), BEFORE_UPGRADE, mark);
    }

    static ClusterId restored(long mark) {
        return foundedBy(List.of(RESTORED), RESTORED, mark);
    }

    static long drawMark(RandomGenerator random) {
        return random.nextLong(NO_MARK + 1, Long.MAX_VALUE);
    }

    /** Its upper half comes from the directory, so a snapshot from before the first start draws that half again. */
    static long drawFoundersMark(long directory, RandomGenerator random) {
        return (long) (Long.hashCode(directory) >>> 1) << Integer.SIZE | random.nextLong(1, 1L << Integer.SIZE);
    }

    /** Whether this ID has only one founder's mark, and the other has one that the same directory drew. */
    public boolean isDrawnAgainFor(ClusterId other) {
        List<String> marked = marks.keySet().stream()
                .filter(founder -> markOf(founder) != NO_MARK)
                .toList();
        return marks.size() > 1
                && marks.keySet().equals(other.marks.keySet())
                && marked.size() == 1
                && markOf(marked.getFirst()) >> Integer.SIZE == other.markOf(marked.getFirst()) >> Integer.SIZE;
    }

    private long markOf(String founder) {
        return marks.getOrDefault(founder, NO_MARK);
    }

    static ClusterId read(ByteReader in) {
        SortedMap<String, Long> marks = new TreeMap<>();
        in.list(item -> marks.put(item.string(), item.i64()));
        return new ClusterId(marks);
    }

    void writeTo(ByteWriter out) {
        out.list(marks.entrySet(), (mark, item) -> item.string(mark.getKey()).i64(mark.getValue()));
    }

    public boolean isKnown() {
        return !marks.isEmpty();
    }

    public boolean isRestored() {
        return marks.containsKey(RESTORED);
    }

    public boolean agreesWith(ClusterId other) {
        return marks.keySet().equals(other.marks.keySet()) && with(other).equals(other.with(this));
    }

    /** This ID, with the marks that only the other has. */
    ClusterId with(ClusterId other) {
        SortedMap<String, Long> merged = new TreeMap<>(marks);
        merged.replaceAll((founder, mark) -> mark != NO_MARK ? mark : other.marks.getOrDefault(founder, NO_MARK));
        return new ClusterId(merged);
    }

    /** Twelve digits, shared among the marks. */
    @Override
    public String toString() {
        int digits = marks.size() == 1 ? 12 : 4;
        return marks.values().stream()
                .map(mark ->
                        mark == NO_MARK ? "?".repeat(digits) : HexFormat.of().toHexDigits(mark, digits))
                .collect(Collectors.joining("-"));
    }
}
