// The protocol's primitive fields. Each read checks its bounds first, so an index is never past the end.

import { Violation } from "./errors.js";

/** A value in PostgreSQL's text form, or NULL. */
export type Cell = string | null;

/** How many UTF-16 units go to one call of String.fromCharCode, which takes them on the stack. */
const unitsPerCall = 4096;

/** Reads fields, and throws a Violation at one that is cut short. */
export class Reader {
  #at = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get left(): number {
    return this.bytes.length - this.#at;
  }

  byte(): number {
    const byte = this.bytes[this.#at++];
    if (byte === undefined) throw new Violation("length");
    return byte;
  }

  /** Exact up to 2⁵³, which only positions can pass. */
  uint(): number {
    let value = 0;
    for (let scale = 1; scale < 2 ** 64; scale *= 128) {
      const byte = this.byte();
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
    throw new Violation("number");
  }

  bigUint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.byte();
      value |= BigInt(byte & 127) << shift;
      if (byte < 128) return value;
    }
    throw new Violation("number");
  }

  int(): number {
    const zigzag = this.uint();
    return zigzag % 2 ? -(zigzag + 1) / 2 : zigzag / 2;
  }

  fixed64(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 8n) value |= BigInt(this.byte()) << shift;
    return value;
  }

  /** Each element takes a byte at least, which bounds what a message can make its reader allocate. */
  list<T>(element: () => T): T[] {
    const list = new Array<T>(this.#within(this.uint()));
    for (let i = 0; i < list.length; i++) list[i] = element();
    return list;
  }

  /** A copy, so that it does not keep the whole message alive. */
  opaque(): Uint8Array {
    const size = this.#within(this.uint());
    this.#at += size;
    return this.bytes.slice(this.#at - size, this.#at);
  }

  string(): string {
    return this.#text(this.uint());
  }

  readonly cell = (): Cell => {
    const size = this.uint();
    return size ? this.#text(size - 1) : null;
  };

  #within(size: number): number {
    if (size > this.left) throw new Violation("length");
    return size;
  }

  /** Decodes UTF-8 by hand, because React Native has no TextDecoder. A node sends only valid text. */
  #text(size: number): string {
    const { bytes } = this;
    const end = this.#at + this.#within(size);
    let text = "";
    for (let at = this.#at; at < end; ) {
      const units: number[] = [];
      while (at < end && units.length < unitsPerCall) {
        let point = bytes[at++]!;
        if (point >= 0x80) {
          let more = point >= 0xf0 ? 3 : point >= 0xe0 ? 2 : 1;
          for (point &= 0x3f >> more; more > 0; more--) point = (point << 6) | (bytes[at++]! & 0x3f);
          if (point > 0xffff) {
            units.push(0xd7c0 + (point >> 10));
            point = 0xdc00 | (point & 0x3ff);
          }
        }
        units.push(point);
      }
      text += String.fromCharCode.apply(null, units);
    }
    this.#at = end;
    return text;
  }
}

/** Appends fields. */
export class Writer {
  #buffer = new Uint8Array(64);
  #size = 0;

  /** What has been written. It is valid until the next write. */
  get bytes(): Uint8Array {
    return this.#buffer.subarray(0, this.#size);
  }

  clear(): this {
    this.#size = 0;
    return this;
  }

  byte(byte: number): this {
    this.#reserve(1);
    this.#buffer[this.#size++] = byte;
    return this;
  }

  /** Takes up to 32 bits. */
  uint(value: number): this {
    let rest = value;
    for (; rest >= 128; rest >>>= 7) this.byte(rest | 128);
    return this.byte(rest);
  }

  bigUint(value: bigint): this {
    let rest = value;
    for (; rest >= 128n; rest >>= 7n) this.byte(Number(rest & 127n) | 128);
    return this.byte(Number(rest));
  }

  int(value: number): this {
    const doubled = 2n * BigInt(value);
    return this.bigUint(value < 0 ? ~doubled : doubled);
  }

  fixed64(value: bigint): this {
    for (let shift = 0n; shift < 64n; shift += 8n) this.byte(Number((value >> shift) & 255n));
    return this;
  }

  opaque(bytes: Uint8Array, lengthBias = 0): this {
    this.uint(bytes.length + lengthBias).#reserve(bytes.length);
    this.#buffer.set(bytes, this.#size);
    this.#size += bytes.length;
    return this;
  }

  string(text: string, lengthBias = 0): this {
    const start = this.#size;
    this.uint(text.length + lengthBias).#reserve(text.length);
    // Most cells are a few ASCII characters, for which a call of TextEncoder costs more than the copy.
    for (let i = 0; i < text.length; i++) {
      const unit = text.charCodeAt(i);
      if (unit >= 0x80) {
        this.#size = start;
        return this.opaque(new TextEncoder().encode(text), lengthBias);
      }
      this.#buffer[this.#size++] = unit;
    }
    return this;
  }

  row(cells: readonly Cell[]): this {
    this.uint(cells.length);
    for (const cell of cells) cell === null ? this.byte(0) : this.string(cell, 1);
    return this;
  }

  #reserve(size: number): void {
    if (this.#size + size <= this.#buffer.length) return;
    const larger = new Uint8Array(2 * (this.#size + size));
    larger.set(this.bytes);
    this.#buffer = larger;
  }
}
