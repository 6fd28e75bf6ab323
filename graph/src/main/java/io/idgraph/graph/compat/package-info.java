/**
 * How releases up to 0.4.0 judged pairs. A log holds events, not effects, so this replays their entries, and no result of
 * it may ever change.
 */
package io.idgraph.graph.compat;
