package io.idgraph.testkit.clients;

import java.util.ArrayList;
import java.util.List;

/** A new tenant to create and exercise, until its clients have had this many events acknowledged or are stopped. */
public record Subject(String tenant, int partitions, Script script, long events) {
    private static final int SPREAD_PARTITIONS = 4;

    /** Shoppers and a tiny world, each on one shard and spread over four. */
    public static List<Subject> usual(String prefix, long seed, Shoppers shoppers, long tinyEvents) {
        var subjects = new ArrayList<Subject>();
        for (int partitions : List.of(1, SPREAD_PARTITIONS)) {
            var script = new ShopperScript(seed, shoppers.people(), shoppers.batchSize());
            subjects.add(new Subject(prefix + "shoppers-" + partitions, partitions, script, shoppers.events()));
            subjects.add(new Subject(prefix + "tiny-" + partitions, partitions, new TinyScript(seed), tinyEvents));
        }
        return subjects;
    }

    /** The size of the generated traffic. */
    public record Shoppers(int people, int batchSize, long events) {}
}
