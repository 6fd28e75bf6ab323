package io.idgraph.testkit.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Traffic from JSON Lines in which each event also names its {@code tenant}, and a line with the op
 * {@code lookup} names an {@code identifier}. Each tenant's lines are gathered into full batches.
 */
public final class RecordedTraffic implements Traffic {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final List<Batch> batches;
    private final List<Probe> probes;

    private static final class OpenBatch {
        final ByteArrayOutputStream events = new ByteArrayOutputStream();
        final List<String> lookups = new ArrayList<>();
        int eventCount;

        Batch close(String tenant) {
            return new Batch(tenant, events.toByteArray(), eventCount, lookups);
        }
    }

    private RecordedTraffic(List<Batch> batches, List<Probe> probes) {
        this.batches = batches;
        this.probes = probes;
    }

    public static RecordedTraffic parse(List<String> lines, int batchSize) throws IOException {
        var batches = new ArrayList<Batch>();
        var probes = new ArrayList<Probe>();
        var open = new LinkedHashMap<String, OpenBatch>();
        for (String text : lines) {
            JsonNode parsed = JSON.readTree(text);
            if (!(parsed instanceof ObjectNode line) || !line.has("tenant")) {
                throw new IOException("every line must be a JSON object with a tenant");
            }
            String tenant = line.remove("tenant").asText();
            OpenBatch batch = open.computeIfAbsent(tenant, _ -> new OpenBatch());
            if (line.path("op").asText().equals("lookup")) {
                batch.lookups.add(line.path("identifier").asText());
                probes.add(new Probe(tenant, batch.lookups.getLast()));
                continue;
            }
            batch.events.writeBytes((line + "\n").getBytes(UTF_8));
            if (++batch.eventCount == batchSize) {
                batches.add(open.remove(tenant).close(tenant));
            }
        }
        open.forEach((tenant, batch) -> batches.add(batch.close(tenant)));
        return new RecordedTraffic(batches, probes);
    }

    public RecordedTraffic withTenantPrefix(String prefix) {
        return new RecordedTraffic(
                batches.stream()
                        .map(batch ->
                                new Batch(prefix + batch.tenant(), batch.events(), batch.eventCount(), batch.lookups()))
                        .toList(),
                probes.stream()
                        .map(probe -> new Probe(prefix + probe.tenant(), probe.identifier()))
                        .toList());
    }

    /** The tenant of each batch, in order. */
    public List<String> tenants() {
        return batches.stream().map(Batch::tenant).toList();
    }

    public boolean hasLookups() {
        return !probes.isEmpty();
    }

    @Override
    public long size() {
        return batches.size();
    }

    @Override
    public Batch batch(long number) {
        return batches.get((int) number);
    }

    @Override
    public Probe probe(long number) {
        return probes.get(Math.floorMod(Scramble.mix(number), probes.size()));
    }
}
