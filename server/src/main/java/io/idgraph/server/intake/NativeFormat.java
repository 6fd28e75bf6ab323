package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Flaw;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** idgraph's own events. */
final class NativeFormat implements EventFormat {
    private enum Field {
        IDENTIFIERS,
        TENANT,
        TS,
        ID,
        OP,
        CONFIRMED,
        UNSURE,
        IGNORED_TS,
        OTHER
    }

    private static final KnownNames<Field> FIELDS = new KnownNames<>(Field.values());
    private static final byte[] TRUE = "true".getBytes(US_ASCII);
    private static final FieldNames ANY_OP = new FieldNames("op");
    private static final FieldNames ANY_TENANT = new FieldNames("tenant");

    /** The others are the system's own. */
    private static final Op[] OPS = {
        Op.LINK, Op.UNLINK, Op.RELEASE, Op.RETRY, Op.BLOCK, Op.UNBLOCK, Op.ERASE, Op.UNSUPPRESS, Op.HOLD
    };

    private static final byte[][] OP_NAMES =
            Arrays.stream(OPS).map(op -> op.text().getBytes(US_ASCII)).toArray(byte[][]::new);

    private final boolean linksOnly;
    private @Nullable Op op;
    private long ts;
    private boolean isUnsure;
    private boolean isMisspelt;
    private boolean isOtherTenants;
    private boolean hasIdentifiers;
    private boolean hasEnvelope;
    private final ErasureOptions erasure = new ErasureOptions();

    NativeFormat(boolean linksOnly) {
        this.linksOnly = linksOnly;
    }

    @Override
    public void scan(JsonScanner json, SubmissionBuilder events) {
        op = Op.LINK;
        ts = Timestamps.ABSENT;
        isUnsure = false;
        isMisspelt = false;
        isOtherTenants = false;
        hasIdentifiers = false;
        hasEnvelope = false;
        erasure.clear();
        for (Field field = json.enterObject(FIELDS); field != null; field = json.nextField(FIELDS)) {
            switch (field) {
                case IDENTIFIERS -> {
                    hasIdentifiers = true;
                    readIdentifiers(json, events);
                }
                case TENANT -> isOtherTenants |= events.isOtherTenant(json);
                case TS -> ts = Timestamps.read(json);
                case ID -> events.readId(json);
                case OP -> op = readOp(json);
                case CONFIRMED -> events.setConfirmed(readIsTrue(json));
                case UNSURE -> isUnsure = readIsTrue(json);
                case IGNORED_TS -> events.setIgnoredTs(Timestamps.read(json));
                case OTHER -> readOther(json, events);
            }
        }
    }

    private static boolean readIsTrue(JsonScanner json) {
        json.readRaw();
        return json.textIs(TRUE);
    }

    /** An unlink whose op went unread would be saved as a link. */
    private void readOther(JsonScanner json, SubmissionBuilder events) {
        if (ANY_OP.match(json)) {
            isMisspelt |= readOp(json) != Op.LINK;
        } else if (ANY_TENANT.match(json)) {
            isOtherTenants |= events.isOtherTenant(json);

        } else if (!erasure.read(json)) {
            hasEnvelope |= FieldNames.ENVELOPES.match(json);
            json.skipValue();
        }
    }

    @Override
    public void finish(JsonScanner json, SubmissionBuilder events) {
        if (isOtherTenants) {
            events.refuse(RefusalReason.OTHER_TENANT);
        } else if (hasEnvelope && !hasIdentifiers) {
            events.refuse(RefusalReason.IN_ENVELOPE);
        } else if (op == null || isMisspelt) {
            events.refuse(RefusalReason.UNKNOWN_OP);
        } else if (linksOnly && op != Op.LINK) {
            events.refuse(RefusalReason.FORBIDDEN_OP);
        } else if (op == Op.ERASE || op == Op.UNSUPPRESS) {
            erasure.finish(op, ts, events);
        } else if (isUnsure && op == Op.LINK) {
            events.acceptUnsureLink(ts);
        } else {
            events.accept(op, ts);
        }
        if (op != null && op != Op.LINK) {
            events.noteDecision(op);
        }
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
                events.readIdentifier(json);
            } else {
                json.readRaw();
                events.ignore(json, Flaw.NOT_A_STRING);
            }
        }
    }
}
