package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.SliceReplica;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link TenantReplica} as the chunks of a checkpoint. */
record TenantChunks(SliceReplica slice, HomeOwnership ownership, CommandRunner runner, JobQueue jobs) {
    private static final Part[] PARTS = Part.values();

    Snapshot snapshot(@Nullable String whySetAsideForGood, StandInStage stage) {
        var progress = new ByteWriter();
        slice.writeProgress(progress);
        ownership.writeProgress(progress);
        slice.writeLeap(progress);
        ownership.writeAgainstLoss(progress);
        var running = new ByteWriter();
        runner.writeProgress(running);
        List<Snapshot> parts = new ArrayList<>(List.of(
                Part.PROGRESS.label(Snapshots.of(progress)),
                Part.ARRIVED.label(slice.arrivedParts().snapshot()),
                Part.UNAPPLIED.label(slice.snapshotOfUnappliedParts()),
                Part.SLICE.label(Snapshots.of(slice.records().scan())),
                Part.HOME.label(ownership.snapshotHome()),
                Part.RUNNING.label(Snapshots.of(running))));
        if (whySetAsideForGood != null) {
            parts.add(Part.SET_ASIDE.label(Snapshots.of(new ByteWriter().string(whySetAsideForGood))));
        }
        if (stage != StandInStage.NONE) {
            parts.add(Part.STAGE.label(Snapshots.of(new ByteWriter().constant(stage))));
        }
        for (Job job : jobs.all()) {
            var command = new ByteWriter(job.command.byteSize());
            job.command.writeTo(command);
            parts.add(Part.COMMAND.label(Snapshots.of(command)));
        }
        return Snapshots.concat(parts);
    }

    void restore(ByteReader in, Consumer<String> setAsideForGood, Consumer<StandInStage> setStage) {
        switch (in.constant(PARTS)) {
            case PROGRESS -> {
                slice.readProgress(in);
                ownership.readProgress(in);
                if (in.hasMore()) { // Version 1 ends here.
                    slice.readLeap(in);
                }
                if (in.hasMore()) { // Version 3 ends here.
                    ownership.readAgainstLoss(in);
                }
            }
            case SLICE -> slice.records().apply(in);
            case ARRIVED -> slice.arrivedParts().add(in.raw(in.remaining()));
            case UNAPPLIED -> slice.restoreUnappliedPart(in.raw(in.remaining()));
            case HOME -> ownership.restoreHome(in.raw(in.remaining()));
            case RUNNING -> runner.readProgress(in);
            case COMMAND -> jobs.add(new Job.Single(Command.read(in), Long.MIN_VALUE));
            case SET_ASIDE -> setAsideForGood.accept(in.string());
            case STAGE -> setStage.accept(in.constant(StandInStage.values()));
        }
    }

    /** The ordinal is stored. */
    private enum Part {
        PROGRESS,
        SLICE,
        HOME,
        RUNNING,
        COMMAND,
        SET_ASIDE,
        ARRIVED,
        UNAPPLIED,
        STAGE;

        Snapshot label(Snapshot part) {
            return Snapshots.labelled(new ByteWriter(1).constant(this), part);
        }
    }
}
