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

    enum Kind {
        STEADY,
        BACKFILL
    }

    @Option(
            names = "--traffic",
            paramLabel = "KIND",
            description = "backfill: all is new. steady (the default): a backfill, then 90%% repeats.")
    private Kind kind = Kind.STEADY;

    @Option(names = "--by-person", description = "Backfill each person's events together, which loads faster.")
    private boolean byPerson;

    @Option(
            names = "--people",
            paramLabel = "N",
            description = "Each has about 5 identifiers. Default: ${DEFAULT-VALUE}.")
    private long people = 400_000;

    @Option(names = "--tenants", paramLabel = "N", description = "Of very uneven size. Default: ${DEFAULT-VALUE}.")
    private int tenants = 24;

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

    @Option(names = "--seconds", paramLabel = "S", description = "Time steady traffic for this long instead.")
    private @Nullable Integer seconds;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Events a second from this driver. Default: as fast as they are taken.")
    private double rate;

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

    @Option(names = "--seed", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(names = "--tenant-prefix", paramLabel = "TEXT", description = "Default: ${DEFAULT-VALUE}")
    private String prefix = "bench-";

    @Option(
            names = "--round",
            paramLabel = "N",
            description =
                    "Skip the backfill, which an earlier run has sent, and send new steady traffic: 1 to 49, rising"
                            + " from run to run.")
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
        require(driver >= 0 && driver < drivers, "--driver must be below --drivers");
        require(rate >= 0 && probes >= 0 && warmLines >= 0 && rehearsals >= 0, "a rate or a count cannot be negative");
        require(events > 0 && (seconds == null || seconds > 0), "--events and --seconds must be positive");
        require(kind == Kind.STEADY || round == 0, "--round is for steady traffic");
        var rates = new Plan.Rates(rate, probes);
        if (file != null) {
            return Plan.recorded(new Plan.Recording(file, warmLines, cap, rehearsals), prefix, batchSize, rates);
        }
        Duration time = seconds == null ? null : Duration.ofSeconds(seconds);
        Plan.Live live = kind == Kind.STEADY ? new Plan.Live(events, time, round, hotKeyShare) : null;
        var population = new Population(seed, prefix, tenants, people, largestTenant);
        Backfill.Order order = byPerson ? Backfill.Order.BY_PERSON : Backfill.Order.SCATTERED;
        return Plan.generated(
                population, batchSize, new Plan.Share(driver, drivers), rates, round == 0 ? order : null, live);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
