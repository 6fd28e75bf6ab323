package io.idgraph.checks.recorded;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.history.Write;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.model.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Judges the form of each write's answer, and adds the write to the history. An event without identifiers is invalid. */
final class Writes {
    private final Recording recording;
    private final Map<String, Long> firstSavedById = new HashMap<>();

    Writes(Recording recording) {
        this.recording = recording;
        for (LogEntry logged : recording.log.values()) {
            if (logged.entry() instanceof Event event && event.isAutomatic()) {
                recording.count("automatic " + RecordCheck.text(event.op()));
            } else if (logged.entry() instanceof Event event
                    && firstSavedById.putIfAbsent(String.valueOf(event.id()), logged.position()) != null) {
                recording.count("redeliveries");
            }
        }
    }

    void add(Exchange call) {
        List<JsonNode> sent = call.question().required("events").valueStream().toList();
        List<Event> valid =
                sent.stream().filter(Writes::isValid).map(Answers::event).toList();
        if (call.status() == 429) {
            recording.history.add(Write.overloaded(call.span(), valid));
            return;
        }
        // Whatever the answer was, since a batch is sent again in its order, whole or from its first unsaved event.
        List<Long> places = valid.stream()
                .map(event -> firstSavedById.getOrDefault(event.id(), Long.MAX_VALUE))
                .toList();
        recording.require(
                Promise.PREFIX,
                places.equals(places.stream().sorted().toList()),
                () -> call + " was first saved at " + places);
        if (call.status() == 200 && call.results().size() == sent.size()) {
            addAnswered(call, sent);
        } else {
            recording.require(Promise.EXPLICIT, call.status() != 200, () -> call + " has too few or many results");
            recording.history.add(Write.unknown(call.span(), valid));
        }
    }

    private void addAnswered(Exchange call, List<JsonNode> sent) {
        var saved = new ArrayList<Event>();
        var told = new ArrayList<Result>();
        List<JsonNode> results = call.results();
        int retries = 0;
        for (int i = 0; i < sent.size(); i++) {
            JsonNode event = sent.get(i);
            JsonNode result = results.get(i);
            String status = result.path("status").asText();
            boolean hasPosition = result.has("position");
            if (!isValid(event) && retries > 0 && isHandedBackUnread(call, result)) {
                retries++;
            } else if (!isValid(event)) {
                recording.count("invalid events");
                require(status.equals("refused") && !hasPosition, call, event);
            } else if (!hasPosition) {
                addUnsaved(call, event, result);
                retries++;
            } else {
                recording.require(Promise.PREFIX, retries == 0, () -> call + " saved an event after one to retry");
                require(result.path("ignored").equals(event.path("ignored")), call, event);
                saved.add(Answers.event(event));
                told.add(told(call, result));
            }
        }
        recording.history.add(Write.answered(call.span(), saved, told));
        if (isMixed(call)) {
            recording.count("mixed writes");
            recording.require(
                    Promise.EXPLICIT, call.answer().path("retry").asInt(-1) == retries, () -> call + " miscounts");
        }
    }

    /** The manual allows that for the rest of an overloaded tenant's events, in a body over 64 KiB. */
    private static boolean isHandedBackUnread(Exchange call, JsonNode result) {
        return call.question().path("isLarge").asBoolean()
                && result.path("status").asText().equals("retry")
                && result.path("reason").asText().equals("overloaded")
                && !result.has("position");
    }

    private void addUnsaved(Exchange call, JsonNode event, JsonNode result) {
        String reason = result.path("reason").asText();
        recording.count("retry as " + reason);
        require(
                isMixed(call) && result.path("status").asText().equals("retry") && Exchange.isPassingTrouble(reason),
                call,
                event);
        recording.history.add(Write.toRetry(call.span(), Answers.event(event), reason));
    }

    private Result told(Exchange call, JsonNode json) {
        boolean forWriteKey = call.question().path("scope").asText().equals("write");
        Result result = Answers.result(json);
        recording.count(RecordCheck.text(result.outcome().status()) + (forWriteKey ? " for a write key" : ""));
        result.outcome().held().values().forEach(reason -> recording.count(RecordCheck.text(reason)));
        return new Result(result.position(), result.outcome(), forWriteKey);
    }

    private void require(boolean holds, Exchange call, JsonNode event) {
        recording.require(Promise.EXPLICIT, holds, () -> event + " got the wrong result in " + call);
    }

    private static boolean isMixed(Exchange call) {
        return call.question().path("isMixed").asBoolean();
    }

    private static boolean isValid(JsonNode event) {
        return !event.path("identifiers").isEmpty();
    }
}
