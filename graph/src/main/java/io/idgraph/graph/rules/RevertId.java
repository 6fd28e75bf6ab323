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
    private static final Pattern FORM = Pattern.compile("revert-(new-|weld-)?[0-9]+(-[a-z]+)*");

    static RevertId of(EventCursor event, Edition edition) {
        String id = Objects.requireNonNull(event.id());
        boolean counts = edition.isAtLeast(Edition.FIFTH) && FORM.matcher(id).matches();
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

    boolean says(Was state) {
        return words.contains(state.word());
    }
}
