package io.idgraph.testkit.bench;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Span;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Profile;
import io.idgraph.testkit.traffic.Accuracy;
import io.idgraph.testkit.traffic.Batch;
import io.idgraph.testkit.traffic.Tenant;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Holds every status and every lookup against the model. It must be the only client of tenants that start empty. */
final class ExactCheck implements AnswerCheck {
    /** Each tenant being replayed has its whole model in memory. */
    private static final int TENANTS_AT_ONCE = 6;

    private final Map<String, TenantRecord> records = new ConcurrentHashMap<>();
    private final Plan plan;

    ExactCheck(Api api, Plan plan, Violations violations) throws IOException {
        this.plan = plan;
        for (String tenant : plan.tenants()) {
            var counts = Answers.counts(api.require(Request.tenant(tenant)));
            if (counts.answer().identifiers() > 0) {
                throw new IOException("the exact check needs empty tenants, and " + tenant + " is not; use another"
                        + " --tenant-prefix, or --check sample");
            }
            records.put(tenant, new TenantRecord(api, tenant, plan.policy(), counts.asOf(), violations));
        }
    }

    @Override
    public void acknowledged(Batch batch, Supplier<Batch> again, Span span, Response response) {
        Objects.requireNonNull(records.get(batch.tenant())).acknowledged(batch, again, span, response);
    }

    @Override
    public void lookedUp(Lookup lookup, Span span, Response response) {
        Objects.requireNonNull(records.get(lookup.tenant())).lookedUp(lookup, span, response);
    }

    @Override
    public void finish(Map<String, Object> report) throws IOException {
        var total = new AtomicReference<>(Accuracy.NONE);
        Workers.forEach(plan.tenants(), TENANTS_AT_ONCE, name -> {
            Model model = Objects.requireNonNull(records.remove(name)).verify();
            Tenant truth = plan.truth().get(name);
            if (truth == null) {
                return;
            }
            List<List<String>> profiles =
                    model.profiles().stream().map(Profile::members).toList();
            total.accumulateAndGet(Accuracy.of(truth, profiles), Accuracy::plus);
        });
        Accuracy accuracy = Objects.requireNonNull(total.get());
        if (accuracy.people() == 0) {
            return;
        }
        report.put("wrongly_merged_percent", Figures.round(accuracy.wronglyMergedPercent()));
        report.put("split_percent", Figures.round(accuracy.splitPercent()));
    }
}
