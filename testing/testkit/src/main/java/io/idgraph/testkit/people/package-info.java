/** Shoppers with the habits that mislead an identity graph, and a score for how well it tells them apart. */
package io.idgraph.testkit.people;
