package io.idgraph.client;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A tenant as a {@link Reversal} calls it. Its reads are of the latest state, whatever the client's consistency is. */
record RevertedTenant(Tenant tenant) implements Reversal.Graph {
    private record Link(List<String> pair) {}

    private record Listed(List<Link> links, boolean truncated) {}

    @Override
    public List<LogEntry> page(long after, int limit) {
        return tenant.effectiveLog(after, limit);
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
}
