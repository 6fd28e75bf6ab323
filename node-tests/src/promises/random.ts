export function below(bound: number): number {
  return Math.floor(Math.random() * bound);
}

export function chance(probability: number): boolean {
  return Math.random() < probability;
}

export function pick<Item>(items: readonly Item[]): Item {
  const item = items[below(items.length)];
  if (item === undefined) {
    throw new Error("nothing to pick from");
  }
  return item;
}

export function times<Item>(count: number, make: (index: number) => Item): Item[] {
  return Array.from({ length: count }, (_, index) => make(index));
}
