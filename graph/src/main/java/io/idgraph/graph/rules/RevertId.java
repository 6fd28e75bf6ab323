package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.result.Was;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The words in an ID such as {@code revert-new-7-introduced}, which say what its pair was before it linked. Older nodes
 * would refuse a new field, but pass over these.
 */
record RevertId(List<String> words) {
    private static final Pattern FORM = Pattern.compile(
            "revert-(?![0-9]+$)(new-|weld-)?[0-9]+(-(deferred|doubted|first|freed|idgraph|introduced|overtook|unconfirmed))*");

    /** Before the seventh edition, a ticket's number such as {@code revert-4711} counted too. */
    private static final Pattern EARLIER_FORM = Pattern.compile("revert-(new-|weld-)?[0-9]+(-[a-z]+)*");

    static RevertId of(EventCursor event, Edition edition) {
        String id = Objects.requireNonNull(event.id());
        boolean counts = edition.isAtLeast(Edition.FIFTH)
                && (edition.isAtLeast(Edition.SEVENTH) ? FORM : EARLIER_FORM)
                        .matcher(id)
                        .matches();
        return new RevertId(counts ? List.of(id.split("-")) : List.of());
    }

    boolean isOfRevert() {
        return !words.isEmpty();
    }

    /** Whether the pair was neither linked nor held. */
    boolean saysNew() {
        return words.contains("new");
    }

    /** Whether the pair came before any that was held beside it. */
    boolean saysFirst() {
        return words.contains("first");
    }

    /** Whether the pair's doubt may rest only on a pair that has been reverted. */
    boolean saysFreed() {
        return words.contains("freed");
    }

    boolean says(Was state) {
        return words.contains(state.word());
    }
}
