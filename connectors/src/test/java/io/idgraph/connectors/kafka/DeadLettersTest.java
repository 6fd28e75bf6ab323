package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Result;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The records of "down" are refused, and the first one's letter is on its way. */
class DeadLettersTest extends FeedFixture {
    @Override
    public CompletableFuture<Result> add(String tenant, ConsumerRecord<byte[], byte[]> record, byte[] event) {
        return CompletableFuture.completedFuture(tenant.equals("down") ? Result.refused("no", "no") : SAVED);
    }

    @BeforeEach
    void refuseOne() {
        kafka.produce(down, 1, "bad");
        steps(3);
    }

    @Test
    void noOffsetPassesALetterThatIsOnItsWay() {
        assertThat(kafka.committed(down)).isZero();

        letters.completeNext();
        steps(2);

        assertThat(kafka.committed(down)).isOne();
    }

    @Test
    void anOutageOfTheirTopicIsWaitedOutAndStopsNobodyElse() {
        letters.errorNext(new TimeoutException("the broker is down"));
        kafka.produce(down, 2_000, LARGE);
        steps(60);
        kafka.produce(well, 1, "good");
        steps(3);
        assertThat(kafka.committed(well)).isOne();
        assertThat(kafka.committed(down)).isZero();
        assertThat(feed.heldBytes()).isLessThan(Shares.BYTES_MAX / 8);

        for (int i = 0; i < 200; i++) {
            letters.flush();
            steps(1);
        }

        assertThat(letters.history()).hasSize(2 + 2_000);
        assertThat(kafka.committed(down)).isEqualTo(1 + 2_000);
    }

    @Test
    void theFirstSendThatFindsNoTopicFails() {
        letters.errorNext(new TimeoutException("not in the metadata", new UnknownTopicOrPartitionException()));

        assertThatThrownBy(() -> steps(1)).hasMessage("cannot write to refused");
        assertThat(kafka.committed(down)).isZero();
    }

    @Test
    void soDoesOneThatIsDenied() {
        letters.errorNext(new TopicAuthorizationException("refused"));

        assertThatThrownBy(() -> steps(1)).hasMessage("cannot write to refused");
    }
}
