import { Decoder, nowhere } from "./records.js";
import { ping } from "./requests.js";

/** The class `WebSocket`, or one like it, such as the default export of the package `ws`. */
export type WebSocketClass = new (url: string) => object;

export interface LinkHandlers {
  opened(): void;
  received(message: unknown): void;
  broke(): void;
}

/** One WebSocket. No handler is called after `close`. */
export class Link {
  private readonly socket: WebSocket;

  constructor(Socket: WebSocketClass, url: string, handlers: LinkHandlers) {
    this.socket = new Socket(url) as WebSocket;
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => handlers.opened();
    this.socket.onmessage = (event) => handlers.received(event.data);
    this.socket.onclose = this.socket.onerror = () => handlers.broke();
  }

  send(message: Uint8Array): void {
    this.socket.send(message as Uint8Array<ArrayBuffer>);
  }

  close(): void {
    // The package ws throws an error event that has no handler.
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = this.socket.onerror = () => {};
    this.socket.close();
  }
}

/** Asks a node whether it is ready, without signing in. Returns a function that gives up. */
export function probe(Socket: WebSocketClass, url: string, timeoutMs: number, isReady: () => void): () => void {
  const stop = () => {
    clearTimeout(timer);
    link.close();
  };
  const link = new Link(Socket, url, {
    opened: () => link.send(ping(0n)),
    received(message) {
      stop();
      if (saysReady(message)) isReady();
    },
    broke: stop,
  });
  const timer = setTimeout(stop, timeoutMs);
  return stop;
}

function saysReady(message: unknown): boolean {
  try {
    const [record] = new Decoder(nowhere).records(message);
    return record?.kind === "pong" && record.ready;
  } catch {
    return false;
  }
}
