/** @internal */
export function reportUncaught(error: unknown): void {
  setTimeout(() => {
    throw error;
  }, 0);
}

/** Callbacks of the application. */
export class Listeners<Value> {
  private readonly all = new Set<(value: Value) => void>();

  get size(): number {
    return this.all.size;
  }

  /** Returns a function that removes the listener. */
  add(listener: (value: Value) => void): () => void {
    // A wrapper lets one function be added twice, and removed once.
    const entry = (value: Value) => listener(value);
    this.all.add(entry);
    return () => void this.all.delete(entry);
  }

  /** An exception becomes an uncaught one of its own, so that it cannot stop the client amid a batch. */
  emit(value: Value): void {
    for (const listener of [...this.all]) {
      try {
        if (this.all.has(listener)) listener(value);
      } catch (error) {
        reportUncaught(error);
      }
    }
  }
}
