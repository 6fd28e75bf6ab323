package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.server.http.BodySink;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.Remark;
import io.idgraph.server.intake.Submission;
import io.idgraph.wire.ByteWriter;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes one result for each event of a request. The usual one, a status and a position, goes straight to bytes. */
final class EventResults {
    private static final String SAVED = "saved";
    private static final byte[] START = "{\"results\":[".getBytes(US_ASCII);
    private static final byte[] END = "]}\n".getBytes(US_ASCII);
    private static final byte[] SAVED_OPENING = opening(SAVED);
    private static final byte[][] OPENINGS =
            Arrays.stream(Status.values()).map(status -> opening(status.text())).toArray(byte[][]::new);
    private static final int USUAL_RESULT_BYTES = 44;

    private final Submission submission;
    private final @Nullable Outcomes outcomes;
    private final boolean discreet;

    /**
     * Prepares an answer.
     *
     * @param outcomes null if every event was refused
     * @param discreet whether to tell no more of a saved event than whether it was held, as to a write key
     */
    EventResults(Submission submission, @Nullable Outcomes outcomes, boolean discreet) {
        this.submission = submission;
        this.outcomes = outcomes;
        this.discreet = discreet;
    }

    Response toResponse() {
        // The outcomes are no larger than the batch.
        return Response.written(HttpHeaderValues.APPLICATION_JSON, 2 * submission.bytes(), this::write);
    }

    private void write(BodySink sink) throws IOException {
        ByteWriter out = sink.bytes();
        out.reserve(64 + USUAL_RESULT_BYTES * submission.eventCount());
        out.raw(START);
        Iterator<Remark> remarks = submission.remarks().iterator();
        Remark next = remarks.hasNext() ? remarks.next() : null;
        // Only an unlink's result depends on its op, so a batch of links is not walked again.
        EventCursor ops = submission.hasUnlinks() ? submission.batch().cursor() : null;
        int saved = 0;
        for (int index = 0; index < submission.eventCount(); index++) {
            if (index > 0) {
                out.u8(',');
            }
            Remark remark = next != null && next.index() == index ? next : null;
            if (remark != null) {
                next = remarks.hasNext() ? remarks.next() : null;
            }
            if (remark != null && remark.refusal() != null) {
                writeRefused(remark, out);
                saved += remark.refusal().isLogged() ? 1 : 0;
            } else {
                writeSaved(
                        Objects.requireNonNull(outcomes),
                        saved++,
                        remark,
                        ops != null && ops.next() && ops.op() == Op.UNLINK,
                        sink);
            }
        }
        out.raw(END);
    }

    private static void writeRefused(Remark remark, ByteWriter out) {
        append(out, json -> {
            json.writeStringField("status", "refused");
            JsonParts.remark(json, remark);
        });
    }

    private void writeSaved(Outcomes all, int event, @Nullable Remark remark, boolean isUnlink, BodySink sink)
            throws IOException {
        ByteWriter out = sink.bytes();
        Status status = all.status(event);
        boolean showStatus = status == Status.HELD || !discreet;
        boolean showHeld = status == Status.HELD && !discreet;
        if (remark == null && !showHeld && !isUnlink) {
            out.raw(showStatus ? OPENINGS[status.ordinal()] : SAVED_OPENING);
            JsonParts.number(out, all.position(event)).u8('}');
            return;
        }
        append(out, json -> {
            json.writeStringField("status", showStatus ? status.text() : SAVED);
            json.writeNumberField("position", all.position(event));
            if (showHeld) {
                JsonParts.held(json, all.held(event));
            }
            if (isUnlink && status == Status.APPLIED) {
                json.writeBooleanField("still_connected", all.stillConnected(event));
            }
            if (remark != null) {
                JsonParts.remark(json, remark);
            }
        });
        if (showHeld) {
            // Only the pairs can make an answer many times its request.
            sink.passOnIfFull();
        }
    }

    private static void append(ByteWriter out, JsonFields fields) {
        fields.appendTo(out);
    }

    private static byte[] opening(String status) {
        return ("{\"status\":\"" + status + "\",\"position\":").getBytes(US_ASCII);
    }
}
