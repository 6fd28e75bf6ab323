package io.idgraph.testkit.clients;

import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.LiveTraffic;
import io.idgraph.testkit.traffic.Population;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Generated shoppers under the default policy: their backfill, then live traffic without end. */
public final class ShopperScript implements Script, Script.Part {
    private final Backfill backfill;
    private final LiveTraffic live;
    private final AtomicLong nextBatch = new AtomicLong();
    private final AtomicLong nextProbe = new AtomicLong();

    public ShopperScript(long seed, int people, int batchSize) {
        var population = new Population(seed, "", 1, people);
        this.backfill = new Backfill(population, batchSize);
        this.live = new LiveTraffic(population, batchSize, 0, 0);
    }

    @Override
    public List<Policy> policies() {
        return List.of(Policy.DEFAULT);
    }

    @Override
    public Part partOf(int client) {
        return this;
    }

    @Override
    public List<Event> events(long position) {
        long number = nextBatch.getAndIncrement();
        var batch = number < backfill.size() ? backfill.batch(number) : live.batch(number - backfill.size());
        return batch.eventCount() == 0 ? events(position) : Answers.events(batch.events());
    }

    @Override
    public String identifier() {
        return live.probe(nextProbe.getAndIncrement()).identifier();
    }
}
