/** The byte encoding of everything that is stored or sent. */
package io.idgraph.wire;
