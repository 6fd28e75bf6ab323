/**
 * Seeded traffic. Every person and every batch is computed from the seed and its number, so any number
 * of machines can share billions of identifiers, and a checker can make a batch again instead of keeping it.
 */
package io.idgraph.testkit.traffic;
