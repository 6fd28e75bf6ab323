package io.idgraph.testkit.field;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Lists every wait with the time of day, so that it can be set against a fault. Safe for any thread. */
public final class WaitLog {
    public static final WaitLog NONE = new WaitLog(null);

    private final @Nullable Writer csv;
    private final long unixMillis = System.currentTimeMillis();
    private final long nanos = System.nanoTime();

    private WaitLog(@Nullable Writer csv) {
        this.csv = csv;
    }

    /** The caller closes {@code csv} after the run. */
    public static WaitLog to(Writer csv) throws IOException {
        csv.write("kind,began_unix_ms,wait_us,done,not_done,subject,node\n");
        return new WaitLog(csv);
    }

    /**
     * The wait ends now. It was for {@code done} and {@code notDone} events or lookups. A {@code write} is one attempt.
     * An {@code ack} is for the events that it saved, from when they were due, and its subject is the largest of their
     * tenants. A {@code retry} is for those of one tenant that it did not save, and its subject has the reason too.
     */
    void add(String kind, long beganNanos, int done, int notDone, String subject, @Nullable URI node) {
        if (csv == null) {
            return;
        }
        long began = unixMillis + (beganNanos - nanos) / 1_000_000;
        long waitMicros = (System.nanoTime() - beganNanos) / 1_000;
        try {
            csv.write(kind + "," + began + "," + waitMicros + "," + done + "," + notDone + "," + subject + ","
                    + (node == null ? "" : node) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
