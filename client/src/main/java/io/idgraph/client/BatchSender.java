package io.idgraph.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Sends JSON events in as few requests as the API allows, one request after another so that order is kept. */
final class BatchSender {
    static final int EVENTS_MAX = 10_000;

    /** Far below the API's limit: a larger request saves nothing more, and makes other tenants wait longer. */
    static final int TARGET_BYTES = 1 << 20;

    private final Tenant tenant;
    private final EventFormat format;

    BatchSender(Tenant tenant, EventFormat format) {
        this.tenant = tenant;
        this.format = format;
    }

    List<Result> send(List<byte[]> events) {
        List<Result> results = new ArrayList<>(events.size());
        int start = 0;
        int bytes = 0;
        for (int i = 0; i < events.size(); i++) {
            bytes += events.get(i).length;
            if (isFull(i + 1 - start, bytes) || i + 1 == events.size()) {
                post(events.subList(start, i + 1), results);
                start = i + 1;
                bytes = 0;
            }
        }
        return results;
    }

    static boolean isFull(int events, int bytes) {
        return events >= EVENTS_MAX || bytes >= TARGET_BYTES;
    }

    private void post(List<byte[]> events, List<Result> results) {
        List<Result> answered;
        try {
            answered = tenant.postEvents(format.request().withBody(lines(events)));
        } catch (IdgraphException e) {
            if (e.status() != 400 && e.status() != 413) {
                throw e;
            }
            // Nothing was saved. Halving finds the event at fault, so that it takes no others with it.
            if (events.size() == 1) {
                results.add(Result.refused(e.code(), e.getMessage()));
            } else {
                post(events.subList(0, events.size() / 2), results);
                post(events.subList(events.size() / 2, events.size()), results);
            }
            return;
        }
        if (answered.size() != events.size()) {
            throw IdgraphException.unreadable(
                    new IOException(answered.size() + " results for " + events.size() + " events"));
        }
        results.addAll(answered);
    }

    private static byte[] lines(List<byte[]> events) {
        ByteBuffer body = ByteBuffer.allocate(
                events.stream().mapToInt(event -> event.length + 1).sum());
        for (byte[] event : events) {
            for (byte b : event) {
                // In valid JSON a line break can only be white space.
                body.put(b == '\n' || b == '\r' ? (byte) ' ' : b);
            }
            body.put((byte) '\n');
        }
        return body.array();
    }
}
