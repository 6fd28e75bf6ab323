package io.idgraph.backup.schedule;

import io.idgraph.cluster.api.JobProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The tally of one {@code backup now} or {@code backup verify}. */
final class Job {
    private static final int FAILURES_KEPT = 100;

    final CompletableFuture<Job> ended = new CompletableFuture<>();
    private final List<JobProgress.Result> results = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private int tenants;
    private int finished;

    void expect(int moreTenants) {
        tenants += moreTenants;
    }

    void finished(String tenant, long position) {
        finished++;
        results.add(new JobProgress.Result(tenant, position));
    }

    void skipped() {
        finished++;
    }

    void failed(String tenant, String cause) {
        skipped();
        fail(tenant + ": " + cause);
    }

    void fail(String cause) {
        if (failures.size() < FAILURES_KEPT) {
            failures.add(cause);
        }
    }

    JobProgress progress() {
        List<JobProgress.Result> shown = ended.isDone()
                ? results.stream()
                        .sorted(Comparator.comparing(JobProgress.Result::tenant))
                        .toList()
                : List.of();
        return new JobProgress(ended.isDone(), tenants, finished, shown, List.copyOf(failures));
    }
}
