package io.idgraph.testkit.clients;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.http.Api;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Several tenants exercised at once, and judged together. */
public final class Trial implements AutoCloseable {
    private final List<Exercise> exercises = new ArrayList<>();

    private Trial() {}

    public static Trial start(Api api, List<Subject> subjects, Exercise.Crowd crowd) throws IOException {
        if (crowd.collectors() > 0) {
            Bystanders.ensure(api);
        }
        var trial = new Trial();
        try {
            for (Subject subject : subjects) {
                trial.exercises.add(Exercise.start(api, subject, crowd));
            }
        } catch (IOException e) {
            trial.stop();
            throw e;
        }
        return trial;
    }

    public List<Exercise> exercises() {
        return List.copyOf(exercises);
    }

    public boolean hasFailed() {
        return exercises.stream().anyMatch(Exercise::hasFailed);
    }

    public void stop() {
        exercises.forEach(Exercise::stop);
    }

    /** Waits until each tenant has had its events or was stopped, and gives the verdicts by tenant. */
    public Map<String, Verdict> finish() throws IOException {
        var verdicts = new ConcurrentSkipListMap<String, Verdict>();
        Workers.forEach(
                exercises,
                exercises.size(),
                exercise -> verdicts.put(exercise.subject().tenant(), exercise.finish()));
        return verdicts;
    }

    /** Writes each tenant's log, calls and changes as text, one to a line, for finding out what went wrong. */
    public void saveHistories(Path directory) throws IOException {
        Files.createDirectories(directory);
        for (Exercise exercise : exercises) {
            History history = exercise.history();
            try (Writer out =
                    Files.newBufferedWriter(directory.resolve(exercise.subject().tenant() + ".history"))) {
                for (List<?> part : List.of(history.log(), history.writes(), history.reads(), history.changePages())) {
                    for (Object line : part) {
                        out.write(line + "\n");
                    }
                }
            }
        }
    }

    @Override
    public void close() {
        stop();
    }
}
