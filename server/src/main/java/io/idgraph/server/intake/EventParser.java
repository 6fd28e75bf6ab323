package io.idgraph.server.intake;

import io.idgraph.control.api.Levels;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.identifier.Normalisation;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a request's body into a {@link Submission}. Every method throws {@link MalformedJsonException} if the body as a
 * whole cannot be read, and {@link RequestTooLargeException} past a limit.
 */
public final class EventParser {
    private final byte[] body;
    private final int length;
    private final Recipient recipient;
    private final long nowMillis;
    private @Nullable Origin origin;
    private boolean asksForStamps;
    private int level = Levels.OF_THIS_RELEASE.newest();

    /**
     * The tenants that a request's events may name.
     *
     * @param onlyTenant null if the request's key may write to all
     * @param isName whether a tenant could have that name
     * @param overShare a tenant whose part is to be handed back if it has a link, so that the rest need not be read
     */
    public record Addressees(
            TenantTable table,
            @Nullable String onlyTenant,
            Predicate<String> isName,
            @Nullable String overShare) {}

    /** For a new tenant with no name, so that an event which names one is refused. */
    public EventParser(byte[] body, int length, Normalisation spelling, long nowMillis) {
        this(body, length, new Recipient("", spelling), nowMillis);
    }

    public EventParser(byte[] body, int length, Recipient recipient, long nowMillis) {
        this.body = body;
        this.length = length;
        this.recipient = recipient;
        this.nowMillis = nowMillis;
    }

    /** Has the batches say who sent them. */
    public EventParser from(Origin sender) {
        origin = sender;
        return this;
    }

    /** Has it read events as every node of a cluster at this level does. */
    public EventParser atLevel(int ofCluster) {
        level = ofCluster;
        return this;
    }

    /** See {@link Submission#askers}. */
    public EventParser askingForStamps(boolean wanted) {
        asksForStamps = wanted;
        return this;
    }

    /** Reads a JSON array or JSON Lines of idgraph's own events. */
    public Submission nativeEvents(boolean linksOnly) {
        return arrayOrLines(() -> single(new NativeFormat(linksOnly))).events().build();
    }

    /** Reads a JSON array or JSON Lines of Segment events. */
    public Submission segmentEvents() {
        return arrayOrLines(() -> single(new SegmentFormat(null, SegmentCall.UNKNOWN)))
                .events()
                .build();
    }

    /** Reads a JSON array or JSON Lines of events that each name their tenant, whose spelling then counts. */
    public MultiTenantSubmission mixedEvents(Addressees to, boolean isSegment, boolean linksOnly) {
        EventFormat format = isSegment ? new SegmentFormat(null, SegmentCall.UNKNOWN) : new NativeFormat(linksOnly);
        return arrayOrLines(() -> new TenantSorter(to, format, builder(), length, origin))
                .build();
    }

    /** Reads the batch of a Segment envelope, which must have been made of this same body. */
    public Submission segmentBatch(SegmentEnvelope envelope) {
        Pass pass = new Pass(single(new SegmentFormat(envelope, SegmentCall.UNKNOWN)));
        pass.json.seek(envelope.batchPosition());
        pass.readArray();
        return pass.sorter.events().build();
    }

    /** Reads a body that is one Segment event, whose type the caller knows. */
    public Submission segmentEvent(SegmentCall call) {
        Pass pass = new Pass(single(new SegmentFormat(null, call)));
        pass.readValue(true);
        return pass.sorter.events().build();
    }

    private SubmissionBuilder builder() {
        return new SubmissionBuilder(recipient, nowMillis, length, level).askingForStamps(asksForStamps);
    }

    private EventSorter single(EventFormat format) {
        return new EventSorter.Single(builder().from(origin), format);
    }

    private <S extends EventSorter> S arrayOrLines(Supplier<S> sorters) {
        S sorter = sorters.get();
        Pass pass = new Pass(sorter);
        if (pass.json.peek() == '[') {
            pass.readArray();
            pass.json.expectEnd();
            return sorter;
        }
        try {
            pass.readObjects();
            return sorter;
        } catch (MalformedJsonException firstError) {
            S ofLines = sorters.get();
            Pass careful = new Pass(ofLines);
            careful.readLines();
            if (!careful.hasReadAnEvent) {
                throw firstError;
            }
            return ofLines;
        }
    }

    /** One walk through the body. */
    private final class Pass {
        private final JsonScanner json = new JsonScanner(body, length);
        private final EventSorter sorter;
        private boolean hasReadAnEvent;

        Pass(EventSorter sorter) {
            this.sorter = sorter;
        }

        void readArray() {
            for (boolean more = json.enterArray(); more; more = json.nextElement()) {
                readValue(false);
            }
        }

        /** The usual case pays no heed to lines, which also lets an event be spread over several. */
        void readObjects() {
            while (json.peek() != JsonScanner.END) {
                json.expectObjectNext();
                begin();
                readObject(false);
            }
        }

        /** A line that is not JSON is one refused event. */
        void readLines() {
            int start = json.position();
            while (start < length) {
                int end = start;
                while (end < length && body[end] != '\n') {
                    end++;
                }
                json.restrictTo(start, end);
                try {
                    if (json.peek() != JsonScanner.END) {
                        readValue(true);
                    }
                } catch (MalformedJsonException e) {
                    sorter.refuseUnreadable(RefusalReason.MALFORMED_JSON);
                }
                start = end + 1;
            }
        }

        void readValue(boolean mustBeLast) {
            begin();
            if (json.peek() == '{') {
                readObject(mustBeLast);
            } else {
                json.skipValue();
                sorter.refuseUnreadable(RefusalReason.NOT_AN_OBJECT);
            }
        }

        private void begin() {
            sorter.sort(json);
            sorter.events().begin();
        }

        private void readObject(boolean mustBeLast) {
            sorter.format().scan(json, sorter.events());
            if (mustBeLast) {
                json.expectEnd();
            }
            sorter.format().finish(json, sorter.events());
            hasReadAnEvent = true;
        }
    }
}
