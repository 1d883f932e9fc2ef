// Runs the hooks' tests on React 19.2, which does not read a store again when an Activity is shown.

import { resolve } from "node:path";
import { pathToFileURL } from "node:url";
import { buildSync } from "esbuild";

const files = ["react", "conversions", "mutate", "preloaded"];
const outfile = resolve("dist/older-react.js");
buildSync({
  stdin: { contents: files.map((name) => `import "./${name}.test.js";`).join(""), resolveDir: "dist/test" },
  ignoreAnnotations: true,
  outfile,
  bundle: true,
  platform: "node",
  format: "esm",
  alias: { react: "react-19.2", "react-dom": "react-dom-19.2" },
  external: ["happy-dom", "drizzle-orm"],
  banner: { js: 'import { createRequire } from "node:module"; const require = createRequire(import.meta.url);' },
});
await import(pathToFileURL(outfile).href);
