package io.idgraph.cluster.write.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenRequestsTest {

    @Test
    void behavesLikeASortedMapAsItGrowsAndShrinks() {
        var random = new SplittableRandom(1);
        var requests = new OpenRequests();
        NavigableMap<Long, List<Long>> expected = new TreeMap<>();
        for (int step = 0; step < 5_000; step++) {
            long number = step + random.nextLong(-20, 20);
            int below = expected.headMap(number).size();
            assertThat(requests.indexOf(number)).isEqualTo(expected.containsKey(number) ? below : -below - 1);

            requests.put(number, step, -number);
            expected.put(number, List.of(number, (long) step, -number));
            if (random.nextInt(50) == 0) {
                long oldest = step + random.nextLong(-60, 30);
                requests.dropBelow(oldest);
                expected.headMap(oldest).clear();
            }

            assertThat(IntStream.range(0, requests.size())
                            .mapToObj(i -> List.of(requests.number(i), (long) requests.saved(i), requests.resultKey(i)))
                            .toList())
                    .isEqualTo(List.copyOf(expected.values()));
        }
    }
}
