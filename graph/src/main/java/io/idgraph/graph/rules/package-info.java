/** What events do: the only implementation of marks, holds, merges, splits and profile IDs. */
package io.idgraph.graph.rules;
