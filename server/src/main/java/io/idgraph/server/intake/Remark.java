package io.idgraph.server.intake;

import io.idgraph.graph.identifier.Flaw;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What intake has to say about an event that it refused, or from which it left identifiers out.
 *
 * @param index the event's place in its request
 * @param refusal null if the rest of the event counts
 */
public record Remark(
        int index, @Nullable String eventId, @Nullable RefusalReason refusal, List<Ignored> ignored) {
    /** Whether the event was not saved. */
    public boolean isRefused() {
        return refusal != null && !refusal.isLogged();
    }

    /** An identifier that was left out. The text is for people to read, and a long one is shortened. */
    public record Ignored(String text, Flaw flaw) {}
}
