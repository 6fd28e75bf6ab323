package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** What drivers counted and timed in their window. Those of one run add up. Safe for any thread. */
public final class Tally {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int TROUBLE_CHARS_MAX = 160;

    enum Count {
        DRIVERS,
        DRIVERS_EXPECTED,
        TIMED_MILLIS,
        DRIVER_CPU_NANOS,
        EVENTS,
        EVENT_BYTES,
        LOOKUPS,
        /** Never saved or answered, whether given up or held back from a cluster that was far behind. */
        EVENTS_FAILED,
        LOOKUPS_FAILED,
        VIOLATIONS,
        /** The first driver reads these from the nodes. */
        NODE_CPU_NANOS,
        BUSIEST_NODE_CPU_NANOS,
        MESSAGES,
        SYNCS
    }

    /** In nanoseconds from when the request was due. */
    enum Wait {
        /** For each event, from the close of its collector's window. */
        ACK,
        LOOKUP,
        /** A lookup at a position that was acknowledged a moment ago. */
        FRESH_LOOKUP,
        /** Until the driver itself got round to a window, or to a lookup. */
        WRITE_LATENESS,
        LOOKUP_LATENESS
    }

    private final AtomicLongArray counts = new AtomicLongArray(Count.values().length);
    private final Map<Wait, Histogram> waits = new EnumMap<>(Wait.class);
    private final Map<String, Long> troubles = new ConcurrentSkipListMap<>();
    private final Ledger ledger = new Ledger();

    public Tally() {
        for (Wait wait : Wait.values()) {
            waits.put(wait, new SynchronizedHistogram(SIGNIFICANT_DIGITS));
        }
    }

    public Ledger ledger() {
        return ledger;
    }

    public byte[] toJson() {
        var numbers = new EnumMap<Count, Long>(Count.class);
        Arrays.stream(Count.values()).forEach(count -> numbers.put(count, get(count)));
        var histograms = new EnumMap<Wait, byte[]>(Wait.class);
        waits.forEach((wait, histogram) -> {
            var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            histograms.put(wait, Arrays.copyOf(buffer.array(), length));
        });
        return Json.bytes(
                Map.of("counts", numbers, "waits", histograms, "troubles", troubles, "ledger", ledger.asMap()));
    }

    /** Adds what another driver saved with {@link #toJson}. */
    public void add(byte[] json) throws IOException {
        try {
            JsonNode saved = Json.parse(json);
            for (Count count : Count.values()) {
                add(count, saved.required("counts").required(count.name()).asLong());
            }
            for (Wait wait : Wait.values()) {
                byte[] encoded = saved.required("waits").required(wait.name()).binaryValue();
                of(wait).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
            }
            saved.required("troubles")
                    .forEachEntry((trouble, times) -> troubles.merge(trouble, times.asLong(), Long::sum));
            ledger.add(saved.path("ledger"));
        } catch (DataFormatException | RuntimeException e) {
            throw new IOException("it is not what --save writes", e);
        }
    }

    void add(Count count, long amount) {
        counts.addAndGet(count.ordinal(), amount);
    }

    long get(Count count) {
        return counts.get(count.ordinal());
    }

    @SuppressWarnings("NullAway")
    Histogram of(Wait wait) {
        return waits.get(wait);
    }

    /** An attempt that had to be repeated. Those that differ only in numbers count as one kind. */
    void troubled(String what, Response response) {
        String answer =
                response.toString().replaceAll("(?<!^\\d{0,2})\\d+", "N").replace("\"", "");
        troubled(what + ": " + answer.substring(0, Math.min(answer.length(), TROUBLE_CHARS_MAX)), 1);
    }

    void troubled(String kind, long times) {
        troubles.merge(kind, times, Long::sum);
    }

    Map<String, Long> troubles() {
        return new TreeMap<>(troubles);
    }
}
