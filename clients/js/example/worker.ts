// A service worker that keeps the page's files. The client keeps the rows and the writes.

/** The little that it needs of a service worker, whose own types clash with a page's. */
declare const self: {
  location: Location;
  addEventListener(type: "install", listener: (event: { waitUntil(work: Promise<unknown>): void }) => void): void;
  addEventListener(
    type: "fetch",
    listener: (event: { request: Request; respondWith(answer: Promise<Response>): void }) => void,
  ): void;
};

const files = ["./", "app.js"].map((path) => new URL(path, self.location.href).href);
/** A weak signal may neither answer nor fail. */
const patienceMs = 3000;

async function freshOrSaved(file: string): Promise<Response> {
  const cache = await caches.open("page");
  const request = new Request(file, { signal: AbortSignal.timeout(patienceMs) });
  await cache.add(request).catch(() => {}); // The saved file stays.
  return (await cache.match(file)) ?? Response.error();
}

self.addEventListener("install", (event) => event.waitUntil(caches.open("page").then((cache) => cache.addAll(files))));

self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (files.includes(origin + pathname)) event.respondWith(freshOrSaved(origin + pathname));
});

export {};
