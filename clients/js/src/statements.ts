// Finds the statements of a text by PostgreSQL's rules. A reader that differs from the server would let a COMMIT pass,
// or rewrite a user's text.

const letter = String.raw`A-Za-z_\x80-\uffff`;
const escaped = String.raw`'(?:[^'\\]|\\[^]|'')*'`;
/** Two quoted texts are one if a line break, and nothing but comments, lie between them. */
const continuation = String.raw`[ \t\f]*(?:--[^\n\r]*)?[\n\r](?:\s|--[^\n\r]*[\n\r])*`;
const token = new RegExp(
  [
    String.raw`(?<comment>--[^\n\r]*|/\*)`,
    `[eE]${escaped}(?:${continuation}${escaped})*`,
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
    const { comment, word } = found.groups!;
    const piece = word?.toLowerCase() ?? found[0][0]!;
    if (comment === "/*") token.lastIndex = afterComment(text, token.lastIndex);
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
