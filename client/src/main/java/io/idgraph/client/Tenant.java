package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One tenant's graph. Thread-safe. Every method that makes a call may throw {@link IdgraphException}. */
public final class Tenant {
    private static final int NAME_LENGTH_MAX = 63;

    static final String NAME_RULE = "a tenant's name matches [a-z0-9][a-z0-9_-]{0,62}";

    record Wanted(
            List<String> identifiers,
            boolean members,
            @Nullable List<String> types,
            @Nullable Integer limit,
            @Nullable String pick,
            @Nullable Long atLeast) {
        Wanted(List<String> identifiers, boolean members, @Nullable Long atLeast) {
            this(identifiers, members, null, null, null, atLeast);
        }

        static Request of(List<String> identifiers, Members members, @Nullable String pick, @Nullable Long atLeast) {
            return Request.of("POST", "resolve")
                    .withJson(new Wanted(
                            identifiers, members.members(), members.types(), members.limit(), pick, atLeast));
        }
    }

    record Resolved(long asOf, List<@Nullable Profile> profiles) {}

    private record LogPage(List<LogEntry> events) {}

    /** A quota as it is now, and the nodes that have not confirmed it, which may still go by the old one. */
    public record QuotaSet(Quota quota, List<String> unconfirmedNodes) {
        /** A node before release 0.6.0 names none. */
        public QuotaSet(Quota quota, @Nullable List<String> unconfirmedNodes) {
            this.quota = quota;
            this.unconfirmedNodes = Objects.requireNonNullElse(unconfirmedNodes, List.of());
        }
    }

    private record Explanation(List<String> path) {}

    private final Caller caller;
    private final String name;
    private final Request path;
    private final Lookups lookups;
    private final Session session;
    private final @Nullable String id;

    /** Pins it for a key that may only write, and so cannot read the ID. */
    private final @Nullable Long lastDeletion;

    Tenant(Caller caller, Lookups lookups, String name, Consistency consistency) {
        this(caller, lookups, name, new Session(consistency), null, null);
    }

    private Tenant(
            Caller caller,
            Lookups lookups,
            String name,
            Session session,
            @Nullable String id,
            @Nullable Long lastDeletion) {
        if (!isName(name)) {
            throw new IllegalArgumentException(NAME_RULE);
        }
        this.caller = caller;
        this.lookups = lookups;
        this.name = name;
        this.path = Request.get("v1", "tenants", name);
        this.session = session;
        this.id = id;
        this.lastDeletion = lastDeletion;
    }

    /**
     * The tenant that has the name now. Once it is deleted, every call gets 410, even if another has the name. Its
     * lookups share no requests. It has no effect behind a proxy that lets only events through.
     */
    public Tenant pinned() {
        try {
            return new Tenant(caller, lookups, name, session, currentId(failure -> false), null);
        } catch (IdgraphException e) {
            if (!e.barsTheCall()) {
                throw e;
            }
            return lastDeletion != null
                    ? this
                    : new Tenant(caller, lookups, name, session, null, caller.lastDeletion(way()));
        }
    }

    /** Whether a tenant can have this name. */
    public static boolean isName(String name) {
        // A writer asks for each event, and a regular expression would be a tenth of its cost.
        boolean isValid = !name.isEmpty() && name.length() <= NAME_LENGTH_MAX;
        for (int i = 0; isValid && i < name.length(); i++) {
            char c = name.charAt(i);
            isValid = (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || (i > 0 && (c == '_' || c == '-'));
        }
        return isValid;
    }

    /** Creates the tenant if it is new, and sets the policy fields given, by their names in the API. */
    public TenantInfo put(Map<String, ?> policy) {
        return call(Request.of("PUT").withJson(policy), TenantInfo.class);
    }

    /**
     * Removes identifiers of a type from now on, once no link has named them for this many days.
     *
     * @param undatedToo whether those without a usable time may go. If there are any and they may not, this is a 409
     */
    public TenantInfo expireAfter(String type, int days, boolean undatedToo) {
        Request request = Request.of("PUT").withJson(Map.of("expire_after_days", Map.of(type, days)));
        return call(request.with("undated", undatedToo ? "expire" : null), TenantInfo.class);
    }

    /** Ends a type's expiry. Its horizon stays. */
    public TenantInfo stopExpiring(String type) {
        return put(Map.of("expire_after_days", Collections.singletonMap(type, null)));
    }

    /** Ends the tenant for good, with its keys and its backups. It needs the cluster's admin key, and the tenant's name again. */
    public Deleted delete(String confirmedName) {
        return call(Request.of("DELETE").with("confirm", confirmedName), Deleted.class);
    }

    /** Replaces all three limits. It needs the cluster's admin key. */
    public Quota setQuota(Quota quota) {
        return changeQuota(quota).quota();
    }

    /** The same, and it tells which nodes have not confirmed the change. */
    public QuotaSet changeQuota(Quota quota) {
        return call(Request.of("PUT", "quota").withJson(quota), QuotaSet.class);
    }

    public Keys keys() {
        return new Keys(this::call);
    }

    public TenantInfo info() {
        return call(Request.get(), TenantInfo.class);
    }

    /** Counts the whole tenant, with all that was saved before the call. It needs level 3. */
    public Stats stats() {
        // With a fixed position, a retry takes up the count that has outlasted an attempt.
        return call(Request.get("stats").with("at_least", info().position()), Stats.class);
    }

    /** Saves the events in order and waits for their results, one for each. */
    public List<Result> send(List<Event> events) {
        return send(EventFormat.NATIVE.request(), events);
    }

    /**
     * The same, with the profile of each saved link's strongest identifier, just after its position. {@link
     * Result#profileOf} names that identifier. The ID is null if that is erased or has passed to another person since the link's
     * time, or if the quota of lookups is used up. It needs an {@code enrich} or admin key.
     */
    public List<Result> sendWithProfiles(List<Event> events) {
        return send(EventFormat.NATIVE.request(true), events);
    }

    /** See {@link BatchSender#sendWhole}. */
    Optional<List<Result>> sendWhole(List<Event> events) {
        Optional<List<Result>> results = sender(EventFormat.NATIVE.request())
                .sendWhole(events.stream().map(Json::write).toList());
        results.ifPresent(all -> all.forEach(result -> observe(result.position())));
        return results;
    }

    private List<Result> send(Request request, List<Event> events) {
        List<Result> results =
                sender(request).send(events.stream().map(Json::write).toList());
        results.forEach(result -> observe(result.asOf()));
        return results;
    }

    /** Opens a writer for a stream of events. Events of one writer are saved in the order they were added. */
    public EventWriter writer() {
        return writer(EventFormat.NATIVE, EventWriter.DEFAULT_BUFFER_BYTES);
    }

    /** Opens a writer that holds at most this many bytes of unacknowledged events. */
    public EventWriter writer(EventFormat format, int bufferBytes) {
        return writer(format, false, bufferBytes);
    }

    /**
     * Opens a writer whose results have profile IDs, as those of {@link #sendWithProfiles} do. A lookup that fails is repeated,
     * so a saved link's ID is null only if there is no such profile.
     */
    public EventWriter writerWithProfiles() {
        return writerWithProfiles(EventFormat.NATIVE, EventWriter.DEFAULT_BUFFER_BYTES);
    }

    public EventWriter writerWithProfiles(EventFormat format, int bufferBytes) {
        return writer(format, true, bufferBytes);
    }

    private EventWriter writer(EventFormat format, boolean withProfiles, int bufferBytes) {
        // The writer does the waiting: only a smaller batch may ever pass a quota, and overload has no deadline.
        Predicate<IdgraphException> handsBack = failure -> failure.isOverQuota() || failure.isOverloaded();
        Function<Attempts, BatchSender> sender = attempts -> new BatchSender(
                body -> caller.call(
                        routed(format.request(withProfiles).withBody(body), Http.WHOLE), attempts, handsBack),
                handsBack);
        return new EventWriter(name, session, sender, caller.policy(), withProfiles ? format : null, bufferBytes);
    }

    /** The identifier's profile, without its members. Empty if the identifier is unknown. */
    public Optional<Profile> resolve(String identifier) {
        return resolve(identifier, LookupOptions.DEFAULT);
    }

    public Optional<Profile> resolve(String identifier, LookupOptions options) {
        CompletableFuture<Optional<Profile>> answer = resolveAsync(identifier, options);
        try {
            return answer.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IdgraphException failure
                    ? failure.again()
                    : new IllegalStateException(e.getCause());
        } catch (InterruptedException e) {
            answer.cancel(false);
            throw IdgraphException.interrupted(e);
        }
    }

    /** The same without waiting. The future completes on one of the client's threads, so its callbacks must not block. */
    public CompletableFuture<Optional<Profile>> resolveAsync(String identifier, LookupOptions options) {
        return identifier.length() > Lookups.SHARED_LENGTH_MAX
                ? CompletableFuture.completedFuture(Optional.empty())
                : id == null
                        ? Lookup.start(lookups, name, session, identifier, options)
                        : lookups.alone(() -> resolve(identifier, Members.of(false), options));
    }

    /** The profiles of up to 1,000 identifiers, all read at one position. */
    public List<Optional<Profile>> resolveAll(List<String> identifiers, boolean members) {
        return resolveAll(identifiers, members, LookupOptions.DEFAULT);
    }

    public List<Optional<Profile>> resolveAll(List<String> identifiers, boolean members, LookupOptions options) {
        return resolveAll(identifiers, Members.of(members), options);
    }

    /** The identifier's profile with some of its members. */
    public Optional<Profile> resolve(String identifier, Members members, LookupOptions options) {
        return resolveAll(List.of(identifier), members, options).get(0);
    }

    /** One profile for a visitor's identifiers: that of the strongest. */
    public Match resolveStrongest(List<String> identifiers, Members members, LookupOptions options) {
        return read(
                options, atLeast -> Wanted.of(identifiers, members, "strongest", atLeast), Match.class, Match::asOf);
    }

    public List<Optional<Profile>> resolveAll(List<String> identifiers, Members members, LookupOptions options) {
        Resolved answer = read(
                options, atLeast -> Wanted.of(identifiers, members, null, atLeast), Resolved.class, Resolved::asOf);
        return answer.profiles().stream().map(Optional::<Profile>ofNullable).toList();
    }

    /** The profile with this ID, or the one it was merged into. An ID never issued is a 404, and one that has ended a 410. */
    public Profile profile(String id, boolean members) {
        return profile(id, members, LookupOptions.DEFAULT);
    }

    public Profile profile(String id, boolean members, LookupOptions options) {
        return profile(id, Members.of(members), options);
    }

    public Profile profile(String id, Members members, LookupOptions options) {
        Request request = members.addTo(Request.get("profiles", id));
        return read(options, atLeast -> request.with("at_least", atLeast), Profile.class, Profile::asOf);
    }

    /** A shortest chain of links from one identifier to the other. Empty if they are in different profiles. */
    public List<String> explain(String from, String to) {
        return call(Request.get("explain").with("from", from).with("to", to), Explanation.class)
                .path();
    }

    /** The retracted pairs of up to 1,000 identifiers. It searches all of the tenant's, so name many at once. */
    public List<Subject.Retraction> retractions(List<String> identifiers) {
        record Page(
                List<Subject.Retraction> retracted,
                @Nullable String cursor) {}
        Request first = Request.of("POST", "retractions").withJson(Map.of("identifiers", identifiers));
        List<Subject.Retraction> all = new ArrayList<>();
        String cursor = null;
        do {
            Page page = call(first.with("cursor", cursor), Page.class);
            all.addAll(page.retracted);
            cursor = page.cursor;
        } while (cursor != null);
        return all;
    }

    /** Answers an access request. Empty if nothing is kept on the identifier. {@link Event#erase} answers one for erasure. */
    public Optional<Subject> subject(String identifier) {
        try {
            return Optional.of(call(Request.get("subject").with("identifier", identifier), Subject.class));
        } catch (IdgraphException e) {
            if (e.code().equals("unknown_identifier")) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** The next changes after a position. If there are none, waits for some as {@link Request#waiting} says. */
    public List<Change> changes(long after, Duration wait) {
        return call(Request.get("changes").with("after", after).waiting(wait), ChangePage.class)
                .changes();
    }

    /**
     * The same, after the cursor of an export or of the last page. Unlike a position, a cursor always gets 410 if the
     * tenant has gone back from what the caller has read.
     */
    public ChangePage changes(String cursor, Duration wait) {
        return call(Request.get("changes").with("cursor", cursor).waiting(wait), ChangePage.class);
    }

    /** Makes a call of {@code changes} or {@code log}, whose entries are in this field, and leaves {@link #position} as it is. */
    public PageOfLines pageOfLines(Request request, String field) {
        return PageOfLines.of(exchange(request, Http.WHOLE), field);
    }

    /** The next entries of the log after a position. Empty only at the end. */
    public List<LogEntry> log(long after, int limit) {
        return log(Request.get("log"), after, limit);
    }

    /** The same without the entries that only raised marks. It is kept for longer. */
    public List<LogEntry> effectiveLog(long after, int limit) {
        return log(Request.get("log").with("effective", true), after, limit);
    }

    private List<LogEntry> log(Request request, long after, int limit) {
        return call(request.with("after", after).with("limit", limit), LogPage.class)
                .events();
    }

    /**
     * Finds the pairs that a range of the log newly held or linked. A range that is no longer kept whole is a 410, and one of
     * times is a 409 if anything shows that the cluster's clocks were wrong.
     */
    public Revert planRevert(LogRange range) {
        JsonNode shown = call(Request.get());
        TenantInfo info = Json.read(shown, TenantInfo.class);
        if (info.effectiveFrom() == 0) {
            throw new IdgraphException(503, "unavailable", "a shard with the tenant's older log does not answer", null);
        }
        Revert plan = Revert.plan(
                range,
                this::effectiveLog,
                info.effectiveFrom(),
                info.position(),
                shown.path("hashed_emails").asBoolean());
        if (range.byTime()) {
            caller.clusterTime()
                    .ifPresent(now -> ClockSigns.checkLead(now - System.currentTimeMillis(), plan.positions()));
            NodeTime.inDoubtUntilIn(caller.call(NodeTime.REQUEST))
                    .ifPresent(until -> ClockSigns.checkSteps(until, range, plan.positions()));
        }
        return plan;
    }

    /**
     * As {@link #carryOut}, with a result for each of the plan's unlinks.
     *
     * @throws IllegalStateException if it has done all but the profiles that are {@link Reversal#needingPause}
     */
    public List<Result> revert(Revert plan) {
        Reversal done = carryOut(plan);
        if (!done.needingPause().isEmpty()) {
            throw new IllegalStateException(done.needingPause().size()
                    + " profiles may still be wrongly merged, since each has too many pairs to judge anew in one request."
                    + " Pause the tenant's senders, and call carryOutWithSendersPaused");
        }
        return done.results();
    }

    /** Sends the plan's events, and has the pairs judged anew that linked only inside a wrong merge. It is safe to repeat. */
    public Reversal carryOut(Revert plan) {
        return Reversal.carryOut(plan, new RevertedTenant(this));
    }

    /** The same, and also for the profiles that are {@link Reversal#needingPause}. Nobody may send links until it returns. */
    public Reversal carryOutWithSendersPaused(Revert plan) {
        return Reversal.carryOutWithSendersPaused(plan, new RevertedTenant(this));
    }

    /** Streams every profile at one position, from which {@link #changes} can carry on. Close it after use. */
    public Export export() {
        Export export = new Export(exchange(Export.REQUEST, Http.STREAMED));
        observe(export.asOf());
        return export;
    }

    /**
     * Brings back a tenant that is set aside, and waits for that. It needs the cluster's admin key.
     *
     * @param discard whether to empty the tenant, in place of rebuilding it from its log
     */
    public TenantInfo recover(boolean discard) {
        return recover(discard, Map.of());
    }

    /** The same, with the fields of a policy, which count only if the tenant's own was lost with its home. */
    public TenantInfo recover(boolean discard, Map<String, ?> policyIfLost) {
        recover(new RecoverOptions(discard, false, false, policyIfLost));
        return info();
    }

    public Recovered recover(RecoverOptions options) {
        Request request = Request.of("POST", "recover").withJson(options.fields());
        JsonNode progress;
        do {
            progress = call(request);
        } while (!progress.path("done").asBoolean());
        return new Recovered(
                progress.path("log_end").asLong(),
                progress.path("kept_as").textValue(),
                progress.has("resend_erasures_from")
                        ? progress.get("resend_erasures_from").asLong()
                        : null);
    }

    /** The last resort for a tenant that is set aside and cannot be recovered. */
    public Remains remains() {
        return new Remains(this);
    }

    /** Makes any call of the API. Its path starts after the tenant's name. */
    public JsonNode call(Request request) {
        return call(request, JsonNode.class);
    }

    /** The same, with the answer as it came, in UTF-8. It does not raise {@link #position}. */
    public byte[] callUnparsed(Request request) {
        return decide(request);
    }

    /** The highest position this client has seen. Another client that observes it reads nothing older. */
    public long position() {
        return session.position();
    }

    /** Makes later lookups reflect at least this position. */
    public void observe(long seen) {
        session.observe(seen);
    }

    private BatchSender sender(Request request) {
        return new BatchSender(body -> exchange(request.withBody(body), Http.WHOLE));
    }

    private <T> T read(
            LookupOptions options, Function<@Nullable Long, Request> request, Class<T> type, ToLongFunction<T> asOf) {
        Deadline deadline = caller.policy().deadline(options.deadline());
        while (true) {
            Long atLeast = session.atLeast(options);
            try {
                T answer = Json.read(
                        caller.call(new RoutedCall<>(
                                way(), addressed(request.apply(atLeast)), Http.WHOLE, deadline, RoutedCall.NODE_WAIT)),
                        type);
                session.admitRead(asOf.applyAsLong(answer), atLeast);
                return answer;
            } catch (IdgraphException e) {
                if (e.asOf() != IdgraphException.NO_POSITION) {
                    session.admitRead(e.asOf(), atLeast);
                }
                if (!session.dropIfAhead(e, atLeast, options)) {
                    throw e;
                }
            }
        }
    }

    <T> T call(Request request, Class<T> type) {
        JsonNode answer = Json.read(decide(request), JsonNode.class);
        observe(highestPositionIn(answer));
        return Json.read(answer, type);
    }

    /** An answer names its own, or lists results, events or changes that each have one. */
    private static long highestPositionIn(JsonNode answer) {
        long highest =
                Math.max(answer.path("as_of").asLong(), answer.path("position").asLong());
        for (JsonNode field : answer) {
            for (JsonNode entry : field) {
                highest = Math.max(highest, entry.path("position").asLong());
                highest = Math.max(
                        highest, entry.has("profile_of") ? entry.path("version").asLong() : 0);
            }
        }
        return highest;
    }

    private <T> T exchange(Request request, Http.BodyReader<T> handler) {
        return caller.call(routed(request, handler));
    }

    private byte[] decide(Request request) {
        try {
            return caller.call(routed(request, Http.WHOLE).ofDecisions());
        } catch (IdgraphException e) {
            observe(e.asOf());
            throw e;
        }
    }

    private <T> RoutedCall<T> routed(Request request, Http.BodyReader<T> handler) {
        return new RoutedCall<>(
                way(), addressed(request), handler, caller.policy().deadline(null), null);
    }

    private Request addressed(Request request) {
        Request named = request.under(path);
        boolean needsId = id == null && named.administersByName() && !caller.numbersDeletions(way());
        return named.with("tenant_id", needsId ? idIfReadable() : id)
                .with("last_deletion", named.changesTenantsByName() ? lastDeletion : null);
    }

    /** A tenant that cannot be read can still be created or managed, and be deleted by a single attempt. */
    private @Nullable String idIfReadable() {
        Predicate<IdgraphException> mayBeTheTenants = failure ->
                failure.status() != IdgraphException.NO_ANSWER || failure.getCause() instanceof TimeoutException;
        try {
            return currentId(mayBeTheTenants);
        } catch (IdgraphException e) {
            if (mayBeTheTenants.test(e)) {
                return null;
            }
            throw e;
        }
    }

    private @Nullable String currentId(Predicate<IdgraphException> endsCall) {
        return Json.read(caller.call(routed(Request.get(), Http.WHOLE), new Attempts(), endsCall), JsonNode.class)
                .path("tenant_id")
                .textValue();
    }

    private Router.Way way() {
        return caller.router().toTenant(name);
    }
}
