package io.idgraph.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Sends JSON events in as few requests as the API allows, one request after another so that order is kept. */
final class BatchSender {
    static final int EVENTS_MAX = 10_000;

    /** Far below the API's limit: a larger request saves nothing more, and makes other tenants wait longer. */
    static final int TARGET_BYTES = 1 << 20;

    private final UnaryOperator<byte[]> exchange;
    private final Predicate<IdgraphException> handsBack;

    /** The exchange posts a body of JSON Lines, and gives the answer's. */
    BatchSender(UnaryOperator<byte[]> exchange) {
        this(exchange, failure -> false);
    }

    /** @param handsBack the failures for which a request gives results that must be resent */
    BatchSender(UnaryOperator<byte[]> exchange, Predicate<IdgraphException> handsBack) {
        this.exchange = exchange;
        this.handsBack = handsBack;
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

    /** In one request, or else not at all: it is empty if a node or a proxy finds that too large. */
    Optional<List<Result>> sendWhole(List<byte[]> events) {
        try {
            return Optional.of(ResultsJson.read(exchange.apply(lines(events))));
        } catch (IdgraphException e) {
            if (e.status() != 413) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Whether so many events, with so many bytes of JSON, go in one request. */
    static boolean fitOneRequest(int events, long bytes) {
        return events <= EVENTS_MAX && bytes + events <= TARGET_BYTES;
    }

    static boolean isFull(int events, int bytes) {
        return events >= EVENTS_MAX || bytes >= TARGET_BYTES;
    }

    private void post(List<byte[]> events, List<Result> results) {
        // After a part that must be sent again, the same tenant's later events must wait too.
        Optional<Result> resend = results.stream().filter(Result::mustBeResent).findAny();
        if (resend.isPresent()) {
            results.addAll(Collections.nCopies(events.size(), resend.get()));
            return;
        }
        List<Result> answered;
        try {
            answered = ResultsJson.read(exchange.apply(lines(events)));
        } catch (IdgraphException e) {
            if (handsBack.test(e)) {
                results.addAll(Collections.nCopies(events.size(), Result.toResend(e.code(), e.getMessage())));
                return;
            }
            if (e.saysNothingWasSaved() && results.stream().anyMatch(Result::isSaved)) {
                throw IdgraphException.ofPart(
                                "unavailable", "only the first " + results.size() + " events have results")
                        .beside(e);
            }
            // A node refuses a body as a whole if it can read none of its events.
            if (e.code().equals("malformed") && events.stream().noneMatch(Json::isOneObject)) {
                results.addAll(Collections.nCopies(events.size(), EventJson.MALFORMED));
                return;
            }
            // A proxy's refusal says nothing about the event itself.
            if (e.status() != 413 || (events.size() == 1 && !e.code().equals("too_large"))) {
                throw e;
            }
            // Nothing was saved. Halving finds the event at fault, so that it takes no others with it.
            if (events.size() == 1) {
                results.add(Result.refused(e.code(), e.getMessage()));
            } else {
                postInHalves(events, results);
            }
            return;
        }
        if (answered.size() != events.size()) {
            throw IdgraphException.unreadable(
                    new IOException(answered.size() + " results for " + events.size() + " events"));
        }
        results.addAll(withExcessSentAgain(events, answered));
    }

    /** In a request of many tenants, all the events of one are refused if they are too much together. */
    private List<Result> withExcessSentAgain(List<byte[]> events, List<Result> answered) {
        List<Integer> excess = IntStream.range(0, events.size())
                .filter(i -> "request_too_large".equals(answered.get(i).reason()))
                .boxed()
                .toList();
        if (excess.size() < 2) {
            return answered;
        }
        List<Result> again = new ArrayList<>(excess.size());
        postInHalves(excess.stream().map(events::get).toList(), again);
        List<Result> merged = new ArrayList<>(answered);
        for (int i = 0; i < excess.size(); i++) {
            merged.set(excess.get(i), again.get(i));
        }
        return merged;
    }

    private void postInHalves(List<byte[]> events, List<Result> results) {
        post(events.subList(0, events.size() / 2), results);
        post(events.subList(events.size() / 2, events.size()), results);
    }

    private static byte[] lines(List<byte[]> events) {
        ByteBuffer body = ByteBuffer.allocate(
                events.stream().mapToInt(event -> event.length + 1).sum());
        for (byte[] event : events) {
            body.put(onOneLine(event)).put((byte) '\n');
        }
        return body.array();
    }

    /** It has no loop of its own: a backlog's many threads in one that is not compiled yet would starve the compiler. */
    private static byte[] onOneLine(byte[] event) {
        String text = new String(event, ISO_8859_1);
        if (text.indexOf('\n') < 0 && text.indexOf('\r') < 0) {
            return event;
        }
        // A tab is white space too, and as wrong as a line break inside a string that is read.
        return text.replace('\n', '\t').replace('\r', '\t').getBytes(ISO_8859_1);
    }
}
