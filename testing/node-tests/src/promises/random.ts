export function below(bound: number): number {
  return Math.floor(Math.random() * bound);
}

export function chance(probability: number): boolean {
  return Math.random() < probability;
}

export function pick<Item>(items: readonly Item[]): Item {
  if (items.length === 0) {
    throw new Error("nothing to pick from");
  }
  return items[below(items.length)] as Item;
}

export function times<Item>(count: number, make: (index: number) => Item): Item[] {
  return Array.from({ length: count }, (_, index) => make(index));
}
