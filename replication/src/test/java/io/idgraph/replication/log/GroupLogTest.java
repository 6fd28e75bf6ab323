package io.idgraph.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Trust;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupLogTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadThatFailsBlamesNoEntryThatHasBeenWrittenAgainMeanwhile(boolean isRewritten) {
        var world = new World(1);
        var store = new NodeStore(world.addMachine("a").start(), ReplicationSettings.tiny());
        store.recover(_ -> {}, () -> {});
        world.runFor(100);
        GroupStore group = store.group(1);
        group.found(new Membership(List.of("a"), List.of()), Trust.UNPROVEN);
        Entry entry = new Entry(1, Entry.Kind.PROPOSAL, new byte[10]);
        group.append(new StoredEntry(2, entry));
        world.runFor(100);
        group.evictThrough(2);
        List<EntryId> blamed = new ArrayList<>();

        group.log().readRun(1, 2, store.io(), _ -> {}, (id, _) -> blamed.add(id));
        group.log().get(2).segment.file.close();
        if (isRewritten) {
            group.rewrite(1, List.of(entry));
        }
        world.runFor(100);

        assertThat(blamed).containsExactly(isRewritten ? EntryId.NONE : new EntryId(1, 2));
    }

    @Test
    void anEntryThatIsDamagedInMemoryIsNeitherSentNorApplied() {
        byte[] payload = new byte[10];
        var stored = new StoredEntry(2, new Entry(1, Entry.Kind.PROPOSAL, payload));

        payload[3] ^= 2;

        assertThatIllegalStateException().isThrownBy(stored::cached);
    }
}
