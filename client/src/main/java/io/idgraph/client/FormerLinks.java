package io.idgraph.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * One profile's links that somebody has unlinked since a range began, and that surely owed nothing to a wrong merge.
 * What linked within the profile through them is no weld. The log does not say what a block or a removal has cut.
 */
final class FormerLinks {
    private static final long SUSPECT = Long.MAX_VALUE;

    private record Span(long from, long until) {}

    // By the pair's name.
    private final Map<List<String>, Long> linkedAt = new HashMap<>();
    private final Map<List<String>, Span> spans = new HashMap<>();

    void noteLink(List<String> name, long position, boolean isSound) {
        linkedAt.put(name, isSound ? position : SUSPECT);
    }

    void noteUnlink(List<String> name, long linkedUntil) {
        spans.putIfAbsent(name, new Span(linkedAt.getOrDefault(name, 0L), linkedUntil));
    }

    void forget(List<String> name) {
        spans.remove(name);
    }

    /** Gives those that linked since the range began, with their positions. */
    void forEachNewer(ObjLongConsumer<List<String>> taker) {
        spans.forEach((name, span) -> {
            if (span.from() != 0) {
                taker.accept(name, span.from());
            }
        });
    }

    Stream<List<String>> standingAt(long position) {
        return spans.entrySet().stream()
                .filter(each -> each.getValue().from() <= position
                        && position < each.getValue().until())
                .map(Map.Entry::getKey);
    }
}
