package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.table.Keys;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All that a tenant keeps on one person, and the retracted pairs of many. */
record SubjectCalls(Tenants tenants) {
    record Kept(Subject subject, RetractionPage retracted) {}

    private static final int SEARCHES_MAX = 2;
    private static final int ENDS_MAX = 1_000;
    private static final int ENDS_BYTES_MAX = 1 << 20;

    List<Route> routes() {
        return List.of(
                Route.get(Route.TENANT + "/subject", Access.READ, tenants.withSpelling(this::subject)),
                Route.post(Route.TENANT + "/retractions", Access.READ, tenants.withSpelling(this::retractions))
                        .as(Route.Kind.READ)
                        .withBodyUpTo(ENDS_BYTES_MAX));
    }

    /** One walk of the pair table serves any number of people. */
    private CompletableFuture<Response> retractions(Call call, Tenant spelling) {
        JsonNode texts = JsonBody.read(call, List.of("identifiers")).path("identifiers");
        JsonBody.require(
                texts.isArray()
                        && texts.size() <= ENDS_MAX
                        && texts.valueStream().allMatch(JsonNode::isTextual),
                "identifiers must be an array of at most " + ENDS_MAX + " strings");
        Normaliser normaliser = spelling.normaliser();
        List<Identifier> ends = texts.valueStream()
                .map(text -> normaliser.parse(text.textValue()))
                .toList();
        long fromKey = call.number("cursor", 0, 0);
        JsonBody.require(fromKey < Keys.END, "cursor must be one that an earlier page gave");
        return tenants.onLoop(
                        call, (service, tenant) -> service.retractions(tenant, ends, fromKey, IdentityService.LATEST))
                .thenApply(page -> Response.json(json -> {
                    write(json, page);
                    json.writeStringField("cursor", page.isLast() ? null : Long.toString(page.nextKey()));
                }));
    }

    private CompletableFuture<Response> subject(Call call, Tenant spelling) {
        Identifier asked = spelling.identifier(call, "identifier");
        long atLeast = call.atLeast();
        MonotonicReads floors = tenants.floors().of(call);
        return tenants.onLoop(call, (service, tenant) -> {
                    LongFunction<CompletableFuture<Subject>> read = from -> floors.read(
                            tenant, from, least -> service.read(tenant, Query.subject(asked), least), Subject::asOf);
                    return read.apply(atLeast)
                            .thenCompose(found -> new Search(
                                            seen -> service.retractions(tenant, endsOf(seen, asked), 0, seen.asOf()),
                                            read)
                                    .after(found, SEARCHES_MAX));
                })
                .thenApply(SubjectCalls::answer);
    }

    /** The walk for retractions has no one position, so it is whole only if the person is the same before and after it. */
    record Search(
            Function<Subject, CompletableFuture<RetractionPage>> walk, LongFunction<CompletableFuture<Subject>> read) {
        CompletableFuture<Kept> after(Subject before, int searchesLeft) {
            return walk.apply(before)
                    .thenCompose(page -> read.apply(IdentityService.LATEST).thenCompose(now -> {
                        Set<Set<Identifier>> standing = pairsOf(now);
                        boolean hasChanged = versionOf(now) != versionOf(before) || !standing.equals(pairsOf(before));
                        if (hasChanged && page.isLast() && searchesLeft > 1) {
                            return after(now, searchesLeft - 1);
                        }
                        var retracted = page.pairs().stream()
                                .filter(pair -> !standing.contains(nameOf(pair)))
                                .toList();
                        return CompletableFuture.completedFuture(
                                new Kept(now, new RetractionPage(retracted, hasChanged ? 0 : page.nextKey())));
                    }));
        }

        private static long versionOf(Subject subject) {
            ProfileView profile = subject.profile();
            return profile != null ? profile.version() : 0;
        }

        private static Set<Set<Identifier>> pairsOf(Subject subject) {
            return Stream.concat(
                            subject.links().stream().map(link -> List.of(link.a(), link.b())),
                            subject.held().stream()
                                    .map(hold ->
                                            List.of(hold.pair().a(), hold.pair().b())))
                    .map(Search::nameOf)
                    .collect(Collectors.toSet());
        }

        private static Set<Identifier> nameOf(List<Identifier> pair) {
            return pair.stream().map(Identifier::canonical).collect(Collectors.toSet());
        }
    }

    private static List<Identifier> endsOf(Subject subject, Identifier asked) {
        ProfileView profile = subject.profile();
        List<Identifier> members = profile != null ? profile.members() : null;
        return members == null ? List.of(asked) : members;
    }

    static Response answer(Kept kept) {
        Subject found = kept.subject();
        RetractionPage retracted = kept.retracted();
        ProfileView profile = found.profile();
        if (profile == null
                && found.blocked().isEmpty()
                && retracted.isLast()
                && retracted.pairs().isEmpty()) {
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
            write(json, retracted);
            JsonParts.texts(json, "blocked", found.blocked());
            json.writeBooleanField("truncated", found.truncated() || !retracted.isLast());
        });
    }

    private static void write(JsonGenerator json, RetractionPage retracted) throws IOException {
        JsonParts.objects(json, "retracted", retracted.pairs(), pair -> JsonParts.texts(json, "pair", pair));
    }
}
