package io.idgraph.client;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A tenant as a {@link Reversal} calls it. Its reads are of the latest state, whatever the client's consistency is. */
record RevertedTenant(Tenant tenant) implements Reversal.Graph {
    private record Link(List<String> pair) {}

    private record Listed(List<Link> links, boolean truncated) {}

    private record Held(List<String> pair, boolean wasLinked) {}

    private record HeldPage(List<Held> held, @Nullable String cursor) {}

    private static final int HELD_PER_PAGE = 1_000;

    @Override
    public List<LogEntry> page(long after, int limit) {
        return tenant.effectiveLog(after, limit);
    }

    @Override
    public List<LogEntry> wholeLog(long after, int limit) {
        return tenant.log(after, limit);
    }

    @Override
    public long position() {
        return tenant.info().position();
    }

    @Override
    public List<Result> send(List<Event> events) {
        return tenant.send(events);
    }

    @Override
    public Optional<List<Result>> sendWhole(List<Event> events) {
        return tenant.sendWhole(events);
    }

    @Override
    public List<Optional<String>> profileIds(List<String> identifiers) {
        Request request = Request.of("POST", "resolve").withJson(new Tenant.Wanted(identifiers, false, null));
        try {
            return tenant.call(request, Tenant.Resolved.class).profiles().stream()
                    .map(profile -> Optional.ofNullable(profile).map(Profile::profileId))
                    .toList();
        } catch (IdgraphException e) {
            int half = identifiers.size() / 2;
            if (!e.exceedsWholeQuota() || half == 0) {
                throw e;
            }
            return Stream.of(identifiers.subList(0, half), identifiers.subList(half, identifiers.size()))
                    .flatMap(part -> profileIds(part).stream())
                    .toList();
        }
    }

    @Override
    public Reversal.Links links(String identifier) {
        try {
            Listed listed = tenant.call(Request.get("links").with("identifier", identifier), Listed.class);
            return new Reversal.Links(listed.links().stream().map(Link::pair).toList(), listed.truncated());
        } catch (IdgraphException e) {
            if (e.code().equals("unknown_identifier")) {
                return new Reversal.Links(List.of(), false);
            }
            throw e;
        }
    }

    @Override
    public Stream<List<List<String>>> claims() {
        return Stream.iterate(
                        heldFrom(null),
                        Objects::nonNull,
                        page -> page.cursor() == null ? null : heldFrom(page.cursor()))
                .map(page -> page.held().stream()
                        .filter(held -> !held.wasLinked())
                        .map(Held::pair)
                        .toList());
    }

    private HeldPage heldFrom(@Nullable String cursor) {
        Request request = Request.get("held")
                .with("details", true)
                .with("limit", HELD_PER_PAGE)
                .with("cursor", cursor);
        return tenant.call(request, HeldPage.class);
    }
}
