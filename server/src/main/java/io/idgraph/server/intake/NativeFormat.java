package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** idgraph's own events. */
final class NativeFormat implements EventFormat {
    private static final byte[] OP = "op".getBytes(US_ASCII);
    private static final byte[] ID = "id".getBytes(US_ASCII);
    private static final byte[] TS = "ts".getBytes(US_ASCII);
    private static final byte[] IDENTIFIERS = "identifiers".getBytes(US_ASCII);
    private static final byte[] CONFIRMED = "confirmed".getBytes(US_ASCII);
    private static final byte[] TRUE = "true".getBytes(US_ASCII);
    private static final byte[] FALSE = "false".getBytes(US_ASCII);
    private static final byte[] SUPPRESS = "suppress".getBytes(US_ASCII);
    private static final byte[] SCOPE = "scope".getBytes(US_ASCII);
    private static final byte[] PROFILE = "profile".getBytes(US_ASCII);
    private static final byte[] IDENTIFIER = "identifier".getBytes(US_ASCII);
    private static final Op[] OPS =
            Arrays.stream(Op.values()).filter(op -> op != Op.EXPIRE).toArray(Op[]::new);
    private static final byte[][] OP_NAMES =
            Arrays.stream(OPS).map(op -> op.text().getBytes(US_ASCII)).toArray(byte[][]::new);

    private final boolean linksOnly;
    private @Nullable Op op;
    private long ts;
    private @Nullable Boolean onlyNamed;
    private @Nullable Boolean suppresses;

    NativeFormat(boolean linksOnly) {
        this.linksOnly = linksOnly;
    }

    @Override
    public void scan(JsonScanner json, SubmissionBuilder events) {
        op = Op.LINK;
        ts = Timestamps.ABSENT;
        onlyNamed = false;
        suppresses = false;
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            if (json.textIs(IDENTIFIERS)) {
                readIdentifiers(json, events);
            } else if (json.textIs(TS)) {
                ts = Timestamps.read(json);
            } else if (json.textIs(ID)) {
                events.readId(json);
            } else if (json.textIs(OP)) {
                op = readOp(json);
            } else if (json.textIs(CONFIRMED)) {
                json.readRaw();
                events.setConfirmed(json.textIs(TRUE));
            } else if (json.textIs(SCOPE)) {
                onlyNamed = readChoice(json, true, IDENTIFIER, PROFILE);
            } else if (json.textIs(SUPPRESS)) {
                suppresses = readChoice(json, false, TRUE, FALSE);
            } else {
                json.skipValue();
            }
        }
    }

    @Override
    public void finish(JsonScanner json, SubmissionBuilder events) {
        if (op == null) {
            events.refuse(RefusalReason.UNKNOWN_OP);
        } else if (linksOnly && op != Op.LINK) {
            events.refuse(RefusalReason.FORBIDDEN_OP);
        } else if (op != Op.ERASE) {
            events.accept(op, ts);
        } else if (onlyNamed == null || suppresses == null) {
            events.refuse(RefusalReason.INVALID_ERASURE);
        } else {
            events.acceptErasure(ts, (onlyNamed ? Flags.ONLY_NAMED : 0) | (suppresses ? Flags.SUPPRESS : 0));
        }
    }

    /** Null if the value is neither. An erasure cannot be undone, so its options are not guessed at. */
    private static @Nullable Boolean readChoice(JsonScanner json, boolean isString, byte[] yes, byte[] no) {
        int first = json.peek();
        if (first == 'n' || isString != (first == '"')) {
            json.skipValue();
            return first == 'n' ? false : null;
        }
        if (isString) {
            json.readString();
        } else {
            json.readRaw();
        }
        return (json.textIs(yes) || json.textIs(no)) ? json.textIs(yes) : null;
    }

    private static @Nullable Op readOp(JsonScanner json) {
        int first = json.peek();
        if (first != '"') {
            json.skipValue();
            return first == 'n' ? Op.LINK : null;
        }
        json.readString();
        for (int i = 0; i < OPS.length; i++) {
            if (json.textIs(OP_NAMES[i])) {
                return OPS[i];
            }
        }
        return null;
    }

    private static void readIdentifiers(JsonScanner json, SubmissionBuilder events) {
        events.clearIdentifiers();
        if (json.peek() != '[') {
            json.skipValue();
            return;
        }
        for (boolean more = json.enterArray(); more; more = json.nextElement()) {
            if (json.peek() == '"') {
                json.readString();
                events.addIdentifier(json);
            } else {
                json.readRaw();
                events.ignore(json, Flaw.NOT_A_STRING);
            }
        }
    }
}
