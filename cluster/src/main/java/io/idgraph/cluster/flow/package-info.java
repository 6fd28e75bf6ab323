/**
 * Flow control of writes, by credit from shard to source. Work enters only with credit, credit returns only when the
 * work has ended, and what has none waits at its source.
 *
 * <pre>
 * socket ─▶ Door ─▶ parser ─▶ ShardCredit ─▶ leader
 *            ▲                     ▲            │
 *            └─────────────────────┴── Grant ───┘
 * </pre>
 *
 * <p>Invariants:
 *
 * <ol>
 *   <li>Every byte of credit that is taken returns exactly once, and not before its events have ended. Time alone returns
 *       none.
 *   <li>An account's requests are admitted in their order. Only small retractions go ahead.
 *   <li>Whatever is refused here has not been sent, so "overloaded" always means that nothing of it was saved.
 *   <li>A tenant's part of a request is sent or handed back whole.
 *   <li>A part is handed back only for being slower or larger than others. If everything is slow, senders wait unread.
 *   <li>Credit follows the rate and the round trip, so neither a door nor a shard has a fixed window.
 * </ol>
 *
 * <p>An account whose writes are all refused gets only 256 KiB. A leader withholds no credit for a replica that it can do
 * without: for five minutes, that is a slow voter that can be moved, or a new replica beside three sound ones.
 *
 * <p>Past the door, a tenant has at most about half a second of its work in its log, so its retractions can pass the rest.
 * A node that is short of CPU serves the shards that it leads first, and lets its followers lag.
 *
 * <p>Nothing here is replicated or stored. The leaders' bounds in {@code WriteLimits} are the last defence, against
 * more gateways than a shard can serve.
 */
package io.idgraph.cluster.flow;
