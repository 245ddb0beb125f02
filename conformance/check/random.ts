import { createHash } from "node:crypto";

/** A seeded stream of choices. Each user has its own, so that timing does not change who draws what. */
export class Random {
  private drawn = 0;

  constructor(private readonly seed: string) {}

  between(least: number, most: number): number {
    const word = createHash("sha256")
      .update(`${this.seed} ${this.drawn++}`)
      .digest()
      .readUInt32BE();
    return least + (word % (most - least + 1));
  }

  pick<T>(items: readonly T[]): T {
    const item = items[this.between(0, items.length - 1)];
    if (item === undefined) throw new Error("nothing to pick from");
    return item;
  }

  shuffled<T>(items: readonly T[]): T[] {
    const ranked = items.map((item) => ({ item, rank: this.between(0, 1e9) }));
    return ranked.sort((a, b) => a.rank - b.rank).map(({ item }) => item);
  }
}
