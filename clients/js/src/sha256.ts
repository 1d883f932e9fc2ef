// SHA-256 (FIPS 180-4). `crypto.subtle` would make a step wait, and React Native and plain HTTP pages lack it.

const primes = (count: number): number[] => {
  const found: number[] = [];
  for (let n = 2; found.length < count; n++) if (found.every((prime) => n % prime)) found.push(n);
  return found;
};

/** The first 32 bits of a root's fraction. A double has 18 bits to spare for them. */
const fractions = (count: number, root: (n: number) => number) =>
  Int32Array.from(primes(count), (prime) => (root(prime) % 1) * 2 ** 32);

const initial = /* @__PURE__ */ fractions(8, Math.sqrt);
const constants = /* @__PURE__ */ fractions(64, Math.cbrt);

const turn = (word: number, bits: number) => (word >>> bits) | (word << (32 - bits));

export function sha256(bytes: Uint8Array): Uint8Array {
  const padded = new Uint8Array(Math.ceil((bytes.length + 9) / 64) * 64);
  const input = new DataView(padded.buffer);
  padded.set(bytes);
  padded[bytes.length] = 0x80;
  input.setUint32(padded.length - 8, bytes.length / 2 ** 29);
  input.setUint32(padded.length - 4, bytes.length * 8);

  const state = initial.slice();
  const words = new Int32Array(64);
  for (let at = 0; at < padded.length; at += 64) {
    for (let i = 0; i < 16; i++) words[i] = input.getInt32(at + 4 * i);
    for (let i = 16; i < 64; i++) {
      const far = words[i - 15]!;
      const near = words[i - 2]!;
      const mixed = (turn(far, 7) ^ turn(far, 18) ^ (far >>> 3)) + (turn(near, 17) ^ turn(near, 19) ^ (near >>> 10));
      words[i] = words[i - 16]! + words[i - 7]! + mixed;
    }
    compress(state, words);
  }
  const digest = new DataView(new ArrayBuffer(32));
  for (let i = 0; i < 8; i++) digest.setInt32(4 * i, state[i]!);
  return new Uint8Array(digest.buffer);
}

function compress(state: Int32Array, words: Int32Array): void {
  let [a = 0, b = 0, c = 0, d = 0, e = 0, f = 0, g = 0, h = 0] = state;
  for (let i = 0; i < 64; i++) {
    const first = (h + (turn(e, 6) ^ turn(e, 11) ^ turn(e, 25)) + ((e & f) ^ (~e & g)) + constants[i]! + words[i]!) | 0;
    const second = (turn(a, 2) ^ turn(a, 13) ^ turn(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    h = g;
    g = f;
    f = e;
    e = (d + first) | 0;
    d = c;
    c = b;
    b = a;
    a = (first + second) | 0;
  }
  for (const [i, word] of [a, b, c, d, e, f, g, h].entries()) state[i]! += word;
}
