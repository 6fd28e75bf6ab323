package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Futures;
import io.idgraph.server.intake.Remark;
import io.idgraph.server.intake.Submission;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What every call that takes events does around the write itself: parsing, counting, and noting refusals. */
final class EventIntake {
    static final int BODY_BYTES_MAX = 8 << 20;

    private final IdentityService service;
    private final Metrics metrics;
    private final NodeHealth health;
    private final WriteAdmission admission;
    private final AuditTrail audit;
    private final IntSupplier level;

    /** These bodies hold the door's credit, which bounds their wait. */
    private final LongParses longParses = new LongParses(Long.MAX_VALUE);

    EventIntake(
            IdentityService service,
            Metrics metrics,
            NodeHealth health,
            WriteAdmission admission,
            AuditTrail audit,
            IntSupplier level) {
        this.audit = audit;
        this.level = level;
        this.admission = admission;
        this.health = health;
        this.service = service;
        this.metrics = metrics;
    }

    int level() {
        return level.getAsInt();
    }

    AuditTrail audit() {
        return audit;
    }

    WriteAdmission admission() {
        return admission;
    }

    ReceiptTime receiptTime() {
        OptionalLong sure = health.sureMillis();
        return new ReceiptTime(sure.orElseGet(health::roughMillis), sure.isPresent());
    }

    /** "native" or "segment". */
    static String formatOf(Call call) {
        String format = Objects.requireNonNullElse(call.text("format"), "native");
        JsonBody.require(format.equals("native") || format.equals("segment"), "format must be native or segment");
        return format;
    }

    static Origin originOf(Call call, long receivedAt) {
        return Objects.requireNonNull(call.caller()).at(receivedAt);
    }

    /** Such a key sends only links, and is told little of what became of them. */
    static boolean hasWriteKey(Call call) {
        KeyScope scope = Objects.requireNonNull(call.caller()).scope();
        return scope == KeyScope.WRITE || scope == KeyScope.ENRICH;
    }

    /** Completes on the request's thread. Long bodies of one account take turns with those of others. */
    <T> CompletableFuture<T> parse(Call call, int bodyBytes, Supplier<T> parser) {
        return longParses.parse(call, bodyBytes, parser);
    }

    /** The outcomes are null if every event was refused. */
    EventResults.Part saved(
            Call call, TenantEntry tenant, Submission sent, @Nullable Outcomes outcomes, String source, long now) {
        Submission submission =
                outcomes == null ? sent : sent.after(outcomes, IntUnaryOperator.identity(), !hasWriteKey(call));
        if (outcomes != null) {
            metrics.saved(outcomes);
        }
        if (!submission.remarks().isEmpty()) {
            remarked(call, tenant, submission.remarks(), source, now);
        }
        return new EventResults.Part(submission, outcomes);
    }

    /** Counts a tenant's remarks, and notes them in its list. */
    void remarked(Call call, TenantEntry tenant, List<Remark> remarks, String source, long now) {
        metrics.remarked(remarks);
        List<Refusal> notes = RefusalNotes.of(remarks, source, now);
        if (!notes.isEmpty()) {
            Futures.detach(call.tellLoop(() -> notes.forEach(note -> service.noteRefusal(tenant, note))));
        }
    }

    void countHandedBack(int events) {
        metrics.handedBack(events);
    }

    /** For many tenants' outcomes, and the remarks that belong in no tenant's list. */
    void count(Outcomes outcomes, List<Remark> remarks) {
        metrics.saved(outcomes);
        metrics.remarked(remarks);
    }

    /** For events that are all refused, and have no tenant in whose list to be noted. */
    EventResults.Part refused(Submission submission) {
        metrics.remarked(submission.remarks());
        return new EventResults.Part(submission, null);
    }
}
