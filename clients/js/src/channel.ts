/** Opens a way to the other tabs, if the runtime has one. */
export function openChannel<Message>(name: string, heard?: (message: Message) => void): BroadcastChannel | undefined {
  if (!globalThis.BroadcastChannel) return undefined;
  const channel = new BroadcastChannel(name);
  channel.onmessage = ({ data }) => heard?.(data);
  (channel as { unref?(): void }).unref?.(); // Node.js would wait for it.
  return channel;
}
