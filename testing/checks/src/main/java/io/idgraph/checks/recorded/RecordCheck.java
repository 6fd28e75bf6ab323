package io.idgraph.checks.recorded;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.ChangePage;
import io.idgraph.testkit.history.Checker;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.history.Write;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.model.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Judges a file of JSON lines. The first has the run's {@code pauses}, {@code services} and {@code setbacks}. Each
 * history then has a line with its {@code tenant}, lines with one {@code exchange}, {@code log} entry or {@code change}
 * each, and one with {@code end}. A history that was lost has {@code kept_to}, and comes before those that replaced it.
 * A tally has no exchanges, but a line for each event that was {@code sent}.
 */
public final class RecordCheck {
    private static final int GIANT_MEMBERS = 1024;
    private static final Span NO_TIME = new Span(0, 0, 0);

    /** Each finding begins with its promise's name. */
    public record Report(List<String> findings, Map<String, Long> counts) {}

    private final Report report = new Report(new ArrayList<>(), new TreeMap<>());
    private final List<Loss> losses = new ArrayList<>();
    private final JsonNode run;

    private RecordCheck(JsonNode run) {
        this.run = run;
    }

    public static Report judge(Path file) throws IOException {
        try (Stream<String> text = Files.lines(file)) {
            Iterator<JsonNode> lines =
                    text.map(line -> Json.parse(line.getBytes(UTF_8))).iterator();
            var check = new RecordCheck(lines.next());
            while (lines.hasNext()) {
                check.judgeNext(lines);
            }
            return check.report;
        }
    }

    static String text(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private void judgeNext(Iterator<JsonNode> lines) {
        var recording = new Recording(lines.next(), report.counts);
        for (JsonNode line = lines.next(); !line.has("end"); line = lines.next()) {
            add(recording, line);
        }
        recording.history.addLog(List.copyOf(recording.log.values()));
        Violations ofChecker = recording.head.has("held") ? judgeCalls(recording) : Checker.audit(recording.history);
        Stream.of(recording.violations, ofChecker)
                .flatMap(violations -> violations.examples().stream())
                .forEach(example -> report.findings.add(example + " (" + recording.tenant() + ")"));
    }

    private static void add(Recording recording, JsonNode line) {
        if (line.has("exchange")) {
            recording.exchanges.add(Exchange.of(line.get("exchange")));
        } else if (line.has("log")) {
            LogEntry entry = Answers.logEntry(line.get("log"));
            recording.count("log entries");
            recording.require(
                    Promise.PREFIX, entry.position() > recording.end(), () -> "the log goes back at " + entry);
            recording.log.put(entry.position(), entry);
            if (entry.entry() instanceof Policy) {
                recording.policies.put(entry.position(), line.get("log"));
            }
        } else if (line.has("change")) {
            Change<String> change = Answers.change(line.get("change"));
            recording.count((change.moved().size() > GIANT_MEMBERS ? "giants " : "") + text(change.kind()));
            recording.changes.add(change);
        } else {
            recording.count("tallied events");
            recording.history.add(tallied(
                    Answers.event(line.required("sent")), line.required("fate").asLong()));
        }
    }

    /** @param fate its position, or 0 if it may have been saved, or -1 if it was turned away */
    private static Write tallied(Event event, long fate) {
        if (fate > 0) {
            return Write.answered(NO_TIME, List.of(event), List.of(new Result(fate, Outcome.of(Status.SAVED), true)));
        }
        return fate == 0 ? Write.unknown(NO_TIME, List.of(event)) : Write.overloaded(NO_TIME, List.of(event));
    }

    private Violations judgeCalls(Recording recording) {
        new Manners(run.required("pauses"), run.required("services")).judge(recording);
        new Policies(recording).judge();
        losses.stream().filter(loss -> loss.tenant().equals(recording.tenant())).forEach(loss -> loss.judge(recording));
        if (recording.head.has("kept_to")) {
            losses.add(Loss.of(recording, recording.head.get("kept_to").asLong()));
        }
        var positions = new Positions(recording, run.required("setbacks"));
        var writes = new Writes(recording);
        var reads = new Reads(recording);
        for (Exchange call : recording.exchanges) {
            positions.judge(call);
            if (call.is("events")) {
                writes.add(call);
            } else {
                call.position().ifPresent(asOf -> reads.add(call, asOf));
            }
        }
        var afterAll = new Span(0, Long.MAX_VALUE, Long.MAX_VALUE);
        var held = new Read.Held(Answers.held(recording.head));
        recording.require(
                Promise.EXPLICIT,
                held.pairs().size() == recording.head.path("held").size(),
                () -> "a held pair is listed twice");
        recording.history.add(new Read(afterAll, Read.LATEST, recording.end(), held));
        recording.history.add(new ChangePage(0, recording.changes));
        recording.history.markSettled();
        return Checker.check(recording.history, 0, 0).violations();
    }
}
