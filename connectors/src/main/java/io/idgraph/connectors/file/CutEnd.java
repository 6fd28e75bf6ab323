package io.idgraph.connectors.file;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;

/** Finds a file that was cut inside its last column, where login 1207 has become 12 and the row is otherwise whole. */
final class CutEnd {
    static final String PROBLEM =
            "the file ends without a line break, in an ID that is shorter than those above it; is it cut short?"
                    + " If it is whole, add a line break";

    private static final int LENGTHS_KEPT = 100;

    /** Of fewer, the last is too often the shortest by chance. */
    private static final int LENGTHS_MIN = 20;

    private final TextFile file;
    private final boolean endsInIds;
    private final Queue<Integer> lengths = new ArrayDeque<>();

    CutEnd(TextFile file, CsvHeader header) {
        this.file = file;
        Column last = header.columns().getLast();
        endsInIds = header.columns().size() > 1 && !last.isVerbatim() && KnownColumns.isIssued(last.type());
    }

    /** Takes each row in turn, with the line on which it ends. */
    boolean isAt(long line, List<String> cells) {
        int length = cells.getLast().length();
        if (!endsInIds || SpreadsheetCells.isMissing(cells.getLast())) {
            return false;
        }
        boolean isCut = file.endsWithin(line) && lengths.size() >= LENGTHS_MIN && length < Collections.min(lengths);
        lengths.add(length);
        if (lengths.size() > LENGTHS_KEPT) {
            lengths.remove();
        }
        return isCut;
    }
}
