/** Which cluster a node is in, whom it talks to, and the new identity that a restore gives it. */
package io.idgraph.control.identity;
