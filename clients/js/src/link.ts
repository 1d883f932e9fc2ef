import type { Node } from "./nodes.js";
import { clearTimer, setTimer, type Timer } from "./time.js";

/** The class `WebSocket`, or one like it, such as the default export of the package `ws`. */
export type WebSocketClass = new (url: string) => object;

export interface LinkHandlers {
  opened?(): void;
  received?(message: unknown): void;
  /** The link has closed itself. */
  broke(error: Error, timedOut: boolean): void;
}

/** One WebSocket. It breaks unless it is kept within a time. No handler is called after `close`. */
export class Link {
  /** How long it took to open. */
  dialMs = 0;
  private readonly socket: WebSocket;
  private timer: Timer | undefined;

  constructor(
    Socket: WebSocketClass,
    readonly node: Node,
    limitMs: number,
    private handlers: LinkHandlers,
  ) {
    const started = performance.now();
    this.socket = new Socket(node.address) as WebSocket;
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => {
      this.dialMs = performance.now() - started;
      this.handlers.opened?.();
    };
    this.socket.onmessage = (event) => this.handlers.received?.(event.data);
    this.socket.onclose = this.socket.onerror = () => this.break(`the connection to ${node.url} failed`);
    this.limit(limitMs);
  }

  /** Has it break unless it is kept within a time. */
  limit(ms: number): void {
    clearTimer(this.timer);
    this.timer = setTimer(() => this.break(`${this.node.url} is silent`, true), ms);
  }

  /** Hands an open link on, for as long as it lasts. */
  keep(handlers: LinkHandlers): void {
    clearTimer(this.timer);
    this.handlers = handlers;
  }

  send(message: Uint8Array): void {
    this.socket.send(message as Uint8Array<ArrayBuffer>);
  }

  close(): void {
    clearTimer(this.timer);
    // The package ws throws an error event that has no handler.
    this.socket.onopen = this.socket.onmessage = this.socket.onclose = this.socket.onerror = () => {};
    this.socket.close();
  }

  private break(why: string, timedOut = false): void {
    this.close();
    this.handlers.broke(new Error(why), timedOut);
  }
}
