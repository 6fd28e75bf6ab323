package io.idgraph.server.api;

import io.idgraph.cluster.api.Refusal;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.server.intake.Remark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses what a request leaves in its tenant's list of recent refusals. */
final class RefusalNotes {
    private static final int NOTES_PER_REQUEST = 20;
    private static final int NOTED_CHARS_MAX = 100;

    private RefusalNotes() {}

    /** A native sender reads which identifiers were left out. An SDK does not, so for it they are noted too. */
    static List<Refusal> of(List<Remark> remarks, String source, long now) {
        List<Refusal> refused = new ArrayList<>();
        List<Refusal> ignored = new ArrayList<>();
        for (Remark remark : remarks) {
            if (remark.refusal() != null && refused.size() < NOTES_PER_REQUEST) {
                refused.add(new Refusal(
                        now,
                        source,
                        shortened(remark.eventId()),
                        remark.refusal().code(),
                        ""));
            }
            if (source.equals("segment") && ignored.size() < NOTES_PER_REQUEST) {
                remark.ignored().stream()
                        .filter(left -> left.flaw() != Flaw.ERASED) // The list would keep the value.
                        .forEach(left -> ignored.add(new Refusal(
                                now,
                                source,
                                shortened(remark.eventId()),
                                left.flaw().code(),
                                shortened(left.text()))));
            }
        }
        refused.addAll(ignored);
        return refused;
    }

    private static String shortened(@Nullable String text) {
        if (text == null || text.codePointCount(0, text.length()) <= NOTED_CHARS_MAX) {
            return Objects.requireNonNullElse(text, "");
        }
        return text.substring(0, text.offsetByCodePoints(0, NOTED_CHARS_MAX)) + "...";
    }
}
