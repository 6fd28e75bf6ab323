package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.client.Result;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies refused records to the dead-letter topic, with headers that say why and from where. One that is too large for
 * that topic is cut until it fits.
 */
final class DeadLetters {
    private static final Logger LOG = LoggerFactory.getLogger(DeadLetters.class);
    private static final int UNCUT = Integer.MAX_VALUE;
    private static final Pattern DEFAULT_TOPICS = Pattern.compile("(.+\\.)?idgraph-(.+-)?refused");
    private static final Set<String> DENIALS = Set.of("forbidden", "forbidden_op", "other_tenant");
    private static final String REASON = "idgraph.reason";
    private static final String ORIGIN = "idgraph.topic";
    private static final String DESTINATION = "idgraph.dead-letter-topic";

    /** The key, the value and the record's own headers are each cut to {@code bytesMax}. */
    private record Letter(ConsumerRecord<byte[], byte[]> refused, Result result, int bytesMax) {
        Letter shorter() {
            int longest = Math.max(lengthOf(refused.key()), lengthOf(refused.value()));
            int headers = Arrays.stream(refused.headers().toArray())
                    .mapToInt(DeadLetters::lengthOf)
                    .sum();
            return new Letter(refused, result, Math.min(bytesMax, Math.max(longest, headers)) / 2);
        }
    }

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final Executor sender;
    private final AtomicBoolean isWaiting = new AtomicBoolean();

    /** @param sender a thread that may block, as a send does while its topic cannot be reached */
    DeadLetters(Producer<byte[], byte[]> producer, String topic, Executor sender) {
        this.sender = sender;
        this.producer = producer;
        this.topic = topic;
    }

    /** Whether the record is a dead letter that nobody has copied to another topic, to have it tried again. */
    static boolean isInItsTopic(ConsumerRecord<?, ?> record) {
        Header last = lastPlaceNamedBy(record);
        if (last == null || isAtItsOrigin(record)) {
            return false;
        }
        // A mirror of a topic has its cluster's name in front.
        return last.key().equals(ORIGIN)
                ? DEFAULT_TOPICS.matcher(record.topic()).matches()
                : ("." + record.topic()).endsWith("." + new String(last.value(), UTF_8));
    }

    /**
     * The refusal to repeat for a letter that was denied and does not name its topic, or else null. It may be in that
     * topic or in one for retries. A stronger key must not carry it out, and nor may it be lost.
     */
    static @Nullable Result denialInDoubt(ConsumerRecord<?, ?> record) {
        Header last = lastPlaceNamedBy(record);
        if (last == null || !last.key().equals(ORIGIN) || isAtItsOrigin(record)) {
            return null;
        }
        Header reason = record.headers().lastHeader(REASON);
        String code = reason == null || reason.value() == null ? "" : new String(reason.value(), UTF_8);
        return DENIALS.contains(code)
                ? Result.refused(
                        code,
                        "a source of 0.5.0 or earlier was denied this record, and a pattern cannot tell whether"
                                + " somebody wants it tried again. Copy this letter back to have it read")
                : null;
    }

    /** The last refusal counts. Before 0.5.1 a letter named only its origin. */
    private static @Nullable Header lastPlaceNamedBy(ConsumerRecord<?, ?> record) {
        Header last = null;
        for (Header header : record.headers()) {
            if (header.key().equals(ORIGIN) || (header.key().equals(DESTINATION) && header.value() != null)) {
                last = header;
            }
        }
        return last;
    }

    private static boolean isAtItsOrigin(ConsumerRecord<?, ?> record) {
        Header origin = record.headers().lastHeader(ORIGIN);
        return origin == null || Arrays.equals(origin.value(), textOf(record.topic()));
    }

    /** Fails now, and not at the first refusal, if the brokers or the topic are missing. */
    void requireTopic() {
        try {
            producer.partitionsFor(topic);
        } catch (KafkaException e) {
            throw new KafkaException("cannot find the dead-letter topic " + topic, e);
        }
    }

    /** Completes once the brokers hold the letter, however long they are down. */
    CompletableFuture<Void> add(ConsumerRecord<byte[], byte[]> refused, Result result) {
        return deliver(new Letter(refused, result, UNCUT));
    }

    private CompletableFuture<Void> deliver(Letter letter) {
        return CompletableFuture.completedFuture(letter)
                .thenComposeAsync(this::send, sender)
                .exceptionallyCompose(failure ->
                        deliver(nextAttempt(letter, Objects.requireNonNullElse(failure.getCause(), failure))));
    }

    private CompletableFuture<Void> send(Letter letter) {
        var answer = new CompletableFuture<Void>();
        var _ = producer.send(recordOf(letter), (_, failure) -> {
            if (failure == null) {
                isWaiting.set(false);
                answer.complete(null);
            } else {
                answer.completeExceptionally(failure);
            }
        });
        return answer;
    }

    private Letter nextAttempt(Letter failed, Throwable failure) {
        boolean isTooLarge =
                failure instanceof RecordTooLargeException || failure instanceof RecordBatchTooLargeException;
        if (isTooLarge && failed.bytesMax() > 0) {
            return failed.shorter();
        }
        if (!(failure instanceof RetriableException)
                || failure.getCause() instanceof UnknownTopicOrPartitionException) {
            throw new KafkaException("cannot write to " + topic, failure);
        }
        if (!isWaiting.getAndSet(true)) {
            LOG.warn("Dead letters wait for {}: {}", topic, failure.getMessage());
        }
        return failed;
    }

    private ProducerRecord<byte[], byte[]> recordOf(Letter letter) {
        ConsumerRecord<byte[], byte[]> refused = letter.refused();
        int bytesMax = letter.bytesMax();
        var record = new ProducerRecord<>(topic, cut(refused.key(), bytesMax), cut(refused.value(), bytesMax));
        Headers headers = record.headers();
        int room = bytesMax;
        for (Header header : refused.headers()) {
            if (lengthOf(header) <= room) {
                room -= lengthOf(header);
                headers.add(header);
            }
        }
        headers.add(REASON, textOf(letter.result().reason()));
        headers.add("idgraph.message", textOf(letter.result().message()));
        headers.add(ORIGIN, textOf(refused.topic()));
        headers.add("idgraph.partition", textOf(refused.partition()));
        headers.add("idgraph.offset", textOf(refused.offset()));
        headers.add(DESTINATION, textOf(topic));
        if (bytesMax != UNCUT) {
            headers.add("idgraph.cut", textOf(bytesMax));
        }
        return record;
    }

    private static byte[] textOf(@Nullable Object value) {
        return String.valueOf(value).getBytes(UTF_8);
    }

    private static byte @Nullable [] cut(byte @Nullable [] bytes, int bytesMax) {
        return bytes == null || bytes.length <= bytesMax ? bytes : Arrays.copyOf(bytes, bytesMax);
    }

    private static int lengthOf(Header header) {
        return header.key().length() + lengthOf(header.value());
    }

    private static int lengthOf(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
