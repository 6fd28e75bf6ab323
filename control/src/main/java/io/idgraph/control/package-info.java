/** Puts together one node's part in membership, placement, tenant names and keys. */
package io.idgraph.control;
