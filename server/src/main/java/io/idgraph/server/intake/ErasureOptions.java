package io.idgraph.server.intake;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import java.nio.charset.StandardCharsets;

/** Reads the options of an erase or unsuppress. One that went unread would erase more, or keep out less, than was meant. */
final class ErasureOptions {
    private static final FieldNames SCOPE = new FieldNames("scope");
    private static final FieldNames SUPPRESS = new FieldNames("suppress");
    private static final FieldNames IF_ONE_PERSON = new FieldNames("ifoneperson");
    /** What the log adds to an entry, which can be sent again as it is. */
    private static final FieldNames FROM_LOG = new FieldNames("position", "received", "receivedat", "keyid");

    private int flags;
    private boolean isInvalid;
    private boolean hasUnknown;

    void clear() {
        flags = Flags.NONE;
        isInvalid = false;
        hasUnknown = false;
    }

    /** Takes a field that other ops do not have. Returns whether it has consumed the value. */
    boolean read(JsonScanner json) {
        if (SCOPE.match(json)) {
            readChoice(json, "profile", "identifier", Flags.ONLY_NAMED);
        } else if (SUPPRESS.match(json)) {
            readChoice(json, "false", "true", Flags.SUPPRESS);
        } else if (IF_ONE_PERSON.match(json)) {
            readChoice(json, "false", "true", Flags.IF_ONE_PERSON);
        } else {
            hasUnknown = hasUnknown || !FROM_LOG.match(json);
            return false;
        }
        return true;
    }

    void finish(Op op, long ts, SubmissionBuilder events) {
        if (hasUnknown || (op == Op.UNSUPPRESS && (isInvalid || flags != Flags.NONE))) {
            events.refuse(RefusalReason.UNKNOWN_FIELD);
        } else if (op == Op.UNSUPPRESS) {
            events.accept(op, ts);
        } else if (isInvalid) {
            events.refuse(RefusalReason.INVALID_OPTION);
        } else {
            events.acceptErasure(ts, (flags & Flags.ONLY_NAMED) == 0 ? flags : flags & ~Flags.IF_ONE_PERSON);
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
