package io.idgraph.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.Chunk.Ends;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.cluster.write.request.Receipts;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeOwnershipTest {
    private final Memory memory = new Memory();

    @Test
    void aHomeArrivesWholeThoughTheReplicaIsRestoredBetweenAnyTwoFragments() {
        HomeReplica sent = homeWithLargeProfile();
        HomeOwnership receiver = new HomeOwnership(this::emptyHome);
        Snapshot arrays = sent.snapshot();
        var cutter = new Fragments.Cutter(arrays::next, 1);

        Fragments.Fragment fragment = cutter.next();
        for (int index = 0; fragment != null; index++) {
            Fragments.Fragment following = cutter.next();
            Ends ends = following == null ? Ends.TRANSFER : fragment.endsArray() ? Ends.ARRAY : Ends.NOTHING;
            assertThat(receiver.active()).isNull();
            receiver.adopt(
                    new Chunk(1, 7, index, ends, fragment.bytes()), new SliceReplica(new Slice(new Keys(1), memory)));
            if (index < 200 || index % 5_000 == 0) {
                receiver = restored(receiver);
            }
            fragment = following;
        }

        assertThat(receiver.require().rules().position()).isEqualTo(2_001);
        assertThat(arraysOf(receiver.snapshotHome())).containsExactlyElementsOf(arraysOf(sent.snapshot()));
    }

    @Test
    void aHomeThatArrivesAfterALossLeaps() {
        var slice = new SliceReplica(new Slice(new Keys(1), memory));
        var before = new HomeOwnership(this::emptyHome);
        before.resumeAfterLoss(new CounterJump(1_000_000), slice);
        HomeOwnership receiver = restored(before);

        List<byte[]> arrays = arraysOf(emptyHome().snapshot());
        for (int index = 0; index < arrays.size(); index++) {
            receiver.adopt(
                    new Chunk(1, 7, index, index == arrays.size() - 1 ? Ends.TRANSFER : Ends.ARRAY, arrays.get(index)),
                    slice);
        }

        assertThat(receiver.require().positionAfter(1)).isGreaterThan(CounterJump.LEAST);
    }

    private HomeReplica emptyHome() {
        return new HomeReplica(1, new Home(new Keys(1), memory), new Receipts(new RecentResults()));
    }

    private HomeReplica homeWithLargeProfile() {
        HomeReplica home = emptyHome();
        home.rules().changePolicy(new PolicyChange(PolicyChange.PROFILE_SIZE_MAX, null, null, false, null, null));
        var links = new EventBatch.Builder();
        for (int i = 0; i < 2_000; i++) {
            links.add(Op.LINK, null, 1, List.of(Identifier.of("login:a"), Identifier.of("crm:" + i)));
        }
        Rules.decide(home.rules(), new Slice(home.rules().keys(), memory), links.build(), 0, Long.MAX_VALUE);
        return home;
    }

    private HomeOwnership restored(HomeOwnership original) {
        var progress = new ByteWriter();
        original.writeProgress(progress);
        original.writeAgainstLoss(progress);
        var copy = new HomeOwnership(this::emptyHome);
        ByteReader in = progress.reader();
        copy.readProgress(in);
        copy.readAgainstLoss(in);
        arraysOf(original.snapshotHome()).forEach(copy::restoreHome);
        original.close();
        return copy;
    }

    private static List<byte[]> arraysOf(Snapshot snapshot) {
        List<byte[]> arrays = new ArrayList<>();
        for (byte[] array = snapshot.next(); array != null; array = snapshot.next()) {
            arrays.add(array);
        }
        snapshot.close();
        return arrays;
    }
}
