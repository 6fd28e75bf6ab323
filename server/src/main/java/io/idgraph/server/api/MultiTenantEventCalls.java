package io.idgraph.server.api;

import io.idgraph.cluster.flow.Door;
import io.idgraph.graph.policy.Policy;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.EventParser;
import io.idgraph.server.intake.TenantTable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes the events of many tenants in one call. Each tenant's are saved, or not, whatever becomes of the others'. */
final class MultiTenantEventCalls {

    private final Tenants tenants;
    private final EventIntake intake;
    private final ThreadLocal<TenantTable> tables;
    private final WriteAdmission admission;

    MultiTenantEventCalls(Tenants tenants, EventIntake intake) {
        this.tenants = tenants;
        this.intake = intake;
        admission = intake.admission();
        tables = ThreadLocal.withInitial(() -> new TenantTable(new KnownTenants(tenants)));
    }

    List<Route> routes() {
        return List.of(Route.post("/v1/events", Access.WRITE, this::events)
                .asQuick()
                .withBodyUpTo(EventIntake.BODY_BYTES_MAX));
    }

    private CompletableFuture<Response> events(Call call) {
        String source = EventIntake.formatOf(call);
        return admission.run(call, ticket -> parseAndSave(call, source, ticket));
    }

    private CompletableFuture<Response> parseAndSave(Call call, String source, Door.Ticket ticket) {
        ReceiptTime receipt = intake.receiptTime();
        RequestBody body = call.request().body();
        var parser = new EventParser(body.array(), body.length(), Policy.DEFAULT.spelling(), receipt.millis())
                .from(receipt.originOf(call))
                .atLevel(intake.level())
                .notingLeads(Enrichment.isAsked(call));
        return intake.parse(
                        call,
                        body.length(),
                        () -> parser.mixedEvents(
                                addresseesOf(call), source.equals("segment"), EventIntake.hasWriteKey(call)))
                .thenCompose(mixed -> {
                    body.replaceWith(mixed.bytes());
                    return new MultiTenantRequest(tenants, intake, call, source, receipt)
                            .save(mixed, ticket, call.timeoutMillis());
                });
    }

    /** On the thread that parses. */
    private EventParser.Addressees addresseesOf(Call call) {
        return new EventParser.Addressees(
                tables.get(), Objects.requireNonNull(call.caller()).tenant(), Api::isTenantName);
    }

    private record KnownTenants(Tenants tenants) implements TenantTable.Source {
        @Override
        public long version() {
            return tenants.service().tenantsVersion();
        }

        @Override
        public TenantTable.@Nullable Known known(String name) {
            Tenants.Tenant tenant = tenants.known(name);
            return tenant == null
                    ? null
                    : new TenantTable.Known(
                            tenant.entry(),
                            tenant.spellingCode(),
                            tenants.service().upgradesOf(tenant.entry()));
        }
    }
}
