package io.idgraph.platform;

/**
 * Spaces the entries of one shard, or the epochs of one tenant, while collectors' requests keep coming. Each brings
 * a tenant only an event or two, and finds its tables cold, so the rules, Raft and the disk all gain from taking a
 * dozen requests together.
 *
 * <p>The wait follows the rate of requests. So a few senders who wait for their answers hardly slow each other.
 */
public final class Linger {
    private final Loop loop;
    private final Ramp requests;
    private final long longestMillis;
    private long lastTurnAt;

    Linger(Loop loop, Beat.Settings settings) {
        this.loop = loop;
        requests = new Ramp(loop, settings.calmRequestsPerSecond());
        longestMillis = settings.lingerMillis();
    }

    public void countRequest() {
        requests.count(1);
    }

    /** All that was waiting has gone on its way. */
    public void tookTurn() {
        lastTurnAt = loop.millis();
    }

    public long millisUntilTurn() {
        requests.measure();
        return Math.max(0, lastTurnAt + requests.millisUpTo(longestMillis) - loop.millis());
    }
}
