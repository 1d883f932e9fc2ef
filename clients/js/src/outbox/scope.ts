import type { Entries } from "./entries.js";
import type { Writer } from "./writer.js";

/** Tells which of a user's writes concern the clients of one storage's `name`. The others are for another database. */
export class Scope {
  /** `writerUnder` gives the present writer as it is under some name. */
  constructor(
    private readonly entries: Entries,
    private readonly name: string,
    private readonly writer: Writer | undefined,
    private readonly writerUnder?: (name: string) => Writer,
  ) {}

  get #otherNames(): string[] {
    return this.entries.names.filter((name) => name !== this.name);
  }

  /** The ids of those that a sign-out counts and discards. One that does not say its name is taken only where there is no other. */
  get covered(): string[] {
    return [...this.entries.byID.keys()].filter((id) => this.#covers(id));
  }

  /** The ids of those that are not sent, and that `adopt` takes if it can read them. They may be from before the storage had a name. */
  get held(): string[] {
    const { entries } = this;
    return [...entries.byID].flatMap(([id, entry]) => {
      if (entry?.confirmed || this.#owns(id)) return [];
      const storage = entries.storageOf(id);
      const isOthers = (name: string) => entry && this.writerUnder?.(name).owns(entry.owner);
      const held = storage === undefined ? !this.#otherNames.some(isOthers) : storage === this.name || !storage;
      return held ? id : [];
    });
  }

  #owns(id: string): boolean {
    const entry = this.entries.byID.get(id);
    return !!entry && !!this.writer?.owns(entry.owner);
  }

  #covers(id: string): boolean {
    const storage = this.entries.storageOf(id);
    return this.#owns(id) || (storage === undefined ? this.#otherNames.length === 0 : storage === this.name);
  }
}
