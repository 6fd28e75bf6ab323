package io.idgraph.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.Writer;
import java.util.List;

/** What the shards still have of a tenant that is set aside. They may stand at different moments. */
public final class Remains {
    /** A shard, and the tenant's position when its records there last changed. */
    public record Shard(int shard, long position) {}

    private record Listing(List<Shard> shards) {}

    private final Tenant tenant;
    private final List<Shard> shards;

    Remains(Tenant tenant) {
        this.tenant = tenant;
        shards = tenant.call(Request.get("remains"), Listing.class).shards();
    }

    public List<Shard> shards() {
        return shards;
    }

    /** Writes the shard's blocks, retractions and links as JSON Lines of events, and returns their number. */
    public long transferTo(Shard shard, Writer out) throws IOException {
        return transferTo(shard, out, out);
    }

    /** The same with the links apart. Send those last, since an unlink acts whatever its time, and may detach an alias. */
    public long transferTo(Shard shard, Writer blocksAndRetractions, Writer links) throws IOException {
        Request first = Request.get("remains", Integer.toString(shard.shard()));
        long events = 0;
        for (Request next = first; next != null; ) {
            JsonNode page = tenant.call(next);
            if (page.path("position").asLong() != shard.position()) {
                throw new IOException("the records on shard " + shard.shard() + " have changed meanwhile; start again");
            }
            for (JsonNode event : page.path("events")) {
                Writer out = event.path("op").asText("link").equals("link") ? links : blocksAndRetractions;
                out.append(event.toString()).append('\n');
                events++;
            }
            next = page.hasNonNull("cursor")
                    ? first.with("cursor", page.get("cursor").asText())
                    : null;
        }
        return events;
    }
}
