import { type Cell, Reader, Writer } from "../bytes.js";
import type { FanlightError } from "../errors.js";
import type { Statement } from "../requests.js";

/** The cells of rows of one column, or why there are none. */
export type Answer = readonly Cell[] | FanlightError;

const [ready, findsReceipts] = [1, 16];

const keyOf = ({ sql, params }: Statement): string => JSON.stringify([sql, params]);

/** A node in memory. It answers in microtasks and sets no timer of its own. */
export class MemoryNode {
  position = 1;
  readonly answers = new Map<string, Answer>();
  /** The latest. */
  socket: MemorySocket | undefined;

  /** All that are set in one task make one step. */
  set(statement: Statement, answer: Answer): void {
    this.position++;
    this.answers.set(keyOf(statement), answer);
    this.socket?.flushSoon();
  }
}

/** As much of a WebSocket as a client uses. */
export class MemorySocket {
  onopen: (() => void) | undefined;
  onmessage: ((event: { data: ArrayBuffer }) => void) | undefined;
  readonly #subscriptions = new Map<number, { key: string; sent?: Answer }>();
  readonly #opened = performance.now();
  #replies = new Writer().byte(0);
  /** The client's, once it has signed in. */
  #position: number | undefined;
  #hasHistory = false;
  #flushing = false;

  constructor(private readonly node: MemoryNode) {
    node.socket = this;
    void Promise.resolve().then(() => this.onopen?.());
  }

  /** It is rounded up, since no answer is on its way for any time. */
  get #clock(): number {
    return Math.ceil(performance.now() - this.#opened) + 1;
  }

  send(message: Uint8Array): void {
    const input = new Reader(message);
    switch (input.byte()) {
      case 1:
        input.uint();
        input.string();
        input.byte();
        this.#hasHistory = input.fixed64() !== 0n;
        this.#position = input.uint();
        this.#replies.byte(5).uint(0);
        break;
      case 2:
      case 3:
        this.#subscriptions.set(input.uint(), { key: keyOf({ sql: input.string(), params: input.list(input.cell) }) });
        break;
      case 4:
        this.#subscriptions.delete(input.uint());
        break;
      case 5:
        this.#replies.byte(5).uint(0);
        break;
      case 6:
        this.#replies
          .byte(4)
          .uint(this.#clock - 1)
          .byte(ready | findsReceipts);
        break;
      case 8:
        this.#replies.byte(10).uint(input.uint()).byte(2).uint(this.node.position);
    }
    this.flushSoon();
  }

  close(): void {}

  flushSoon(): void {
    if (this.#flushing) return;
    this.#flushing = true;
    void Promise.resolve().then(() => {
      const batch = this.#replies;
      this.#replies = new Writer().byte(0);
      this.#flushing = false;
      if (this.#position !== undefined) this.#advance(batch, this.#position);
      this.onmessage?.({ data: batch.bytes.slice().buffer });
    });
  }

  #advance(batch: Writer, from: number): void {
    const progress = () => batch.byte(2).uint(0).int(0).uint(this.#clock);
    if (!this.#hasHistory) {
      batch.byte(3).fixed64(1n);
      progress(); // A first result's age must be known when it shows.
    }
    this.#hasHistory = true;
    this.#position = this.node.position;
    batch
      .byte(1)
      .byte(0)
      .uint(this.#position - from)
      .int(0);
    for (const [id, subscription] of this.#subscriptions) {
      const answer = this.node.answers.get(subscription.key);
      if (!answer || answer === subscription.sent) continue;
      subscription.sent = answer;
      if ("code" in answer) {
        batch.byte(3).uint(id).string(answer.code).string(answer.message).uint(0);
        this.#subscriptions.delete(id);
      } else {
        batch
          .byte(2)
          .uint(id)
          .string("initial")
          .string("cursor")
          .uint(1)
          .string("row")
          .string("text")
          .uint(answer.length);
        for (const cell of answer) batch.row([cell]);
      }
    }
    batch.byte(0);
    progress();
  }
}
