package io.idgraph.cluster.shard;

import io.idgraph.graph.rules.Effects;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.LittleEndian;
import io.idgraph.wire.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Carries {@link Effects} from the leaders on this node to their followers, in few messages. Nothing is sent again,
 * and what does not fit is dropped: a follower that gets none runs the rules.
 *
 * <pre>
 * message  a checksum of the rest; for each parcel the shard, the tenant and the effects
 * </pre>
 */
public final class EffectsPost {
    /** Every other beat on which Raft sends its lumps, so that both share a write and a wake-up. */
    private static final long GATHER_MILLIS = 50;

    private static final int MESSAGE_BYTES_WANTED = 256 << 10;
    private static final int UNANSWERED_BYTES_MAX = 4 << 20;
    private static final long ANSWER_MILLIS = 1_000;
    private static final long HELD_BYTES_MAX = 16 << 20;
    private static final int PARCEL_OVERHEAD_BYTES = 64;

    private final Loop loop;
    private final Calls calls;
    private final Effects.Recorder recorder = new Effects.Recorder();
    private final Map<String, Route> routes = new HashMap<>();
    private long heldBytes;

    public EffectsPost(Loop loop, Calls calls) {
        this.loop = loop;
        this.calls = calls;
    }

    public void deliverTo(Shards shards) {
        calls.serve(Method.SHARE_EFFECTS, (_, in) -> {
            deliver(in, shards);
            return CompletableFuture.completedFuture(new ByteWriter(0));
        });
    }

    Effects.Recorder recorder() {
        return recorder;
    }

    void send(List<String> replicas, int shard, int tenant, Effects effects) {
        for (String node : replicas) {
            if (!node.equals(calls.localNode())) {
                routes.computeIfAbsent(node, Route::new).add(shard, tenant, effects);
            }
        }
    }

    /** Returns false if the node holds too many already. */
    boolean hold(Effects effects) {
        boolean hasRoom = heldBytes < HELD_BYTES_MAX;
        heldBytes += hasRoom ? bytesOf(effects) : 0;
        return hasRoom;
    }

    void release(Effects effects) {
        heldBytes -= bytesOf(effects);
    }

    private static int bytesOf(Effects effects) {
        return PARCEL_OVERHEAD_BYTES + effects.content().length;
    }

    /** Effects go into the tables unread, so damage on the way must not get that far. */
    private static void deliver(ByteReader in, Shards shards) {
        if (in.i32() != Checksum.of(in.array(), in.position(), in.remaining())) {
            throw new MalformedException("effects were damaged on their way");
        }
        while (in.hasMore()) {
            Shard shard = shards.replicaIfAny(in.smallVarint());
            int tenantId = in.smallVarint();
            Effects effects = Effects.read(in);
            TenantReplica tenant = shard == null ? null : shard.tenant(tenantId);
            if (tenant != null) {
                tenant.receive(effects);
            }
        }
    }

    private final class Route {
        private final String node;
        private final ByteWriter message = new ByteWriter().i32(0);
        private int unansweredBytes;
        private boolean isScheduled;

        Route(String node) {
            this.node = node;
        }

        void add(int shard, int tenant, Effects effects) {
            if (unansweredBytes + bytesOf(effects) > UNANSWERED_BYTES_MAX) {
                return;
            }
            effects.writeTo(message.varint(shard).varint(tenant));
            if (message.size() >= MESSAGE_BYTES_WANTED) {
                flush();
            } else if (!isScheduled) {
                isScheduled = true;
                loop.schedule(GATHER_MILLIS - Math.floorMod(loop.millis(), GATHER_MILLIS), () -> {
                    isScheduled = false;
                    flush();
                });
            }
        }

        private void flush() {
            int bytes = message.size() - Integer.BYTES;
            if (bytes == 0) {
                return;
            }
            LittleEndian.putInt(message.array(), 0, Checksum.of(message.array(), Integer.BYTES, bytes));
            unansweredBytes += bytes;
            calls.call(node, Method.SHARE_EFFECTS, message, ANSWER_MILLIS)
                    .whenComplete((_, _) -> unansweredBytes -= bytes);
            message.resize(Integer.BYTES);
        }
    }
}
