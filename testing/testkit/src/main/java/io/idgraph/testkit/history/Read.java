package io.idgraph.testkit.history;

import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.Pair;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An answered read. A read that failed promises nothing and is not recorded.
 *
 * @param atLeast the position that the client asked for, or {@link #LATEST} for a default read
 */
public record Read(Span span, long atLeast, long asOf, Answer answer) {
    public static final long LATEST = -1;

    /** What was asked and what came back. */
    public sealed interface Answer {}

    /** One or many identifiers resolved; an unknown one has a null profile. */
    public record Resolved(List<String> identifiers, List<@Nullable ProfileView> profiles) implements Answer {}

    /** A profile asked for by an ID that some other answer in the history showed. */
    public record ById(
            String id,
            @Nullable ProfileView profile,
            @Nullable String redirectedFrom) implements Answer {}

    /** The tenant's totals. */
    public record Counts(long identifiers, long profiles, long held) implements Answer {}

    /** The tenant's stats, without counts of 0. */
    public record Stats(
            Map<String, Long> identifiersByType, Map<Integer, Long> profilesBySize, Map<HoldReason, Long> heldByReason)
            implements Answer {}

    /** Every held pair. */
    public record Held(Map<Pair, HoldReason> pairs) implements Answer {}

    /** Every profile. */
    public record Export(List<ProfileView> profiles) implements Answer {}

    /** A chain of linked pairs between two identifiers, or null for none. */
    public record Explained(
            String from, String to, @Nullable List<String> path) implements Answer {}
}
