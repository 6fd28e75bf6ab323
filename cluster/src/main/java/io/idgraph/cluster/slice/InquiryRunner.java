package io.idgraph.cluster.slice;

import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.AnswerTooLargeException;
import io.idgraph.graph.query.OvertakenException;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/** Takes an {@link ScatterGather} through its rounds, with all of a round's questions under way at once. */
public final class InquiryRunner {
    private InquiryRunner() {}

    /** Completes before returning if every answer is at hand, in which case nothing can change between rounds. */
    public static <R> CompletableFuture<R> run(ScatterGather<R> inquiry, Asker asker) {
        while (true) {
            SortedMap<Integer, byte[]> questions;
            try {
                questions = inquiry.nextRound();
                if (questions.isEmpty()) {
                    return CompletableFuture.completedFuture(inquiry.result());
                }
            } catch (OvertakenException e) {
                return ServiceException.failed(Failure.OVERTAKEN, "the profiles changed during the read");
            } catch (AnswerTooLargeException e) {
                return ServiceException.failed(Failure.TOO_LARGE, String.valueOf(e.getMessage()));
            }
            List<CompletableFuture<Void>> answers = new ArrayList<>(questions.size());
            questions.forEach((shard, question) -> answers.add(asker.ask(shard, question)
                    .thenAccept(answer -> inquiry.answer(shard, answer.position(), answer.reply()))));
            CompletableFuture<Void> round = Futures.all(answers);
            if (!round.isDone() || round.isCompletedExceptionally()) {
                return round.thenCompose(_ -> run(inquiry, asker));
            }
        }
    }

    /** Gets a question to a shard's slice, or to the home. */
    public interface Asker {
        CompletableFuture<Answer> ask(int shard, byte[] question);
    }

    /** A reply, and the tenant's position in the state that gave it. */
    public record Answer(long position, byte[] reply) {
        public static Answer read(ByteReader in) {
            return new Answer(in.varint(), in.blob());
        }

        ByteWriter encode() {
            return new ByteWriter(reply.length + 20).varint(position).blob(reply);
        }
    }
}
