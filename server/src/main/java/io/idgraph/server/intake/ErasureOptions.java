package io.idgraph.server.intake;

import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Shown;
import io.idgraph.graph.profile.ProfileIds;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the options of an erase or unsuppress. One that went unread would erase more, or keep out less, than was meant. */
final class ErasureOptions {
    private static final FieldNames SCOPE = new FieldNames("scope");
    private static final FieldNames SUPPRESS = new FieldNames("suppress");
    private static final FieldNames IF_ONE_PERSON = new FieldNames("ifoneperson");
    private static final FieldNames IF_PROFILE = new FieldNames("ifprofile");
    private static final FieldNames IF_VERSION = new FieldNames("ifversion");
    private static final Pattern VERSION = Pattern.compile("[0-9]{1,18}");
    /** What the log adds to an entry, which can be sent again as it is. */
    private static final FieldNames FROM_LOG = new FieldNames("position", "received", "receivedat", "keyid");

    private int flags;
    private boolean evenIfSeveral;
    private @Nullable String profileId;
    private @Nullable String version;
    private boolean isInvalid;
    private boolean hasUnknown;

    void clear() {
        evenIfSeveral = false;
        profileId = null;
        version = null;
        flags = Flags.NONE;
        isInvalid = false;
        hasUnknown = false;
    }

    /** Takes a field that other ops do not have. Returns whether it has consumed the value. */
    boolean read(JsonScanner json) {
        if (SCOPE.match(json)) {
            flags |= choosesOther(json, "profile", "identifier") ? Flags.ONLY_NAMED : Flags.NONE;
        } else if (SUPPRESS.match(json)) {
            flags |= choosesOther(json, "false", "true") ? Flags.SUPPRESS : Flags.NONE;
        } else if (IF_ONE_PERSON.match(json)) {
            evenIfSeveral = choosesOther(json, "true", "false");
            flags |= is(json, "true") ? Flags.IF_ONE_PERSON : Flags.NONE;
        } else if (IF_PROFILE.match(json)) {
            readValue(json);
            profileId = json.textAsString();
        } else if (IF_VERSION.match(json)) {
            readValue(json);
            version = json.textAsString();
        } else {
            hasUnknown = hasUnknown || !FROM_LOG.match(json);
            return false;
        }
        return true;
    }

    void finish(Op op, long ts, SubmissionBuilder events) {
        boolean namesProfile = profileId != null || version != null;
        Shown shown = shown();
        if (hasUnknown || (op == Op.UNSUPPRESS && (isInvalid || flags != Flags.NONE || namesProfile))) {
            events.refuse(RefusalReason.UNKNOWN_FIELD);
        } else if (op == Op.UNSUPPRESS) {
            events.accept(op, ts);
        } else if (isInvalid || (namesProfile && shown == null)) {
            events.refuse(RefusalReason.INVALID_OPTION);
        } else {
            boolean ifOnePerson = !evenIfSeveral && (flags & Flags.ONLY_NAMED) == 0;
            events.acceptErasure(ts, ifOnePerson ? flags | Flags.IF_ONE_PERSON : flags & ~Flags.IF_ONE_PERSON, shown);
        }
    }

    private @Nullable Shown shown() {
        return profileId != null
                        && version != null
                        && ProfileIds.isWellFormed(profileId)
                        && VERSION.matcher(version).matches()
                ? new Shown(ProfileIds.scrambledIn(profileId), Long.parseLong(version))
                : null;
    }

    private static void readValue(JsonScanner json) {
        if (json.peek() == '"') {
            json.readString();
        } else {
            json.readRaw();
        }
    }

    private boolean choosesOther(JsonScanner json, String usual, String other) {
        readValue(json);
        boolean isOther = is(json, other);
        isInvalid |= !isOther && !is(json, usual) && !is(json, "null");
        return isOther;
    }

    private static boolean is(JsonScanner json, String text) {
        return json.textIs(text.getBytes(StandardCharsets.US_ASCII));
    }
}
