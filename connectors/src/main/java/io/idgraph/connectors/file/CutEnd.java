package io.idgraph.connectors.file;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;

/** Finds a file that was cut inside its last column, where login 1207 has become 12 and the row is otherwise whole. */
final class CutEnd {
    static final String PROBLEM =
            "the file ends without a line break, in an ID that is shorter than one above it; is it cut short?"
                    + " If it is whole, add a line break";

    private static final int IDS_KEPT = 100;

    /** A shorter file is likelier to be typed by hand than cut. */
    private static final int IDS_MIN = 20;

    private final boolean endsInIds;
    private final Queue<String> above = new ArrayDeque<>();

    CutEnd(Header header) {
        Column last = header.columns().getLast();
        endsInIds = header.columns().size() > 1 && !last.isVerbatim() && KnownColumns.isIssued(last.type());
    }

    /** Takes each row in turn, and whether the file ends within it. */
    boolean isAt(boolean endsWithin, List<String> cells) {
        String id = cells.getLast();
        if (!endsInIds || SpreadsheetCells.isMissing(id)) {
            return false;
        }
        boolean isCut = endsWithin && above.size() >= IDS_MIN && isLikeTheirStart(id);
        above.add(id);
        if (above.size() > IDS_KEPT) {
            above.remove();
        }
        return isCut;
    }

    private boolean isLikeTheirStart(String id) {
        List<String> longer =
                above.stream().filter(other -> other.length() > id.length()).toList();
        return !longer.isEmpty()
                && IntStream.range(0, id.length())
                        .allMatch(i -> longer.stream()
                                .anyMatch(other ->
                                        Character.getType(other.charAt(i)) == Character.getType(id.charAt(i))));
    }
}
