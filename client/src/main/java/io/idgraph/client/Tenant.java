package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One tenant's graph. Thread-safe. Every method that makes a call may throw {@link IdgraphException}. */
public final class Tenant {
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9_-]{0,62}");

    private record Results(List<Result> results) {}

    private record Resolved(long asOf, List<@Nullable Profile> profiles) {}

    private record Explanation(long asOf, List<String> path) {}

    private record Changes(List<Change> changes) {}

    private final Caller caller;
    private final String name;
    private final Request path;
    private final Consistency consistency;
    private final AtomicLong position = new AtomicLong();

    Tenant(Caller caller, String name, Consistency consistency) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a tenant's name matches " + NAME);
        }
        this.caller = caller;
        this.name = name;
        this.path = pathOf(name);
        this.consistency = consistency;
    }

    static Request pathOf(String name) {
        return Request.get("v1", "tenants", name);
    }

    /** Creates the tenant if it is new, and sets the policy fields given, by their names in the API. */
    public TenantInfo put(Map<String, ?> policy) {
        return call(Request.of("PUT").withJson(policy), TenantInfo.class);
    }

    public Keys keys() {
        return new Keys(this::call);
    }

    public TenantInfo info() {
        return call(Request.get(), TenantInfo.class);
    }

    /** Saves the events in order and waits for their results, one for each. */
    public List<Result> send(List<Event> events) {
        return new BatchSender(this, EventFormat.NATIVE)
                .send(events.stream().map(Json::write).toList());
    }

    /** Opens a writer for a stream of events. Events of one writer are saved in the order they were added. */
    public EventWriter writer() {
        return writer(EventFormat.NATIVE, EventWriter.DEFAULT_BUFFER_BYTES);
    }

    /** Opens a writer that holds at most this many bytes of unacknowledged events. */
    public EventWriter writer(EventFormat format, int bufferBytes) {
        return EventWriter.start(new BatchSender(this, format), bufferBytes, "idgraph-writer-" + name);
    }

    /** The identifier's profile, without its members. Empty if the identifier is unknown. */
    public Optional<Profile> resolve(String identifier) {
        return resolveAll(List.of(identifier), false).get(0);
    }

    /** The profiles of up to 1,000 identifiers, all read at one position. */
    public List<Optional<Profile>> resolveAll(List<String> identifiers, boolean members) {
        Map<String, Object> body = new LinkedHashMap<>(Map.of("identifiers", identifiers, "members", members));
        Optional.ofNullable(atLeast()).ifPresent(least -> body.put("at_least", least));
        Resolved answer = call(Request.of("POST", "resolve").withJson(body), Resolved.class);
        observe(answer.asOf());
        return answer.profiles().stream().map(Optional::<Profile>ofNullable).toList();
    }

    /** The profile with this ID, or the one it was merged into. An ID never issued is a 404. */
    public Profile profile(String id, boolean members) {
        Request request = Request.get("profiles", id).with("members", members).with("at_least", atLeast());
        Profile profile = call(request, Profile.class);
        observe(profile.asOf());
        return profile;
    }

    /** A shortest chain of links from one identifier to the other. Empty if they are in different profiles. */
    public List<String> explain(String from, String to) {
        Explanation answer = call(Request.get("explain").with("from", from).with("to", to), Explanation.class);
        observe(answer.asOf());
        return answer.path();
    }

    /** The next changes after a position. If there are none, waits up to the given time for some. */
    public List<Change> changes(long after, Duration wait) {
        return call(Request.get("changes").with("after", after).waiting(wait), Changes.class)
                .changes();
    }

    /** Streams every profile at one position, from which {@link #changes} can carry on. Close it after use. */
    public Export export() {
        return new Export(caller.call(name, Request.get("export").under(path), Http.STREAMED));
    }

    /** Makes any call of the API. Its path starts after the tenant's name. */
    public JsonNode call(Request request) {
        return call(request, JsonNode.class);
    }

    /** The highest position this client has seen. Another client that observes it reads nothing older. */
    public long position() {
        return position.get();
    }

    /** Makes later lookups reflect at least this position. */
    public void observe(long seen) {
        position.accumulateAndGet(seen, Math::max);
    }

    List<Result> postEvents(Request request) {
        List<Result> results = call(request, Results.class).results();
        observe(results.stream().mapToLong(Result::position).max().orElse(0));
        return results;
    }

    private @Nullable Long atLeast() {
        return consistency == Consistency.SESSION ? position.get() : null;
    }

    private <T> T call(Request request, Class<T> type) {
        return Json.read(caller.call(name, request.under(path), Http.WHOLE), type);
    }
}
