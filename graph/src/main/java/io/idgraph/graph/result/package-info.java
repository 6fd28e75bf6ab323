/** What the rules say of events: statuses, held pairs and changes to profiles. */
package io.idgraph.graph.result;
