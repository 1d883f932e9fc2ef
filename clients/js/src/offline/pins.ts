/** Until when `client.keep` holds queries, by statement. They are saved with the rows, and so belong to the same claims. */
export class Pins {
  readonly #until = new Map<string, number>();

  /** Gives the end of a pin that still holds, in milliseconds since 1970. */
  get(key: string): number | undefined {
    if (this.#until.get(key)! <= Date.now()) this.#until.delete(key);
    return this.#until.get(key);
  }

  has(key: string): boolean {
    return this.get(key) !== undefined;
  }

  set(key: string, until: number): void {
    this.#until.set(key, until);
  }

  /** What this run has said is later. */
  restore(key: string, until: number | undefined): void {
    if (until && !this.#until.has(key)) this.set(key, until);
  }

  clear(): void {
    this.#until.clear();
  }
}
