package io.idgraph.server.api;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.history.HistoryRequest.Feed;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in a tenant's log or changes. Unlike a position, it tells two histories apart.
 *
 * @param digest empty for a caller who gave only a position
 */
record FeedCursor(Feed feed, long position, OptionalLong digest) {
    private static final Pattern FORM = Pattern.compile("([cl])(\\d{1,16})-([0-9a-f]{16})");

    FeedCursor(Feed feed, long position, long digest) {
        this(feed, position, OptionalLong.of(digest));
    }

    static FeedCursor of(Call call, Feed feed) {
        String text = call.text("cursor");
        if (text == null) {
            return new FeedCursor(feed, call.number("after", 0, 0), OptionalLong.empty());
        }
        JsonBody.require(call.text("after") == null, "give after or cursor, but not both");
        return parse(text, feed);
    }

    static FeedCursor parse(String text, Feed feed) {
        Matcher parts = FORM.matcher(text);
        JsonBody.require(
                parts.matches() && parts.group(1).equals(letterOf(feed)),
                feed == Feed.LOG
                        ? "cursor must be one that a page of the log gave"
                        : "cursor must be one that an export or a page of changes gave");
        return new FeedCursor(feed, Long.parseLong(parts.group(2)), HexFormat.fromHexDigitsToLong(parts.group(3)));
    }

    /** Takes the page that follows the position. */
    <T> HistoryPage<T> requireLeadsTo(HistoryPage<T> page) {
        if (digest.isPresent() && digest.getAsLong() != page.digestAt(position)) {
            throw new ServiceException(
                    Failure.GONE,
                    "the cursor is from a history that the tenant has gone back from; start again from an export");
        }
        return page;
    }

    String text() {
        return letterOf(feed) + position + "-" + HexFormat.of().toHexDigits(digest.orElseThrow());
    }

    private static String letterOf(Feed feed) {
        return feed == Feed.LOG ? "l" : "c";
    }
}
