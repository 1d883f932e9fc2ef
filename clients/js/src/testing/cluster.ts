export interface ClusterOptions {
  /** The owner's URL of a PostgreSQL for tests, which gets `fanlight setup`. Without it, the database is an empty stand-in. */
  db?: string | undefined;
  /** 1 by default. */
  nodes?: number | undefined;
  /** The path of the command. By default it is `FANLIGHT_COMMAND`, or `fanlight` on the PATH. */
  command?: string | undefined;
}

/** A cluster on free ports of this machine. */
export interface Cluster {
  /** The nodes, for `createClient`. */
  readonly url: readonly string[];
  /** The owner's URL of the database, for tables and writes. */
  readonly db: string;
  /** Signs a token, whose `role` is `authenticated` unless the claims say otherwise. */
  token(claims: Record<string, unknown>): string;
  /** Resolves once all of its processes have ended. */
  stop(): Promise<void>;
}

interface Started {
  db: string;
  jwt_secret: string;
  nodes: { url: string }[];
}

/** Runs `fanlight dev` from Node.js, and resolves when its nodes are ready. */
export async function startFanlight({ db, nodes = 1, command }: ClusterOptions = {}): Promise<Cluster> {
  // The fake client is of use where these are not.
  const [{ spawn }, { createHmac }] = await Promise.all([import("node:child_process"), import("node:crypto")]);
  const program = command ?? process.env.FANLIGHT_COMMAND ?? "fanlight";
  const source = db ? ["--db", db] : [];
  const child = spawn(program, ["dev", "--empty", "--json", "--port", "0", "--nodes", `${nodes}`, ...source]);
  const end = () => void child.kill();
  process.once("exit", end);
  const ended = new Promise<void>((resolve) => child.once("close", () => resolve()));
  void ended.then(() => process.off("exit", end));

  const started = await new Promise<Started>((resolve, reject) => {
    let [output, errors] = ["", ""];
    child.stdout.on("data", (text) => {
      output += text;
      const line = /^(\{.*\})\n/m.exec(output)?.[1];
      if (line) resolve(JSON.parse(line));
    });
    child.stderr.on("data", (text) => {
      errors = (errors + text).slice(-4000);
    });
    child.once("error", ({ message }) =>
      reject(new Error(`cannot run ${program}: ${message}. Install it, or give its path as command`)),
    );
    void ended.then(() => reject(new Error(`${program} dev has ended: ${errors.trim()}`)));
  });

  const encode = (value: unknown) => Buffer.from(JSON.stringify(value)).toString("base64url");
  return {
    url: started.nodes.map(({ url }) => url),
    db: started.db,
    token(claims) {
      const signed = `${encode({ alg: "HS256", typ: "JWT" })}.${encode({ role: "authenticated", ...claims })}`;
      return `${signed}.${createHmac("sha256", started.jwt_secret).update(signed).digest("base64url")}`;
    },
    stop() {
      end();
      return ended;
    },
  };
}
