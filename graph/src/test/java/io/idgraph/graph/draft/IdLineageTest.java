package io.idgraph.graph.draft;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Keys;
import org.junit.jupiter.api.Test;

class IdLineageTest {
    @Test
    void anIdThatIsLostKeepsNoCopyOfWhatItHadGained() {
        Profile giant = new Profile(new Keys(1));
        for (int i = 0; i < 5000; i++) {
            byte[] member = Identifier.of("cookie:member-" + i).packed();
            giant.add(member, 0, member.length, i);
        }
        IdLineage first = new IdLineage();
        IdLineage second = new IdLineage();
        first.gain(new IdLineage(), giant);

        second.gain(first, giant);

        assertThat(second.gained.size()).isEqualTo(giant.members().byteSize());
        assertThat(first.gained.array().length).isLessThan(1000);
    }
}
