package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** All that a tenant keeps on one person. */
record SubjectCalls(Tenants tenants, IntSupplier level) {
    /** The retractions are null while nodes of 0.5.0 may have to answer. */
    record Kept(Subject subject, @Nullable RetractionPage retracted) {}

    List<Route> routes() {
        return List.of(Route.get(Route.TENANT + "/subject", Access.READ, tenants.withSpelling(this::subject)));
    }

    private CompletableFuture<Response> subject(Call call, Tenant spelling) {
        Identifier asked = spelling.identifier(call, "identifier");
        long atLeast = call.atLeast();
        ReadFloors floors = tenants.floors().of(call);
        return tenants.onLoop(
                        call,
                        (service, tenant) -> floors.read(
                                        tenant,
                                        atLeast,
                                        least -> service.read(tenant, Query.subject(asked), least),
                                        Subject::asOf)
                                .thenCompose(found -> withRetractions(service, tenant, asked, found)))
                .thenApply(SubjectCalls::answer);
    }

    private CompletableFuture<Kept> withRetractions(
            IdentityService service, TenantEntry tenant, Identifier asked, Subject found) {
        if (level.getAsInt() < Levels.SECOND) {
            return CompletableFuture.completedFuture(new Kept(found, null));
        }
        ProfileView profile = found.profile();
        List<Identifier> members = profile == null ? null : profile.members();
        return service.retractions(tenant, members == null ? List.of(asked) : members, found.asOf())
                .thenApply(retracted -> new Kept(found, retracted));
    }

    static Response answer(Kept kept) {
        Subject found = kept.subject();
        RetractionPage retracted = kept.retracted();
        ProfileView profile = found.profile();
        if (profile == null
                && found.blocked().isEmpty()
                && (retracted == null
                        || (retracted.isLast() && retracted.pairs().isEmpty()))) {
            return LookupResults.unknownIdentifier(found.asOf());
        }
        return Response.json((profile == null ? 0 : profile.heldBytes()) + JsonParts.linkBytes(found.links()), json -> {
            if (profile == null) {
                json.writeNumberField("as_of", found.asOf());
            } else {
                JsonParts.profile(json, profile, found.asOf());
            }
            JsonParts.links(json, found.links());
            JsonParts.holds(json, found.held(), null, true);
            if (retracted != null) {
                write(json, retracted);
            }
            JsonParts.texts(json, "blocked", found.blocked());
            json.writeBooleanField("truncated", found.truncated() || (retracted != null && !retracted.isLast()));
        });
    }

    private static void write(JsonGenerator json, RetractionPage retracted) throws IOException {
        JsonParts.objects(json, "retracted", retracted.pairs(), pair -> JsonParts.texts(json, "pair", pair));
    }
}
