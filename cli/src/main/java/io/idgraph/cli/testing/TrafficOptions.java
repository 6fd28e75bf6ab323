package io.idgraph.cli.testing;

import io.idgraph.testkit.bench.Plan;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a benchmark sends. */
final class TrafficOptions {
    private static final int BATCH_SIZE_MAX = 10_000;
    private static final int FIELD_TENANTS = 2400;
    private static final int BATCH_TENANTS = 24;

    enum Kind {
        FIELD,
        STEADY,
        BACKFILL,
        CHURN,
        ERASURES
    }

    @Option(
            names = "--traffic",
            paramLabel = "KIND",
            description =
                    "field (the default): a backfill, then many tenants' events interleaved and single lookups, at a fixed rate. steady: a backfill, then full batches with 90%% repeats. backfill: full batches, all new. churn: new cookies that soon expire. erasures: to run beside field traffic.")
    private Kind kind = Kind.FIELD;

    @Option(
            names = "--by-person",
            description =
                    "Backfill each person's events together, which loads faster. Field traffic's tenants then also grow in step, so that it can be cut short.")
    private boolean byPerson;

    @Option(
            names = "--people",
            paramLabel = "N",
            description = "Each has about 5 identifiers. Default: ${DEFAULT-VALUE}.")
    private long people = 400_000;

    @Option(
            names = "--tenants",
            paramLabel = "N",
            description = "Of very uneven size. Default: 2400, or 24 for full batches.")
    private @Nullable Integer tenants;

    @Option(
            names = "--largest-tenant",
            paramLabel = "N",
            description = "The most people in one tenant. Default: no limit.")
    private int largestTenant = Integer.MAX_VALUE;

    @Option(
            names = "--events",
            paramLabel = "N",
            description = "Steady events to time, after half as many to warm up. Default: ${DEFAULT-VALUE}.")
    private long events = 6_000_000;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "How long to time. Default: 30 for field traffic, where 0 only backfills.")
    private @Nullable Integer seconds;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description =
                    "Events a second. Field traffic: from all drivers, 50000 by default. Full batches: from this driver, by default as fast as they are taken.")
    private @Nullable Double rate;

    @Option(names = "--batch", paramLabel = "N", description = "Events in a request. Default: ${DEFAULT-VALUE}.")
    private int batchSize = 500;

    @Option(
            names = "--probes",
            paramLabel = "N",
            description = "Single lookups a second, on top of the 2 for every 15 events. Default: ${DEFAULT-VALUE}.")
    private int probes = 300;

    @Option(
            names = "--hot-key",
            paramLabel = "SHARE",
            description = "The share of each tenant's steady events, from 0 to 1, that go to one link.")
    private double hotKeyShare;

    @Option(
            names = "--people-per-partition",
            paramLabel = "N",
            description = "Give larger tenants more partitions from the start.")
    private int peoplePerPartition = Integer.MAX_VALUE;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Full batches in flight. Default: 16, or 4 for a file.")
    private @Nullable Integer connections;

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(names = "--tenant-prefix", paramLabel = "TEXT", description = "Default: ${DEFAULT-VALUE}")
    private String prefix = "bench-";

    @Option(
            names = "--round",
            paramLabel = "N",
            description =
                    "Skip the backfill, which an earlier run has sent, and send new traffic. It rises from run to run, from 1.")
    private int round;

    @Option(
            names = "--drivers",
            paramLabel = "N",
            description = "How many runs, all with the same traffic options, share the work.")
    private int drivers = 1;

    @Option(names = "--driver", paramLabel = "I", description = "Which of them this is, from 0.")
    private int driver;

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "Replay JSON Lines instead, with no type limits and one batch of each tenant in flight. Each"
                    + " line names its tenant; the op lookup names an identifier.")
    private @Nullable Path file;

    @Option(names = "--warm", paramLabel = "N", description = "How many of the file's lines only warm up.")
    private int warmLines;

    @Option(names = "--cap", paramLabel = "N", description = "The file's max_profile_size. Default: ${DEFAULT-VALUE}.")
    private int cap = 1000;

    @Option(
            names = "--rehearsals",
            paramLabel = "N",
            description = "First send the file this many times to other tenants, so that the JIT compiler's work is not"
                    + " timed.")
    private int rehearsals;

    Kind kind() {
        return kind;
    }

    boolean isField() {
        return kind == Kind.FIELD && !isFile();
    }

    long people() {
        return people;
    }

    Backfill.Order order() {
        return byPerson ? Backfill.Order.BY_PERSON : Backfill.Order.SCATTERED;
    }

    int connectionsOr(int otherwise) {
        require(connections == null || connections > 0, "--connections must be positive");
        return connections != null ? connections : otherwise;
    }

    int peoplePerPartition() {
        require(peoplePerPartition > 0, "--people-per-partition must be positive");
        return peoplePerPartition;
    }

    Population population() {
        return populationOf(people);
    }

    Population populationOf(long size) {
        int count = tenants != null ? tenants : isField() ? FIELD_TENANTS : BATCH_TENANTS;
        return new Population(seed, prefix, count, size, largestTenant);
    }

    Plan.Share share() {
        require(driver >= 0 && driver < drivers, "--driver must be below --drivers");
        return new Plan.Share(driver, drivers);
    }

    int round() {
        return round;
    }

    double rateOr(double otherwise) {
        return rate != null ? rate : otherwise;
    }

    int secondsOr(int otherwise) {
        return seconds != null ? seconds : otherwise;
    }

    boolean isFile() {
        return file != null;
    }

    /** Whether this run sends everything that its tenants ever get, and little enough for the model to hold. */
    boolean suitsModel(long peopleMax, long eventsMax, int secondsMax) {
        boolean brief = kind == Kind.BACKFILL || (seconds == null ? events <= eventsMax : seconds <= secondsMax);
        return isFile() || (drivers == 1 && round == 0 && people <= peopleMax && brief);
    }

    Plan plan() throws IOException {
        require(batchSize >= 1 && batchSize <= BATCH_SIZE_MAX, "--batch must be from 1 to " + BATCH_SIZE_MAX);
        require(
                rateOr(0) >= 0 && probes >= 0 && warmLines >= 0 && rehearsals >= 0,
                "a rate or a count cannot be negative");
        require(events > 0 && (seconds == null || seconds > 0), "--events and --seconds must be positive");
        require(kind != Kind.BACKFILL || round == 0, "a backfill has no --round");
        var rates = new Plan.Rates(rateOr(0), probes);
        if (file != null) {
            return Plan.recorded(new Plan.Recording(file, warmLines, cap, rehearsals), prefix, batchSize, rates);
        }
        Duration time = seconds == null ? null : Duration.ofSeconds(seconds);
        Plan.Live live = kind == Kind.STEADY ? new Plan.Live(events, time, round, hotKeyShare) : null;
        return Plan.generated(population(), batchSize, share(), rates, round == 0 ? order() : null, live);
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
