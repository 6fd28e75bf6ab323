package io.idgraph.simulator.run;

import io.idgraph.platform.Network.Lane;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Message;
import io.idgraph.wire.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * A call between nodes, or its reply, as seen on the network.
 *
 * @param method null in a reply
 */
public record SentCall(String caller, long id, @Nullable Method method, ByteReader body) {
    private static final Method[] METHODS = Method.values();
    private static final int REQUEST = 0;
    private static final int REPLY = 1;
    private static final int REQUEST_IN_DOUBT = 4;
    private static final int MOMENT_BYTES = 16;

    /** Null for any other message, and for a failure. */
    public static @Nullable SentCall of(Message message) {
        var in = new ByteReader(message.bytes());
        if (message.lane() != Lane.CALLS) {
            return null;
        }
        int kind = in.u8();
        long id = in.i64();
        in.skip(MOMENT_BYTES);
        int method = in.u8();
        return switch (kind) {
            case REQUEST, REQUEST_IN_DOUBT -> new SentCall(message.from(), id, METHODS[method], in);
            case REPLY -> new SentCall(message.to(), id, null, in);
            default -> null;
        };
    }
}
