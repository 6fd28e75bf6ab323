package io.idgraph.server.intake;

import io.idgraph.graph.event.Flags;
import java.nio.charset.StandardCharsets;

/** Reads an erasure's scope and suppress. One that went unread would erase more, or keep out less, than was meant. */
final class ErasureOptions {
    private static final FieldNames SCOPE = new FieldNames("scope");
    private static final FieldNames SUPPRESS = new FieldNames("suppress", "supress");

    private int flags;
    private boolean isInvalid;

    void clear() {
        flags = Flags.NONE;
        isInvalid = false;
    }

    /** Consumes the field's value if the field is one of the two. */
    boolean read(JsonScanner json) {
        if (SCOPE.match(json)) {
            readChoice(json, "profile", "identifier", Flags.ONLY_NAMED);
        } else if (SUPPRESS.match(json)) {
            readChoice(json, "false", "true", Flags.SUPPRESS);
        } else {
            return false;
        }
        return true;
    }

    void finish(long ts, SubmissionBuilder events) {
        if (isInvalid) {
            events.refuse(RefusalReason.INVALID_OPTION);
        } else {
            events.acceptErasure(ts, flags);
        }
    }

    private void readChoice(JsonScanner json, String usual, String other, int flag) {
        if (json.peek() == '"') {
            json.readString();
        } else {
            json.readRaw();
        }
        boolean isOther = is(json, other);
        flags |= isOther ? flag : Flags.NONE;
        isInvalid |= !isOther && !is(json, usual) && !is(json, "null");
    }

    private static boolean is(JsonScanner json, String text) {
        return json.textIs(text.getBytes(StandardCharsets.US_ASCII));
    }
}
