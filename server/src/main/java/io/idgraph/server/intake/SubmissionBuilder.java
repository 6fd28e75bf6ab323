package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.control.api.Feature;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.IdentifierSet;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.event.Shown;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.identifier.PackedText;
import io.idgraph.graph.identifier.Utf8;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges events by the rules that hold whatever format they came in. A parser calls {@link #begin}, gives the event's
 * parts in any order, and ends it with {@link #accept} or {@link #refuse}.
 */
final class SubmissionBuilder {
    static final int EVENTS_MAX = 10_000;

    /** Events can outgrow their body: NFC lengthens some text, and each may inherit a Segment envelope's context. */
    static final int BYTES_MAX = 8 << 20;

    private static final int ECHO_BYTES_MAX = 600;
    private static final int UNREAD_LISTED_MAX = 16;

    private final long nowMillis;
    private final int level;
    private final EventBatch.Builder batch;
    private final List<Remark> remarks = new ArrayList<>();
    private final List<Submission.Doubt> doubts = new ArrayList<>();
    private final List<Asker> askers = new ArrayList<>();
    private final List<Submission.Decision> decisions = new ArrayList<>();
    /** Null unless profiles were asked for. */
    private Asker.@Nullable Builder asker;

    private Normaliser normaliser;
    private Recipient recipient;
    private Measure measure = (_, addedWeight, _) -> requireWithinLimits(addedWeight);
    private int ownNameStart = -1;
    private int ownNameEnd;
    private int eventCount;
    private int batchCount;
    private long inheritedBytes;
    private long weight;

    private final IdentifierSet identifiers = new IdentifierSet();
    private final List<Remark.Ignored> ignored = new ArrayList<>();
    private final ByteWriter id = new ByteWriter();
    private final Set<Identifier> unfitForLinks = new HashSet<>();
    /** Values that were left out on purpose. Only the first are listed, so that any number of them costs no event. */
    private int unreadCount;

    private boolean hasInvalid;
    private boolean idInvalid;
    private boolean confirmed;
    private long ignoredTs = Event.NONE_IGNORED;
    private @Nullable Shown shown;

    /**
     * A value that is normalised once, for many links.
     *
     * @param identifier null if links leave it out
     * @param ifLeftOut how it is listed then
     */
    record Value(@Nullable Identifier identifier, boolean isWellFormed, Remark.Ignored ifLeftOut) {}

    /** Hears of each event that is packed. */
    interface Measure {
        void add(int bytes, long weight, boolean isLink);
    }

    SubmissionBuilder(Recipient recipient, long nowMillis, int bodyBytes, int level) {
        this.level = level;
        // Typical events pack to a third of their JSON.
        this.batch = new EventBatch.Builder(64 + bodyBytes / 8 * 3);
        this.normaliser = Normaliser.of(recipient.spelling());
        this.recipient = recipient;
        this.nowMillis = nowMillis;
    }

    /** Must come before the first event. */
    SubmissionBuilder from(@Nullable Origin origin) {
        batch.from(origin);
        return this;
    }

    SubmissionBuilder askingForStamps(boolean wanted) {
        asker = wanted ? new Asker.Builder() : null;
        return this;
    }

    /** For a body with many tenants' events, where the limits of size are each tenant's own. */
    void measureWith(Measure other) {
        measure = other;
    }

    /** Says whose the next event is. */
    void address(Recipient tenant, Normaliser ofItsSpelling) {
        recipient = tenant;
        normaliser = ofItsSpelling;
    }

    /** Says where in the body the next event names its recipient. */
    void noteOwnName(int start, int end) {
        ownNameStart = start;
        ownNameEnd = end;
    }

    /** Consumes an event's {@code tenant}. */
    boolean isOtherTenant(JsonScanner json) {
        if (json.position() == ownNameStart) {
            json.seek(ownNameEnd);
            return false;
        }
        return recipient.isOtherThan(json);
    }

    int level() {
        return level;
    }

    long nowMillis() {
        return nowMillis;
    }

    Recipient recipient() {
        return recipient;
    }

    static void requireRoomAfter(int events) {
        if (events >= EVENTS_MAX) {
            throw new RequestTooLargeException("a request has at most " + EVENTS_MAX + " events");
        }
    }

    void begin() {
        requireRoomAfter(eventCount);
        clearIdentifiers();
        id.resize(0);
        idInvalid = false;
        confirmed = false;
        shown = null;
        ignoredTs = Event.NONE_IGNORED;
    }

    /** Keeps a link's time that does not count, so that a later delivery with it is known again. */
    void setIgnoredTs(long ts) {
        ignoredTs = ts == Timestamps.ABSENT ? Event.NONE_IGNORED : ts;
    }

    /** Says whether the sender vouches for the event's emails. It means something only for a link. */
    void setConfirmed(boolean vouchedFor) {
        confirmed = vouchedFor;
    }

    /** Counts JSON from outside the event that is read again for it. */
    void inherit(int bytes) {
        inheritedBytes += bytes;
        checkSize(inheritedBytes);
    }

    /** Consumes the next value as the event's ID. A number counts as its spelling. */
    void readId(JsonScanner json) {
        id.resize(0);
        idInvalid = false;
        if (json.readUuid(id)) {
            return;
        }
        int first = json.peek();
        if (first == '"') {
            json.readString();
        } else if (json.atNumber()) {
            json.readNumber();
        } else {
            json.skipValue();
            idInvalid = first != 'n';
            return;
        }
        idInvalid = json.textLength() > PackedText.BYTES_MAX
                || !Utf8.isValid(json.text(), json.textStart(), json.textEnd());
        if (!idInvalid) {
            EventBatch.Builder.packId(json.text(), json.textStart(), json.textLength(), id);
        }
    }

    /** How many values the event has so far, with those left out. Repeats count only where they are not listed. */
    int valueCount() {
        return identifiers.size() + invalidCount() + unreadCount;
    }

    void clearIdentifiers() {
        identifiers.clear();
        if (asker != null) {
            asker.clear();
        }
        ignored.clear();
        unfitForLinks.clear();
        unreadCount = 0;
        hasInvalid = false;
    }

    /** Consumes a string, and adds it as {@code type:value}. */
    void readIdentifier(JsonScanner json) {
        if (!isOverfull() && json.readUsualIdentifier(normaliser)) {
            addPacked(json);
            return;
        }
        json.readString();
        if (!isOverfull()) {
            note(normaliser.normalise(json.text(), json.textStart(), json.textEnd()), json);
        }
    }

    /** Adds the scanner's text to a link, as a value of this type. Says whether it is well formed, though it may be left out. */
    boolean addIdentifier(byte[] type, JsonScanner json) {
        if (isOverfull()) {
            return false;
        }
        Flaw formFlaw = flawOf(type, json);
        Flaw flaw = formFlaw == null ? normaliser.strictLinkFlaw() : formFlaw;
        if (flaw == null) {
            if (identifiers.add(normaliser.packed(), 0) && asker != null) {
                asker.add(normaliser.packed(), prefixOf(type) + echo(json));
            }
        } else {
            ignore(type, json, flaw);
        }
        return formFlaw == null;
    }

    /** Normalises the scanner's text as a value of this type. */
    Value valueOf(byte[] type, JsonScanner json, boolean isText) {
        Flaw formFlaw = isText ? flawOf(type, json) : Flaw.NOT_A_STRING;
        Flaw flaw = formFlaw == null ? normaliser.strictLinkFlaw() : formFlaw;
        return new Value(
                flaw == null ? Identifier.at(normaliser.packed(), 0) : null,
                formFlaw == null,
                leftOut(prefixOf(type), json, flaw == null ? Flaw.NOT_READ : flaw));
    }

    void add(Value value) {
        if (value.identifier == null) {
            list(value.ifLeftOut);
        } else if (!isOverfull() && identifiers.add(value.identifier.packed(), 0) && asker != null) {
            asker.add(value.identifier.packed(), value.ifLeftOut.text());
        }
    }

    void ignoreUnlessAdded(Value value) {
        if (value.identifier == null || !identifiers.contains(value.identifier.packed(), 0)) {
            listUnread(new Remark.Ignored(value.ifLeftOut.text(), whyUnread(value.ifLeftOut.flaw())));
        }
    }

    /** Notes that the scanner's text was not read as a value of this type, unless the event has it anyway. */
    void ignoreUnlessAdded(byte[] type, JsonScanner json) {
        Flaw flaw = flawOf(type, json);
        if (flaw != null || !identifiers.contains(normaliser.packed(), 0)) {
            ignoreUnread(type, json, flaw);
        }
    }

    /** Notes that the scanner's text was not read, whatever flaw it has. */
    void ignoreUnread(byte[] type, JsonScanner json, @Nullable Flaw flaw) {
        listUnread(leftOut(prefixOf(type), json, whyUnread(flaw)));
    }

    /** A value that would be left out anyway is never an error. */
    private static Flaw whyUnread(@Nullable Flaw flaw) {
        return flaw == Flaw.PLACEHOLDER ? flaw : Flaw.NOT_READ;
    }

    /** Notes that the scanner's text is no identifier. */
    void ignore(JsonScanner json, Flaw flaw) {
        hasInvalid = true;
        ignore("", json, flaw);
    }

    void ignore(byte[] type, JsonScanner json, Flaw flaw) {
        ignore(prefixOf(type), json, flaw);
    }

    /** Ends the event, which is saved unless it breaks a rule. */
    void accept(Op op, long ts) {
        accept(op, ts, op == Op.LINK && Timestamps.looksLikeSeconds(ts), Flags.NONE);
    }

    /** Any time taken from a clock here would be new at each delivery, and could undo a retraction. */
    void acceptUntimedLink() {
        accept(Op.LINK, 0, true, Flags.NONE);
    }

    /** The time is kept, so that a later delivery that is believed changes nothing either. */
    void acceptUnsureLink(long ts) {
        accept(Op.LINK, ts, true, Flags.UNSURE);
    }

    void acceptErasure(long ts, int flags, @Nullable Shown meant) {
        shown = meant;
        accept(Op.ERASE, ts, false, flags);
    }

    private void accept(Op op, long ts, boolean losesToAnyUnlink, int moreFlags) {
        if (op != Op.LINK) {
            restoreUnfitForLinks();
        }
        RefusalReason refusal = judge(op, ts, moreFlags == Flags.UNSURE);
        if (refusal == null) {
            if (losesToAnyUnlink) {
                doubts.add(new Submission.Doubt(batchCount, remark(RefusalReason.STALE_WITHOUT_TS)));
            }
            int asks = Flags.NONE;
            if (asker != null && op == Op.LINK) {
                askers.add(asker.build(eventCount, batchCount, identifiers));
                asks = Feature.SEVENTH_EDITION.isOnAt(level) ? Flags.ASKS_FOR_STAMP : Flags.NONE;
            }
            batchCount++;
            int bytesBefore = batch.byteSize();
            boolean received = ts == Timestamps.ABSENT;
            int flags = received ? Flags.RECEIVED : confirmed && op == Op.LINK ? Flags.CONFIRMED : Flags.NONE;
            batch.add(op, flags | moreFlags | asks, id, received ? nowMillis : ts, ignoredTs, shown, identifiers);

            int bytes = batch.byteSize() - bytesBefore;
            measure.add(bytes, EventWeight.of(identifiers.size(), bytes), op == Op.LINK);
        }
        end(refusal);
    }

    /** Says what op the event has that has just ended, whatever became of it. */
    void noteDecision(Op op) {
        Remark last = remarks.isEmpty() ? null : remarks.getLast();
        RefusalReason refusal = last != null && last.index() == eventCount - 1 ? last.refusal() : null;
        decisions.add(new Submission.Decision(
                eventCount - 1, refusal == null ? batchCount - 1 : -1, op, refusal == RefusalReason.FORBIDDEN_OP));
    }

    void refuse(RefusalReason refusal) {
        end(refusal);
    }

    /** The batch's bytes so far. */
    byte[] packed() {
        return batch.bytesSoFar().array();
    }

    Submission build() {
        return new Submission(batch.finish(), eventCount, remarks, doubts, askers, decisions);
    }

    private void note(@Nullable Flaw flaw, JsonScanner json) {
        if (flaw != null) {
            ignore(json, flaw);
            return;
        }
        Flaw linkFlaw = normaliser.strictLinkFlaw();
        if (linkFlaw == null) {
            addPacked(json);
        } else {
            unfitForLinks.add(Identifier.at(normaliser.packed(), 0));
            ignore("", json, linkFlaw);
        }
    }

    private void addPacked(JsonScanner json) {
        if (identifiers.add(normaliser.packed(), 0) && asker != null) {
            asker.add(normaliser.packed(), echo(json));
        }
    }

    /** An earlier release may have stored such a value, so it can be unlinked and blocked. */
    private void restoreUnfitForLinks() {
        if (!isOverfull() && !hasInvalid) {
            unfitForLinks.forEach(identifier -> identifiers.add(identifier.packed(), 0));
            ignored.clear();
        }
    }

    private @Nullable Flaw flawOf(byte[] type, JsonScanner json) {
        return normaliser.normalise(type, 0, type.length, json.text(), json.textStart(), json.textEnd());
    }

    private void ignore(String prefix, JsonScanner json, Flaw flaw) {
        if (!isOverfull()) {
            list(leftOut(prefix, json, flaw));
        }
    }

    private void list(Remark.Ignored entry) {
        if (!isOverfull() && !ignored.contains(entry)) {
            ignored.add(entry);
        }
    }

    private void listUnread(Remark.Ignored entry) {
        if (!ignored.contains(entry) && unreadCount++ < UNREAD_LISTED_MAX) {
            ignored.add(entry);
        }
    }

    private int invalidCount() {
        return ignored.size() - Math.min(unreadCount, UNREAD_LISTED_MAX);
    }

    private static Remark.Ignored leftOut(String prefix, JsonScanner json, Flaw flaw) {
        return new Remark.Ignored(prefix + echo(json), flaw);
    }

    private static String prefixOf(byte[] type) {
        return echo(type, 0, type.length) + ':';
    }

    /** Invalid identifiers are limited too, or an answer could be many times the size of its request. */
    private boolean isOverfull() {
        return identifiers.overflowed() || invalidCount() > Event.IDENTIFIERS_MAX;
    }

    private @Nullable RefusalReason judge(Op op, long ts, boolean isUnsure) {
        if (idInvalid) {
            return RefusalReason.INVALID_ID;
        }
        if (op != Op.LINK && id.size() == 0) {
            return RefusalReason.MISSING_ID;
        }
        if (op == Op.LINK && ts == Timestamps.ABSENT) {
            return RefusalReason.MISSING_TS;
        }
        if (ts == Timestamps.INVALID || (op == Op.LINK && ignoredTs == Timestamps.INVALID)) {
            return RefusalReason.INVALID_TS;
        }
        // A retry's time changes nothing, and is usually its pair's mark, which an unsure link may have set.
        if (ts > nowMillis + (isUnsure || op == Op.RETRY ? Event.UNSURE_AHEAD_MILLIS_MAX : Event.AHEAD_MILLIS_MAX)) {
            return RefusalReason.FUTURE_TS;
        }
        if ((op == Op.UNLINK || op == Op.ERASE) && Timestamps.looksLikeSeconds(ts)) {
            return RefusalReason.TS_IN_SECONDS;
        }
        if (isOverfull()) {
            return RefusalReason.TOO_MANY_IDENTIFIERS;
        }
        if (op != Op.LINK && !ignored.isEmpty()) {
            return RefusalReason.INVALID_IDENTIFIER;
        }
        if (identifiers.size() < op.fewestIdentifiers()) {
            return identifiers.size() == 0 ? RefusalReason.NO_IDENTIFIERS : RefusalReason.TOO_FEW_IDENTIFIERS;
        }
        return null;
    }

    private void end(@Nullable RefusalReason refusal) {
        if (refusal != null || !ignored.isEmpty()) {
            remarks.add(remark(refusal));
        }
        eventCount++;
    }

    private Remark remark(@Nullable RefusalReason refusal) {
        String eventId = id.size() == 0 ? null : PackedText.read(id.array()[0], id.array(), 1);
        return new Remark(eventCount, eventId, refusal, List.copyOf(ignored));
    }

    private void requireWithinLimits(long addedWeight) {
        checkSize(batch.byteSize());
        weight += addedWeight;
        if (weight > EventWeight.REQUEST_MAX) {
            throw new RequestTooLargeException("the pairs of these events could take more than "
                    + EventWeight.REQUEST_MAX + " bytes; send fewer at a time");
        }
    }

    private static void checkSize(long bytes) {
        if (bytes > BYTES_MAX) {
            throw new RequestTooLargeException(
                    "written out in full, the events come to more than " + BYTES_MAX + " bytes; send fewer at a time");
        }
    }

    private static String echo(JsonScanner json) {
        return echo(json.text(), json.textStart(), json.textLength());
    }

    private static String echo(byte[] text, int start, int length) {
        return length <= ECHO_BYTES_MAX
                ? new String(text, start, length, UTF_8)
                : new String(text, start, ECHO_BYTES_MAX, UTF_8) + "...";
    }
}
