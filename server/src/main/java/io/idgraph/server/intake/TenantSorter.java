package io.idgraph.server.intake;

import static io.idgraph.server.intake.MultiTenantSubmission.NO_PART;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads events that each name their {@code tenant}. That is read first, wherever it stands, since it decides how values
 * are spelt. All tenants' events are packed in one row, and sorted at the end.
 */
final class TenantSorter implements EventSorter, EventFormat {
    private enum Field {
        TENANT,
        OTHER
    }

    private static final KnownNames<Field> FIELDS = new KnownNames<>(Field.values());

    /** Longer than any tenant's name. */
    private static final int NAME_BYTES_MAX = 64;

    private static final int SHORT_EVENT_BYTES = 128;

    /** Until the number of piles is known. */
    private static final int SKIPPED_PILE = -1;

    private final TenantTable table;
    private final byte @Nullable [] overShare;
    private final byte @Nullable [] onlyTenant;
    private final Predicate<String> isName;
    private final EventFormat format;
    private final SubmissionBuilder events;
    private final Parts parts;
    private final Map<String, Kept> kept = new LinkedHashMap<>();
    private final IntArrayList partOfParsed;
    private final IntArrayList pileOfEvent;
    private @Nullable Normaliser[] normalisers = {};
    private int skippedPart = NO_PART;
    private int skippedEvents;

    // Of the event last sorted.
    private int part;
    private @Nullable Kept keeper;
    private boolean isSkipped;

    TenantSorter(
            EventParser.Addressees to,
            EventFormat format,
            SubmissionBuilder events,
            int bodyBytes,
            @Nullable Origin origin) {
        table = to.table();
        onlyTenant = to.onlyTenant() == null ? null : to.onlyTenant().getBytes(US_ASCII);
        overShare = to.overShare() == null ? null : to.overShare().getBytes(US_ASCII);
        isName = to.isName();
        this.format = format;
        this.events = events;
        int expectedEvents = Math.min(1 + bodyBytes / SHORT_EVENT_BYTES, SubmissionBuilder.EVENTS_MAX);
        partOfParsed = new IntArrayList(expectedEvents);
        pileOfEvent = new IntArrayList(expectedEvents);
        parts = new Parts(table, expectedEvents, origin);
        table.refresh();
        table.prefetchFor(expectedEvents);
        events.measureWith((bytes, weight, isLink) -> parts.addEvent(part, bytes, weight, isLink));
    }

    @Override
    public void sort(JsonScanner json) {
        SubmissionBuilder.requireRoomAfter(pileOfEvent.size());
        part = NO_PART;
        keeper = null;
        isSkipped = false;
        int start = json.position();
        if (json.peek() == '{') {
            readTenant(json);
        }
        json.seek(start);
    }

    @Override
    public SubmissionBuilder events() {
        return events;
    }

    @Override
    public EventFormat format() {
        return this;
    }

    @Override
    public void refuseUnreadable(RefusalReason reason) {
        events.begin();
        events.refuse(reason);
        partOfParsed.add(NO_PART);
        pileOfEvent.add(0);
    }

    /** An event that is kept has to pass the very scan that will read it later. */
    @Override
    public void scan(JsonScanner json, SubmissionBuilder builder) {
        int start = json.position();
        if (part == NO_PART && keeper == null) {
            json.skipValue();
        } else {
            format.scan(json, builder);
        }
        if (keeper != null) {
            json.textSince(start);
        }
    }

    @Override
    public void finish(JsonScanner json, SubmissionBuilder builder) {
        if (isSkipped) {
            skippedEvents++;
            pileOfEvent.add(SKIPPED_PILE);
            return;
        }
        if (keeper != null) {
            keeper.add(json);
            pileOfEvent.add(keeper.pile);
            return;
        }
        if (part == NO_PART) {
            builder.refuse(RefusalReason.UNKNOWN_TENANT);
        } else {
            format.finish(json, builder);
        }
        partOfParsed.add(part);
        pileOfEvent.add(0);
    }

    MultiTenantSubmission build() {
        SortedParts sorted = parts.sort(events.packed());
        if (skippedEvents > 0) {
            pileOfEvent.replaceAll((int pile) -> pile == SKIPPED_PILE ? kept.size() + 1 : pile);
        }
        return new MultiTenantSubmission(
                events.build(),
                partOfParsed,
                sorted,
                kept.values().stream().map(Kept::build).toList(),
                pileOfEvent,
                skippedEvents > 0 ? new MultiTenantSubmission.Skipped(skippedPart, skippedEvents) : null);
    }

    private void readTenant(JsonScanner json) {
        for (Field field = json.enterObject(FIELDS); field != null; field = json.nextField(FIELDS)) {
            int valueStart = json.position();
            if (field == Field.TENANT && json.peek() == '"') {
                json.readString();
                events.noteOwnName(valueStart, json.position());
                if (json.textLength() <= NAME_BYTES_MAX && (onlyTenant == null || json.textIs(onlyTenant))) {
                    choose(json);
                }
                return;
            }
            json.skipValue();
        }
    }

    private void choose(JsonScanner name) {
        boolean isOverShare = overShare != null && name.textIs(overShare);
        if (isOverShare && skippedPart != NO_PART && parts.hasLinks(skippedPart)) {
            isSkipped = true;
            return;
        }
        int row = table.find(name.text(), name.textStart(), name.textLength());
        if (row == TenantTable.ABSENT) {
            row = loadOrKeep(name.textAsString());
        }
        if (row != TenantTable.ABSENT) {
            part = parts.of(row);
            skippedPart = isOverShare ? part : skippedPart;
            events.address(table.recipient(row), normaliserOf(row));
        }
    }

    /** Once one of a tenant's events is kept all are, or they could be saved out of order. */
    private int loadOrKeep(String name) {
        if (!isName.test(name)) {
            return TenantTable.ABSENT;
        }
        int row = kept.containsKey(name) ? TenantTable.ABSENT : table.load(name);
        if (row == TenantTable.ABSENT) {
            keeper = kept.computeIfAbsent(name, _ -> new Kept(name, kept.size() + 1));
        }
        return row;
    }

    private Normaliser normaliserOf(int row) {
        int number = table.spellingNumber(row);
        if (number >= normalisers.length) {
            normalisers = Arrays.copyOf(normalisers, number + 1);
        }
        Normaliser normaliser = normalisers[number];
        if (normaliser == null) {
            normaliser = Normaliser.of(table.recipient(row).spelling());
            normalisers[number] = normaliser;
        }
        return normaliser;
    }

    /** The JSON of one tenant's events. */
    private static final class Kept {
        private final String name;
        private final int pile;
        private final ByteWriter elements = new ByteWriter().u8('[');
        private int count;

        Kept(String name, int pile) {
            this.name = name;
            this.pile = pile;
        }

        void add(JsonScanner json) {
            if (count++ > 0) {
                elements.u8(',');
            }
            elements.raw(json.text(), json.textStart(), json.textLength());
        }

        MultiTenantSubmission.Unparsed build() {
            return new MultiTenantSubmission.Unparsed(name, elements.u8(']').toBytes(), count);
        }
    }
}
