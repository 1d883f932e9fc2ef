// Finds the statements of a text by PostgreSQL's rules. A reader that differs from the server would let a COMMIT pass,
// or rewrite a user's text.

const letter = String.raw`A-Za-z_\x80-\uffff`;
/** A quoted text goes on after two quotes, and after a line break with nothing but comments around it. */
const continuation = /(?:[ \t\f]*(?:--[^\n\r]*)?[\n\r](?:\s|--[^\n\r]*[\n\r])*)?'/y;
const token = new RegExp(
  [
    String.raw`(?<comment>--[^\n\r]*|/\*)`,
    "(?<escaped>[eE]')",
    `'[^']*'|"[^"]*"`,
    String.raw`(?<tag>\$(?:[${letter}][${letter}\d]*)?\$)[^]*?\k<tag>`,
    String.raw`(?<word>[${letter}][${letter}\d$]*)`,
    String.raw`\S`,
  ].join("|"),
  "g",
);

/** Gives the place after a block comment, which may hold others. Its text begins at `from`. */
function afterComment(text: string, from: number): number {
  const mark = /\/\*|\*\//g;
  mark.lastIndex = from;
  for (let depth = 1; depth; ) {
    const found = mark.exec(text);
    if (!found) return text.length;
    depth += found[0] === "/*" ? 1 : -1;
  }
  return mark.lastIndex;
}

/** Gives the place after a quoted text with escapes. One expression for all of it would overflow the stack on a photo. */
function afterEscaped(text: string, from: number): number {
  const mark = /\\[\s\S]|'/g;
  mark.lastIndex = from;
  for (let found = mark.exec(text); found; found = mark.exec(text)) {
    if (found[0] !== "'") continue;
    continuation.lastIndex = mark.lastIndex;
    if (!continuation.test(text)) return mark.lastIndex;
    mark.lastIndex = continuation.lastIndex;
  }
  return text.length;
}

/** Replaces each statement for which `rewrite` gives a text. That gets its tokens with single spaces between them. */
export function rewriteStatements(text: string, rewrite: (statement: string) => string | undefined): string {
  let [done, start, bodies] = ["", 0, 0];
  let tokens: string[] = [];
  const end = (at: number) => {
    done += (tokens[0] && rewrite(tokens.join(" "))) ?? text.slice(start, at);
    [start, tokens] = [at + 1, []];
  };
  token.lastIndex = 0;
  for (let found = token.exec(text); found; found = token.exec(text)) {
    const { comment, escaped, word } = found.groups!;
    const piece = word?.toLowerCase() ?? found[0][0]!;
    if (comment === "/*") token.lastIndex = afterComment(text, token.lastIndex);
    if (escaped) token.lastIndex = afterEscaped(text, token.lastIndex);
    if (comment) continue;
    // A function's body of BEGIN ATOMIC has semicolons, and its END follows one unless it is empty.
    if (piece === "atomic" && tokens[0] === "create" && tokens.at(-1) === "begin") bodies++;
    if (piece === "end" && bodies && /^(;|atomic)$/.test(tokens.at(-1)!)) bodies--;
    if (piece !== ";" || bodies) tokens.push(piece);
    else {
      end(found.index);
      done += ";";
    }
  }
  end(text.length);
  return done;
}
