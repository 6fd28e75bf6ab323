package io.idgraph.checks.recorded;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.ChangePage;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.model.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Judges pages of the two feeds, and the answers that call a position ahead or gone. */
final class Positions {
    /** The unused positions that follow a reboot or a loss at some time. */
    private record Leap(double time, long from, long to) {}

    private final Recording recording;
    private final NavigableMap<Double, Long> highestByTime = new TreeMap<>();
    private final NavigableSet<Long> changed = new TreeSet<>();
    private final List<Leap> leaps = new ArrayList<>();

    /** @param setbacks the times of reboots and losses */
    Positions(Recording recording, JsonNode setbacks) {
        this.recording = recording;
        recording.exchanges.stream()
                .sorted(Comparator.comparingDouble(Exchange::ended))
                .forEach(call -> call.position().ifPresent(position -> {
                    if (position > knownBefore(Double.MAX_VALUE)) {
                        highestByTime.put(call.ended(), position);
                    }
                }));
        recording.changes.stream().map(Change::position).forEach(changed::add);
        setbacks.forEach(time -> noteLeap(time.asDouble()));
    }

    void judge(Exchange call) {
        judgeAhead(call);
        boolean mayBeGone = call.isPage()
                && leaps.stream()
                        .anyMatch(
                                leap -> leap.time < call.ended() && leap.from < call.after() && call.after() < leap.to);
        recording.require(Promise.SAVED, call.status() != 410 || mayBeGone, call::toString);
        if (call.isPage() && call.status() == 200) {
            judgePage(call);
        }
    }

    private long knownBefore(double time) {
        Map.Entry<Double, Long> known = highestByTime.lowerEntry(time);
        return known == null ? 0 : known.getValue();
    }

    private void noteLeap(double time) {
        long known = knownBefore(time);
        Long floor = recording.log.floorKey(known);
        long last = floor == null ? 0 : floor;
        for (long position : recording.log.tailMap(known, false).keySet()) {
            if (position > last + 1) {
                leaps.add(new Leap(time, last, position));
                return;
            }
            last = position;
        }
    }

    /** A position that anybody had been told of is never beyond the end of the log. */
    private void judgeAhead(Exchange call) {
        List<String> errors =
                call.status() == 409 ? List.of(call.answer().path("error").asText()) : call.errors();
        List<JsonNode> asked = call.isPage() ? List.of(call.question().path("after")) : call.positionsAsked();
        long known = knownBefore(call.began());
        for (int i = 0; i < Math.min(errors.size(), asked.size()); i++) {
            boolean saysAhead = errors.get(i).equals("position_ahead");
            if (call.status() == 409 || saysAhead) {
                recording.count("positions ahead");
                recording.require(
                        Promise.FRESH,
                        saysAhead && asked.get(i).asLong() > known,
                        () -> call + " for " + asked + ", though " + known + " was known");
            }
        }
    }

    /** A page that was read during the faults must be the same stretch of what is read at the end. */
    private void judgePage(Exchange call) {
        JsonNode items = call.answer().required(call.is("log") ? "events" : "changes");
        if (items.isEmpty()) {
            Long next = (call.is("log") ? recording.log.navigableKeySet() : changed).higher(call.after());
            recording.count("empty pages");
            recording.require(
                    Promise.FRESH,
                    next == null || next > knownBefore(call.began()),
                    () -> call + " is empty after " + call.after() + ", before " + next);
        } else if (call.is("log")) {
            List<LogEntry> stretch = recording.log.tailMap(call.after(), false).values().stream()
                    .limit(items.size())
                    .toList();
            recording.require(
                    Promise.PREFIX,
                    Answers.list(items, Answers::logEntry).equals(stretch),
                    () -> call + ", not " + stretch);
        } else {
            var page = new ChangePage(call.after(), Answers.list(items, Answers::change));
            recording.history.add(page);
            long last = page.changes().getLast().position();
            recording.require(Promise.PREFIX, changed.contains(last), () -> "the feed has lost its change at " + last);
        }
    }
}
