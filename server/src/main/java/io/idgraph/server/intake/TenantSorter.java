package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.identifier.Spelling;
import io.idgraph.graph.policy.Policy;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sorts events by their {@code tenant}. It is read first, wherever it stands, since it decides how values are spelt. */
final class TenantSorter<T> implements EventSorter {
    private static final byte[] TENANT = "tenant".getBytes(US_ASCII);

    /** Longer than any tenant's name. */
    private static final int NAME_BYTES_MAX = 64;

    private final MixedSubmission.Tenants<T> tenants;
    private final EventFormat format;
    private final long nowMillis;
    private final Map<String, Pile<T>> pilesByName = new HashMap<>();
    private final Map<Spelling, SubmissionBuilder> firstOfSpelling = new HashMap<>();
    private final List<Pile<T>> piles = new ArrayList<>();
    private final IntArrayList pileOfEvent = new IntArrayList();
    private final Pile<T> strays;
    private Pile<T> current;

    TenantSorter(MixedSubmission.Tenants<T> tenants, EventFormat format, long nowMillis) {
        this.tenants = tenants;
        this.format = format;
        this.nowMillis = nowMillis;
        SubmissionBuilder events = builderFor(new Recipient("", Policy.DEFAULT.spelling()));
        strays = add(events, new Stray(), () -> new MixedSubmission.Strays<>(events.build()));
        current = strays;
    }

    @Override
    public void sort(JsonScanner json) {
        SubmissionBuilder.requireRoomAfter(pileOfEvent.size());
        pileOfEvent.add(strays.place);
        int start = json.position();
        String name = json.peek() == '{' ? readTenant(json) : null;
        json.seek(start);
        choose(name == null ? strays : pilesByName.computeIfAbsent(name, this::pileFor));
    }

    @Override
    public SubmissionBuilder events() {
        return current.events;
    }

    @Override
    public EventFormat format() {
        return current.format;
    }

    @Override
    public void refuseUnreadable(RefusalReason reason) {
        choose(strays);
        strays.events.begin();
        strays.events.refuse(reason);
    }

    MixedSubmission<T> build() {
        return new MixedSubmission<>(piles.stream().map(pile -> pile.part.get()).toList(), pileOfEvent.toIntArray());
    }

    private void choose(Pile<T> pile) {
        current = pile;
        pileOfEvent.set(pileOfEvent.size() - 1, pile.place);
    }

    private static @Nullable String readTenant(JsonScanner json) {
        for (boolean more = json.enterObject(); more; more = json.nextField()) {
            if (json.textIs(TENANT) && json.peek() == '"') {
                json.readString();
                return json.textLength() <= NAME_BYTES_MAX ? json.textAsString() : null;
            }
            json.skipValue();
        }
        return null;
    }

    private Pile<T> pileFor(String name) {
        if (!tenants.mayWriteTo(name)) {
            return strays;
        }
        T tenant = tenants.known(name);
        if (tenant == null) {
            var kept = new Kept(format);
            return add(strays.events, kept, () -> new MixedSubmission.Unparsed<>(name, kept.array(), kept.count));
        }
        SubmissionBuilder events = builderFor(tenants.recipientOf(name, tenant));
        var bounded = new Bounded(format);
        return add(
                events,
                bounded,
                () -> bounded.isTooLarge
                        ? new MixedSubmission.Strays<>(
                                Submission.refusing(bounded.count, RefusalReason.REQUEST_TOO_LARGE))
                        : new MixedSubmission.Parsed<>(tenant, events.build()));
    }

    private SubmissionBuilder builderFor(Recipient recipient) {
        return firstOfSpelling
                .computeIfAbsent(recipient.spelling(), _ -> new SubmissionBuilder(recipient, nowMillis, 0))
                .sibling(recipient);
    }

    private Pile<T> add(SubmissionBuilder events, EventFormat reader, Supplier<MixedSubmission.Part<T>> part) {
        var pile = new Pile<>(piles.size(), events, reader, part);
        piles.add(pile);
        return pile;
    }

    private record Pile<T>(
            int place, SubmissionBuilder events, EventFormat format, Supplier<MixedSubmission.Part<T>> part) {}

    private static final class Stray implements EventFormat {
        @Override
        public void scan(JsonScanner json, SubmissionBuilder events) {
            json.skipValue();
        }

        @Override
        public void finish(JsonScanner json, SubmissionBuilder events) {
            events.refuse(RefusalReason.UNKNOWN_TENANT);
        }
    }

    /** Keeps one tenant's excess from failing the other tenants' events. */
    private static final class Bounded implements EventFormat {
        private final EventFormat format;
        private int count;
        private boolean isTooLarge;

        Bounded(EventFormat format) {
            this.format = format;
        }

        @Override
        public void scan(JsonScanner json, SubmissionBuilder events) {
            format.scan(json, events);
        }

        @Override
        public void finish(JsonScanner json, SubmissionBuilder events) {
            count++;
            if (isTooLarge) {
                return;
            }
            int resume = json.position();
            try {
                format.finish(json, events);
            } catch (RequestTooLargeException e) {
                isTooLarge = true;
                json.seek(resume);
            }
        }
    }

    /** Copies events as they are, once they have passed the very scan that will read them later. */
    private static final class Kept implements EventFormat {
        private final EventFormat format;
        private final ByteWriter elements = new ByteWriter().u8('[');
        private int count;

        Kept(EventFormat format) {
            this.format = format;
        }

        @Override
        public void scan(JsonScanner json, SubmissionBuilder events) {
            int start = json.position();
            format.scan(json, events);
            json.textSince(start);
        }

        @Override
        public void finish(JsonScanner json, SubmissionBuilder events) {
            if (count++ > 0) {
                elements.u8(',');
            }
            elements.raw(json.text(), json.textStart(), json.textLength());
        }

        byte[] array() {
            return elements.u8(']').toBytes();
        }
    }
}
