package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Erasure;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.server.http.BodySink;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Remark;
import io.idgraph.server.intake.Submission;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes one result for each event of a request. The usual one, a status and a position, goes straight to bytes. Only
 * the others can make the answer long enough to be streamed. */
final class EventResults {
    private static final String SAVED = "saved";
    private static final byte[] START = "{\"results\":[".getBytes(US_ASCII);
    private static final byte[] END = "}\n".getBytes(US_ASCII);
    private static final byte[] RETRY_COUNT = ",\"retry\":".getBytes(US_ASCII);
    private static final byte[] SAVED_OPENING = opening(SAVED);
    private static final byte[][] OPENINGS =
            Arrays.stream(Status.values()).map(status -> opening(status.text())).toArray(byte[][]::new);
    private static final byte[][] UNSAVED =
            Arrays.stream(Unsaved.values()).map(EventResults::resultOf).toArray(byte[][]::new);
    private static final int USUAL_RESULT_BYTES = 44;

    private final List<Part> parts;
    private final @Nullable IntList partOfEvent;
    private final boolean discreet;

    /** Null if there is no archive. */
    private @Nullable Boolean areErasuresArchived = false;

    /**
     * What became of events that were parsed together.
     *
     * @param outcomes null if every event was refused or must be sent again
     * @param places for each event of the batch, its place among the outcomes, or that of an {@link Unsaved}
     * @param profiles by event of the batch, the stamps that {@link Enrichment} has given
     */
    record Part(
            Submission submission,
            @Nullable Outcomes outcomes,
            IntUnaryOperator places,
            Map<Integer, Enrichment.Found> profiles) {
        Part(Submission submission, @Nullable Outcomes outcomes, IntUnaryOperator places) {
            this(submission, outcomes, places, new HashMap<>());
        }

        Part(Submission submission, @Nullable Outcomes outcomes) {
            this(submission, outcomes, IntUnaryOperator.identity());
        }
    }

    /**
     * Prepares an answer.
     *
     * @param partOfEvent null for a call that names its one tenant, whose answer has no count of retries
     * @param discreet whether to tell no more of a saved event than whether it was held or has expired, as to a write key
     */
    EventResults(List<Part> parts, @Nullable IntList partOfEvent, boolean discreet) {
        this.parts = parts;
        this.partOfEvent = partOfEvent;
        this.discreet = discreet;
    }

    EventResults withErasuresArchived(@Nullable Boolean areArchived) {
        areErasuresArchived = areArchived;
        return this;
    }

    Response toResponse() {
        return toResponse(_ -> {});
    }

    /** Tells how many events must be sent again, once that has been written. */
    Response toResponse(IntConsumer onRetries) {
        // The outcomes are no larger than the batch.
        long heldBytes = 0;
        for (Part part : parts) {
            heldBytes += 2 * part.submission.bytes();
        }
        return Response.written(HttpHeaderValues.APPLICATION_JSON, heldBytes, sink -> onRetries.accept(write(sink)));
    }

    private int write(BodySink sink) throws IOException {
        int events = partOfEvent != null
                ? partOfEvent.size()
                : parts.getFirst().submission.eventCount();
        Cursor[] cursors = new Cursor[parts.size()];
        Arrays.setAll(cursors, part -> new Cursor(parts.get(part)));
        ByteWriter out = sink.bytes();
        out.reserve(64 + USUAL_RESULT_BYTES * events);
        out.raw(START);
        int retries = 0;
        for (int event = 0; event < events; event++) {
            if (event > 0) {
                out.u8(',');
            }
            retries += cursors[partOfEvent == null ? 0 : partOfEvent.getInt(event)].writeNext(sink) ? 0 : 1;
        }
        out.u8(']');
        if (partOfEvent != null) {
            JsonParts.number(out.raw(RETRY_COUNT), retries);
        }
        out.raw(END);
        return retries;
    }

    /** Walks one tenant's events. */
    private final class Cursor {
        private final Part part;

        /** Only the result of an unlink or an erasure depends on its op, so a batch of links is not walked again. */
        private final @Nullable EventCursor ops;

        private int index;
        private int remarksUsed;
        private int inBatch;

        Cursor(Part part) {
            this.part = part;
            ops = part.submission.decisions().isEmpty()
                    ? null
                    : part.submission.batch().cursor();
        }

        /** Returns false if the event must be sent again. */
        boolean writeNext(BodySink sink) throws IOException {
            Remark remark = takeRemark();
            boolean isInBatch = remark == null || !remark.isRefused();
            Op op = isInBatch && ops != null && ops.next() ? ops.op() : Op.LINK;
            if (remark != null && !isInBatch) {
                writeRefused(remark, sink.bytes());
                sink.passOnIfFull();
                return true;
            }
            int place = part.places.applyAsInt(inBatch++);
            if (place < 0) {
                sink.bytes().raw(UNSAVED[Unsaved.at(place).ordinal()]);
                return Unsaved.at(place).refusal() != null;
            }
            Enrichment.Found profile = part.profiles.isEmpty() ? null : part.profiles.get(inBatch - 1);
            writeSaved(Objects.requireNonNull(part.outcomes), place, remark, op, profile, sink);
            return true;
        }

        private @Nullable Remark takeRemark() {
            List<Remark> remarks = part.submission.remarks();
            int event = index++;
            return remarksUsed < remarks.size() && remarks.get(remarksUsed).index() == event
                    ? remarks.get(remarksUsed++)
                    : null;
        }
    }

    private static byte[] resultOf(Unsaved why) {
        if (why.refusal() == null) {
            return ("{\"status\":\"retry\",\"reason\":\"" + why.name().toLowerCase(Locale.ROOT) + "\"}")
                    .getBytes(US_ASCII);
        }
        var out = new ByteWriter();
        writeRefused(new Remark(0, null, why.refusal(), List.of()), out);
        return out.toBytes();
    }

    private static void writeRefused(Remark remark, ByteWriter out) {
        append(out, json -> {
            json.writeStringField("status", "refused");
            JsonParts.remark(json, remark);
        });
    }

    private void writeSaved(
            Outcomes all, int event, @Nullable Remark remark, Op op, Enrichment.@Nullable Found profile, BodySink sink)
            throws IOException {
        ByteWriter out = sink.bytes();
        Status status = all.status(event);
        if (isRefusal(status)) {
            writeRefused(new Remark(0, null, RefusalReason.valueOf(status.name()), List.of()), out);
            sink.passOnIfFull();
            return;
        }
        boolean showStatus = status == Status.HELD || status == Status.EXPIRED || !discreet;
        boolean showHeld = status == Status.HELD && !discreet;
        Erasure erasure = all.erasure(event);
        if (remark == null && !showHeld && op != Op.UNLINK && op != Op.ERASE && erasure == null && profile == null) {
            out.raw(showStatus ? OPENINGS[status.ordinal()] : SAVED_OPENING);
            JsonParts.number(out, all.position(event)).u8('}');
            return;
        }
        append(out, json -> {
            json.writeStringField("status", showStatus ? status.text() : SAVED);
            json.writeNumberField("position", all.position(event));
            if (profile != null) {
                profile.writeTo(json);
            }
            if (showHeld) {
                JsonParts.held(json, all.held(event));
            }
            if (erasure != null) {
                JsonParts.erasure(json, erasure);
            }
            if (op == Op.ERASE) {
                json.writeObjectField("archived", areErasuresArchived);
            }
            if (op == Op.UNLINK && status == Status.APPLIED) {
                json.writeBooleanField("still_connected", all.stillConnected(event));
            }
            if (remark != null) {
                JsonParts.remark(json, remark);
            }
        });
        sink.passOnIfFull();
    }

    /** Such an event is in the log, but has done nothing. */
    static boolean isRefusal(Status status) {
        return status == Status.SEVERAL_PEOPLE || status == Status.PROFILE_CHANGED || status == Status.ALIASES_ALONE;
    }

    private static void append(ByteWriter out, JsonFields fields) {
        fields.appendTo(out);
    }

    private static byte[] opening(String status) {
        return ("{\"status\":\"" + status + "\",\"position\":").getBytes(US_ASCII);
    }
}
