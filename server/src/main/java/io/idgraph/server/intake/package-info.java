/** Turns native and Segment JSON into batches of valid events, and says what it left out. */
package io.idgraph.server.intake;
