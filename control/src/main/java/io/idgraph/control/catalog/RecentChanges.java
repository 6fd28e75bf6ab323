package io.idgraph.control.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The catalog's newest changes, for copies that are a little behind. */
final class RecentChanges {
    private static final int KEPT = 16_384;

    private record Step(long versionBefore, Change change) {}

    private final Deque<Step> recent = new ArrayDeque<>();

    void add(long versionBefore, Change change) {
        recent.addLast(new Step(versionBefore, change));
        if (recent.size() > KEPT) {
            recent.removeFirst();
        }
    }

    @Nullable
    List<Change> between(long known, long version) {
        List<Change> missing = new ArrayList<>();
        long reached = version;
        for (Iterator<Step> steps = recent.descendingIterator(); reached > known && steps.hasNext(); ) {
            Step step = steps.next();
            missing.add(step.change());
            reached = step.versionBefore();
        }
        return reached == known || known > version ? missing.reversed() : null;
    }
}
