/** A row whose type nobody has stated. */
export type AnyRow = Record<string, unknown>;

/** SQL with `$1`, `$2` and so on, and their values. */
export interface TextQuery<Row = AnyRow> {
  readonly sql: string;
  readonly params?: readonly unknown[];
  /** Only carries the type. */
  readonly row?: Row;
}

/** What the `sql` tag makes: a query, or a part of one. */
export class Sql<Row = AnyRow> implements TextQuery<Row> {
  declare readonly row?: Row;

  /** @internal `texts` has one more element than `params`, which go between them. */
  constructor(
    readonly texts: readonly string[],
    readonly params: readonly unknown[],
  ) {}

  get sql(): string {
    return this.texts.reduce((sql, text, i) => `${sql}$${i}${text}`);
  }
}

/**
 * Makes a query in which every `${value}` is a parameter, and never part of the text. Another `sql`
 * template in that place is included whole.
 *
 * ```ts
 * sql<{ id: bigint; title: string }>`SELECT id, title FROM jobs WHERE region_id = ${region}`
 * ```
 */
export function sql<Row = AnyRow>(strings: TemplateStringsArray, ...values: unknown[]): Sql<Row> {
  if (!Array.isArray(strings.raw)) throw new TypeError("sql is a template tag: write sql`SELECT …`");
  const texts = [""];
  const params: unknown[] = [];
  strings.forEach((text, i) => {
    // JavaScript gives no text for a part with an escape that it rejects, such as \1.
    if (text === undefined) throw new TypeError(`a backslash in a template must be doubled: ${strings.raw[i]}`);
    texts[texts.length - 1] += text;
    if (i === values.length) return;
    const value = values[i];
    const part: Sql<unknown> = value instanceof Sql ? value : new Sql(["", ""], [value]);
    texts[texts.length - 1] += part.texts[0]!;
    texts.push(...part.texts.slice(1));
    params.push(...part.params);
  });
  return new Sql(texts, params);
}

/** A quoted name, for a table or a column that is chosen at run time. Several are joined with dots. */
export function identifier(...names: string[]): Sql<never> {
  return new Sql([names.map((name) => `"${name.replace(/"/g, '""')}"`).join(".")], []);
}
