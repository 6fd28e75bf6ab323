package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.read.ViewReply;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.state.Publication;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks a spread tenant's home for views, on behalf of all this node's reads that need one. They share the next question,
 * and few are open at once, so a slow home or a flood of reads makes the questions longer and not more.
 */
final class SharedViews {
    /** With one, a read would wait for the slow answer before its own as well. */
    private static final int OPEN_MAX = 2;

    /** Half the time of a call, since a read may wait for a question before its own. */
    private static final long NEWEST_MILLIS_MAX = HomeRouter.CALL_MILLIS_MAX / 2;

    /** A home without a leader may lack one read's position, and have the others'. They then ask by themselves. */
    private static final long POSITION_MILLIS_MAX = 250;

    private final Readers.Context context;
    private final TenantEntry tenant;
    private final KnownViews views;
    private final Line forNewest = new Line();
    private final Line forPositions = new Line();

    SharedViews(Readers.Context context, TenantEntry tenant, KnownViews views) {
        this.context = context;
        this.tenant = tenant;
        this.views = views;
    }

    /**
     * Gives null if the reader must ask the home itself.
     *
     * @param position {@code LATEST}, or one that is not below a recent proof's
     * @param identifierKeys given if the read is only of these identifiers' profiles, and may do with an early view
     */
    CompletableFuture<@Nullable ReadPoint> fetch(long position, long @Nullable [] identifierKeys) {
        Line line = position == IdentityService.LATEST ? forNewest : forPositions;
        Question question = line.join();
        question.position = Math.max(question.position, position);
        int first = question.keys.size();
        if (identifierKeys == null || first + identifierKeys.length > ViewReply.KEYS_MAX) {
            question.mayBeEarly = false;
        } else {
            question.keys.addElements(first, identifierKeys);
        }
        int end = question.keys.size();
        return question.reply.thenApply(reply -> reply.pointFor(position, first, end));
    }

    private CompletableFuture<ViewReply> ask(Question question) {
        Publication known = views.furthest();
        HomeRouter.Body body = (out, _) -> out.zigzag(question.position)
                .zigzag(Publication.placedEpochOf(known))
                .optional(question.mayBeEarly ? question.keys.toLongArray() : null, ViewReply::writeKeys);
        boolean isForNewest = question.position == IdentityService.LATEST;
        long deadline = context.loop().millis() + (isForNewest ? NEWEST_MILLIS_MAX : POSITION_MILLIS_MAX);
        CompletableFuture<ViewReply> reply = context.router()
                .toLeaderFirst(tenant, Method.VIEW, body, question.position, deadline)
                .thenApply(in -> read(in, known));
        return isForNewest ? reply : reply.exceptionally(_ -> ViewReply.none());
    }

    private ViewReply read(ByteReader in, @Nullable Publication known) {
        ViewReply reply = ViewReply.read(in, known);
        if (reply.forAll() != null) {
            views.add(reply.forAll());
        }
        return reply;
    }

    /** A question that has left is too old for a default read, and lacks any new read's keys. */
    private final class Line {
        private @Nullable Question next;
        private int open;

        Question join() {
            context.pace().countReader();
            Question question = next;
            if (question == null) {
                question = new Question();
                next = question;
                sendSoon();
            }
            return question;
        }

        private void sendSoon() {
            Question question = next;
            if (question != null && !question.isDue && open < OPEN_MAX) {
                question.isDue = true;
                open++;
                context.pace().askSoon(() -> send(question));
            }
        }

        private void send(Question question) {
            next = null;
            CompletableFuture<ViewReply> reply = ask(question);
            Futures.forward(reply, question.reply);
            Futures.whenDone(reply, (_, _) -> {
                open--;
                sendSoon();
            });
        }
    }

    private static final class Question {
        final LongArrayList keys = new LongArrayList();
        final CompletableFuture<ViewReply> reply = new CompletableFuture<>();
        long position = IdentityService.LATEST;
        boolean mayBeEarly = true;
        boolean isDue;
    }
}
