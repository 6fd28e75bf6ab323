package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.replication.StateMachine.Snapshot;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** How far a shard has leapt since it last went back, and whether it is closed or in doubt for that. */
final class ShardLosses {
    private final Collection<TenantReplica> tenants;
    private @Nullable CounterJump leap;
    private boolean leaptBeforeReopening;
    private long closure = Shard.OPEN;

    /** How many log objects the shard knew of when its doubt began. */
    private OptionalLong objectsAtDoubt = OptionalLong.empty();

    /** @param tenants a live view */
    ShardLosses(Collection<TenantReplica> tenants) {
        this.tenants = tenants;
    }

    @Nullable
    CounterJump leap() {
        return leap;
    }

    long closure() {
        return closure;
    }

    OptionalLong objectsAtDoubt() {
        return objectsAtDoubt;
    }

    void beginDoubt(long objects) {
        objectsAtDoubt = OptionalLong.of(objectsAtDoubt.orElse(objects));
    }

    void endDoubt() {
        objectsAtDoubt = OptionalLong.empty();
    }

    void beforeUncertainEntries(int seconds) {
        CounterJump next = new CounterJump(seconds).after(leap);
        tenants.forEach(tenant -> tenant.ownership().expectUncertainCommandsAfter(next));
        leapPast(seconds);
        leaptBeforeReopening = true;
    }

    void close(int seconds) {
        if (!leaptBeforeReopening) {
            leapPast(seconds);
        }
        closure = Objects.requireNonNull(leap).seconds();
        endDoubt(); // The census compares it with the archive.
    }

    void open(long closureJudged, long era) {
        if (closure != Shard.OPEN && closureJudged == closure) {
            if (era > closure) {
                leapPast(Math.toIntExact(era));
            }
            closure = Shard.OPEN;
        }
    }

    void leapPast(int seconds) {
        CounterJump next = new CounterJump(seconds).after(leap);
        leap = next;
        tenants.forEach(tenant -> tenant.resumeAfterLoss(next));
    }

    /** They must follow the tenants' parts. */
    void saveTo(List<Snapshot> parts) {
        if (leap != null) {
            parts.add(Snapshots.of(Section.LEAP.label().add(leap::writeTo)));
        }
        if (closure != Shard.OPEN) {
            parts.add(Snapshots.of(Section.CLOSURE.label().i64(closure)));
        }
        objectsAtDoubt.ifPresent(
                objects -> parts.add(Snapshots.of(Section.DOUBT.label().varint(objects))));
    }

    void restoreClosure(long stored) {
        closure = stored;
    }

    /** Before version 4 the tenants did not store it themselves. */
    void restoreLeap(CounterJump stored) {
        leap = stored;
        if (stored.isLegacy()) {
            tenants.forEach(tenant -> tenant.ownership().owe(stored));
        }
    }
}
