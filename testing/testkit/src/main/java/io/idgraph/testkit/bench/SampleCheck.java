package io.idgraph.testkit.bench;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.history.Result;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Status;
import io.idgraph.testkit.traffic.Batch;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A check for runs too large for the model, which needs no knowledge of other drivers. Every event must
 * get a position. A sample of links is read back at once and again at the end: their identifiers must
 * be together, and with nobody from another household.
 */
public final class SampleCheck implements AnswerCheck {
    private static final int EVENTS_BETWEEN_SAMPLES = 20_000;
    private static final int LINKS_PER_SAMPLE = 20;
    private static final int SAMPLES_KEPT = 1000;
    private static final int FINAL_READERS = 8;

    private record Sample(Tenant tenant, long position, List<List<String>> links) {}

    private final Api api;
    private final Map<String, Tenant> truth;
    private final Violations violations;
    private final AtomicLong events = new AtomicLong();
    private final AtomicLong linksChecked = new AtomicLong();
    private final List<Sample> kept = new ArrayList<>();
    private long samples;

    public SampleCheck(Api api, Map<String, Tenant> truth, Violations violations) {
        this.api = api;
        this.truth = truth;
        this.violations = violations;
    }

    @Override
    public void acknowledged(Batch batch, Supplier<Batch> again, Span span, Response response) throws IOException {
        if (response.count("\"position\"") != batch.eventCount()) {
            violations.add(Promise.EXPLICIT, "not all of " + batch.eventCount() + " events were saved: " + response);
            return;
        }
        if (events.getAndAdd(batch.eventCount()) % EVENTS_BETWEEN_SAMPLES >= batch.eventCount()) {
            return;
        }
        Sample sample = draw(batch, Answers.results(response));
        if (sample.links().isEmpty()) {
            return;
        }
        verify(sample);
        keep(sample);
    }

    @Override
    public void finish(Map<String, Object> report) throws IOException {
        Workers.forEach(kept, FINAL_READERS, this::verify);
        if (linksChecked.get() == 0) {
            violations.add(Promise.ENOUGH_TRAFFIC, "too few events to take a sample");
        }
        report.put("links_read_back", linksChecked.get());
    }

    private Sample draw(Batch batch, List<Result> results) {
        Tenant tenant = Objects.requireNonNull(truth.get(batch.tenant()));
        List<Event> sent = Answers.events(batch.events());
        var links = new ArrayList<List<String>>();
        for (int i = 0; i < sent.size() && links.size() < LINKS_PER_SAMPLE; i++) {
            Event event = sent.get(i);
            boolean linked = event.op() == Op.LINK && results.get(i).outcome().status() == Status.APPLIED;
            if (linked && event.identifiers().stream().noneMatch(tenant::isEverRetracted)) {
                links.add(event.identifiers());
            }
        }
        return new Sample(tenant, results.getLast().position(), links);
    }

    /** Reservoir sampling: every sample is equally likely to be read again at the end. */
    private synchronized void keep(Sample sample) {
        long slot = ThreadLocalRandom.current().nextLong(++samples);
        if (kept.size() < SAMPLES_KEPT) {
            kept.add(sample);
        } else if (slot < SAMPLES_KEPT) {
            kept.set((int) slot, sample);
        }
    }

    private void verify(Sample sample) throws IOException {
        List<String> firsts = sample.links().stream().map(List::getFirst).toList();
        var read = Answers.resolvedAll(
                firsts, api.require(Request.resolveAll(sample.tenant().name(), firsts, true, Read.LATEST)));
        if (read.asOf() < sample.position()) {
            violations.add(Promise.FRESH, "a read at " + read.asOf() + " followed a write at " + sample.position());
        }
        for (int i = 0; i < firsts.size(); i++) {
            ProfileView profile = read.answer().profiles().get(i);
            List<String> members = profile == null ? List.of() : Objects.requireNonNull(profile.members());
            if (!members.containsAll(sample.links().get(i))) {
                violations.add(
                        Promise.SAVED, sample.links().get(i) + " were linked, yet the first resolves to " + profile);
            } else if (sample.tenant().householdsAmong(members) > 1) {
                violations.add(Promise.PREFIX, profile + " mixes people whom no event linked");
            }
        }
        linksChecked.addAndGet(firsts.size());
    }
}
